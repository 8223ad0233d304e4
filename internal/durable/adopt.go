package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"
)

// mostSyncs is how many names a folder may have below it, before one sync of its whole volume is likely to be quicker.
const mostSyncs = 4096

var errMany = errors.New("too many files to sync one by one")

// Adopt makes a folder durable as it is found, with all that is below it. One that is absent needs nothing.
// Tools that copy or move files seldom sync them, and what is built on such a copy would be lost with it in a power cut.
func (d Disk[F]) Adopt(folder string) error {
	return d.adopt(folder, func(inner string) error {
		left := mostSyncs
		var descend func(string) error
		descend = func(path string) error { return d.syncWithin(path, &left, descend) }
		if err := descend(inner); err != errMany {
			return err
		}
		return d.FS.SyncVolume(inner)
	})
}

// AdoptFiles is Adopt for only the files that lie directly in a folder.
func (d Disk[F]) AdoptFiles(folder string) error {
	return d.adopt(folder, func(string) error { return nil })
}

func (d Disk[F]) adopt(folder string, inner func(path string) error) error {
	left := mostSyncs
	err := d.syncWithin(folder, &left, inner)
	if err == errMany {
		err = d.FS.SyncVolume(folder)
	}
	if err == nil {
		err = d.syncAbove(folder)
	}
	if err != nil {
		return fmt.Errorf("cannot sync %s, so a power cut could take what it holds: %w", folder, err)
	}
	return nil
}

// syncWithin syncs a folder and its files, and gives its folders to inner. It counts their names off those that are left.
func (d Disk[F]) syncWithin(folder string, left *int, inner func(path string) error) error {
	names, err := d.FS.List(folder)
	if errors.Is(err, fs.ErrPermission) {
		if _, err := d.FS.Stat(folder + "/."); err == nil { // Its files can be used by one who knows their names.
			return d.FS.SyncVolume(folder)
		}
	}
	if err != nil {
		return unlessMoot(err)
	}
	if *left -= len(names); *left < 0 {
		return errMany
	}
	for _, name := range names {
		path := filepath.Join(folder, name)
		info, err := d.FS.Stat(path)
		switch {
		case err != nil:
		case info.IsDir():
			err = inner(path)
		case info.Mode().IsRegular() && info.Size() > 0: // Locks are empty, and closing one would release it.
			err = d.syncAndClose(d.FS.Open(path))
		}
		if err := unlessMoot(err); err != nil {
			return err
		}
	}
	return unlessMoot(d.SyncFolder(folder))
}

// syncAbove makes durable the names that lead to a folder.
func (d Disk[F]) syncAbove(folder string) error {
	path, err := filepath.Abs(folder)
	for err == nil && path != filepath.Dir(path) {
		path = filepath.Dir(path)
		err = unlessMoot(d.SyncFolder(path))
	}
	return err
}

// unlessMoot drops the errors that leave nothing at risk. This process cannot build on a path that it cannot open.
// And a volume that has no sync, such as a read-only one of credentials, is one to which no write of ours succeeds.
func unlessMoot(err error) error {
	for _, moot := range []error{fs.ErrNotExist, fs.ErrPermission, syscall.ENOTDIR, syscall.ELOOP, syscall.EROFS, syscall.EINVAL, errors.ErrUnsupported} {
		if errors.Is(err, moot) {
			return nil
		}
	}
	return err
}
