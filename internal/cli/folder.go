package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/durable"
)

const (
	// unfinished is the folder inside the cluster's in which that is put together.
	unfinished = durable.Unfinished
	// lockWithin gives the replicas of a killed dev time to notice, and end.
	lockWithin = 3 * time.Second
)

// folder is a cluster's folder, locked against any other init, restore or dev.
type folder struct {
	path string
	lock *os.File
	made bool // it did not exist before
}

func openFolder(path string) (*folder, error) {
	f := &folder{path: path, made: !exists(path)}
	if err := cmp.Or(durable.OS.MakeFolder(path), durable.OS.AdoptFiles(path)); err != nil {
		return nil, err
	}
	var err error
	if f.lock, err = os.Open(path); err != nil {
		return nil, err
	}
	for start := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		err := syscall.Flock(int(f.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil {
			return f, nil
		}
		if err != syscall.EWOULDBLOCK || time.Since(start) > lockWithin {
			f.lock.Close()
			return nil, fmt.Errorf("%s is in use by another rulebook (%w): stop that one, or choose another --dir", path, err)
		}
	}
}

// isInUse reports whether a folder is locked, as it is while dev runs.
func isInUse(path string) bool {
	lock, err := os.Open(path)
	if err != nil {
		return false
	}
	defer lock.Close()
	return syscall.Flock(int(lock.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == syscall.EWOULDBLOCK
}

// close unlocks the folder, and removes it if it is new and still empty.
func (f *folder) close() {
	if f.made {
		os.Remove(f.path)
	}
	f.lock.Close()
}

func (f *folder) join(names ...string) string {
	return filepath.Join(f.path, filepath.Join(names...))
}

// makeFolder fills a folder that must be empty or absent.
func makeFolder(ctx context.Context, path string, write func(draft string) error) error {
	f, err := openFolder(path)
	if err != nil {
		return err
	}
	defer f.close()
	if occupied, err := isOccupied(path); err != nil {
		return err
	} else if occupied {
		return fmt.Errorf("%s is not empty, and nothing in it was changed: choose a new folder", path)
	}
	return f.fill(ctx, write)
}

// isOccupied reports whether a folder holds more than the draft that a killed command left.
func isOccupied(path string) (bool, error) {
	entries, err := os.ReadDir(path)
	return slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() != unfinished }), err
}

// fill lets write put a cluster or a project together in a draft, and then moves it into
// the folder. It replaces nothing, and a failure leaves the folder as it was.
func (f *folder) fill(ctx context.Context, write func(draft string) error) error {
	draft := f.join(unfinished)
	if err := errors.Join(os.RemoveAll(draft), durable.OS.MakeFolder(draft)); err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	if err := write(draft); err != nil {
		return err
	}
	if err := durable.OS.Adopt(draft); err != nil {
		return err
	}
	if ctx.Err() != nil {
		return errors.New("interrupted; nothing was made")
	}
	entries, err := os.ReadDir(draft)
	if err != nil {
		return err
	}
	var names, last []string
	for _, e := range entries {
		if exists(f.join(e.Name())) {
			return fmt.Errorf("%s is in the way, and nothing was changed: choose a new folder", f.join(e.Name()))
		}
		if e.Name() == cluster.FileName { // it says that the rest is there
			last = append(last, e.Name())
		} else {
			names = append(names, e.Name())
		}
	}
	for _, name := range append(names, last...) {
		if err := durable.OS.Rename(filepath.Join(draft, name), f.join(name)); err != nil {
			return err
		}
	}
	return nil
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
