package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const (
	// Objects are written in this folder, and then linked into place.
	drafts = ".unfinished"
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
	return f.write(ctx, name, bytes.NewReader(data), os.Link) // which, unlike a rename, replaces nothing
}

func (f folder) Upload(ctx context.Context, name string, content io.Reader) error {
	left, _ := os.ReadDir(f.path(drafts)) // there may be none yet
	for _, entry := range left {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > abandonedAfter {
			os.Remove(filepath.Join(f.path(drafts), entry.Name()))
		}
	}
	return f.write(ctx, name, content, os.Rename)
}

func (f folder) write(ctx context.Context, name string, content io.Reader, publish func(draft, path string) error) error {
	path := f.path(name)
	// Only an object at the top begins a store, so one that has been moved or unmounted is not begun again in its place.
	within := string(f)
	if !strings.Contains(name, "/") {
		within = ""
	}
	if err := cmp.Or(makeFolders(f.path(drafts), within), makeFolders(filepath.Dir(path), within)); err != nil {
		return err
	}
	draft, err := os.CreateTemp(f.path(drafts), "")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	for n := int64(syncBytes); n == syncBytes && err == nil; {
		n, err = io.Copy(draft, io.LimitReader(content, syncBytes))
		err = errors.Join(err, draft.Sync(), context.Cause(ctx))
	}
	if err := errors.Join(err, draft.Close()); err != nil {
		return err
	}
	// The folder is synced even if another writer was first, since the caller will rely on that one's object.
	published := publish(draft.Name(), path)
	if err := syncFolder(filepath.Dir(path)); err != nil {
		return err
	}
	return published
}

func (f folder) Move(_ context.Context, from, to string) error {
	dir := filepath.Dir(f.path(to))
	if _, err := os.Stat(f.path(from)); err != nil {
		return err // before any folder is made on an empty mount point
	}
	if err := makeFolders(dir, string(f)); err != nil {
		return err
	}
	if err := os.Rename(f.path(from), f.path(to)); err != nil {
		return err
	}
	return syncFolder(dir)
}

// makeFolders is a durable os.MkdirAll, which never makes the folder within.
func makeFolders(path, within string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || path == within {
		return err
	}
	if err := makeFolders(filepath.Dir(path), within); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncFolder(filepath.Dir(path))
}

func syncFolder(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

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
