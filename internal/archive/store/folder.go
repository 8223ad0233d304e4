package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"time"

	"example.com/rulebook/internal/durable"
)

const (
	// Objects are written in this folder, and then linked into place.
	drafts = durable.Unfinished
	// A draft that has not grown for this long was left by a writer that died.
	abandonedAfter = time.Minute
	// A large object is synced in steps, so that a small one's sync never finds gigabytes ahead of it.
	syncBytes = 4 << 20
)

// folder is a Store at an absolute path.
type folder string

func openFolder(path string) (Store, error) {
	if strings.Contains(path, "://") {
		return nil, fmt.Errorf("%s is neither a folder nor of the form %sBUCKET/PREFIX", path, s3Scheme)
	}
	path, err := filepath.Abs(path)
	return folder(path), err
}

func (f folder) String() string { return string(f) }

func (f folder) path(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

func (f folder) Create(ctx context.Context, name string, data []byte) error {
	return f.write(ctx, name, bytes.NewReader(data), durable.OS.Link) // which, unlike a rename, replaces nothing
}

func (f folder) Upload(ctx context.Context, name string, content io.Reader) error {
	left, _ := os.ReadDir(f.path(drafts)) // there may be none yet
	for _, entry := range left {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > abandonedAfter {
			os.Remove(filepath.Join(f.path(drafts), entry.Name()))
		}
	}
	return f.write(ctx, name, content, durable.OS.Rename)
}

func (f folder) write(ctx context.Context, name string, content io.Reader, publish func(draft, path string) error) error {
	path := f.path(name)
	// Only an object at the top begins a store, so one that has been moved or unmounted is not begun again in its place.
	root := string(f)
	if !strings.Contains(name, "/") {
		root = ""
	}
	if err := cmp.Or(durable.OS.MakeFolderIn(root, f.path(drafts)), durable.OS.MakeFolderIn(root, filepath.Dir(path))); err != nil {
		return err
	}
	draft := filepath.Join(f.path(drafts), rand.Text())
	err := durable.OS.Draft(draft, 0o600, func(file *os.File) error {
		for {
			n, err := io.Copy(file, io.LimitReader(content, syncBytes))
			if err = errors.Join(err, context.Cause(ctx)); err != nil || n < syncBytes {
				return err
			}
			if err := durable.Sync(file); err != nil {
				return err
			}
		}
	})
	if err != nil {
		return err
	}
	defer os.Remove(draft)
	return publish(draft, path)
}

func (f folder) Move(_ context.Context, from, to string) error {
	if _, err := os.Stat(f.path(from)); err != nil {
		return err // before any folder is made on an empty mount point
	}
	if err := durable.OS.MakeFolderIn(string(f), filepath.Dir(f.path(to))); err != nil {
		return err
	}
	return durable.OS.Rename(f.path(from), f.path(to))
}

func (f folder) Adopt() error { return durable.OS.Adopt(string(f)) }

func (f folder) Open(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(f.path(name))
}

func (f folder) Has(_ context.Context, name string) (bool, error) {
	_, err := os.Stat(f.path(name))
	return found(err)
}

func (f folder) Written(_ context.Context, name string) (time.Time, error) {
	info, err := os.Stat(f.path(name))
	if err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}

func (f folder) List(_ context.Context, folder, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		err := fs.WalkDir(os.DirFS(string(f)), folder, func(name string, entry fs.DirEntry, err error) error {
			switch {
			case errors.Is(err, fs.ErrNotExist): // a folder exists only while it holds something
			case err != nil:
				return err
			case entry.IsDir() && name+"/" < after && !strings.HasPrefix(after, name+"/"):
				return fs.SkipDir
			case !entry.IsDir() && name > after && !yield(name, nil):
				return fs.SkipAll
			}
			return nil
		})
		if err != nil {
			yield("", fmt.Errorf("listing %s: %w", f, err))
		}
	}
}

func (f folder) Remove(_ context.Context, names ...string) error {
	for _, name := range names {
		if err := os.Remove(f.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		os.Remove(filepath.Dir(f.path(name))) // if that was its last
	}
	return nil
}
