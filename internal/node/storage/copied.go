package storage

import (
	"errors"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncCopy makes a replica's folder, or its data folder, durable as it is found. Tools that copy files
// seldom sync them, and a log that is saved on top of such a copy would be lost with it in a power cut.
// It touches only dir's own files and its RecordFolders. Call it before [Open].
func SyncCopy(fs vfs.FS, dir string) error {
	root := folder{fs, dir}
	failures := []error{root.syncFiles(), unlessBeyondUs(root.sub("..").sync())}
	for _, name := range RecordFolders {
		failures = append(failures, root.sub(name).syncFiles())
	}
	return errors.Join(failures...)
}

// syncFiles syncs the folder, and each file that is directly in it.
func (f folder) syncFiles() error {
	names, err := f.list()
	if err != nil {
		return unlessBeyondUs(err)
	}
	var failures []error
	for _, name := range names {
		failures = append(failures, unlessBeyondUs(f.syncFile(name)))
	}
	return errors.Join(append(failures, unlessBeyondUs(f.sync()))...)
}

// syncFile skips empty files. Locks are among those, and closing one would release it.
func (f folder) syncFile(name string) error {
	info, err := f.fs.Stat(f.file(name))
	if err != nil || !info.Mode().IsRegular() || info.IsDir() || info.Size() == 0 {
		return err
	}
	file, err := f.fs.Open(f.file(name))
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// unlessBeyondUs drops the errors of a path that is absent, another user's, or on a read-only volume, as credentials often are.
func unlessBeyondUs(err error) error {
	for _, harmless := range []error{os.ErrNotExist, os.ErrPermission, syscall.ENOTDIR, syscall.EROFS, syscall.EINVAL} {
		if errors.Is(err, harmless) {
			return nil
		}
	}
	return err
}
