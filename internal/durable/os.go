package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// OS is this machine's file system. Tests put one in its place that notes what is synced.
var OS = Disk[*os.File]{system{}}

// Append opens a regular file, or makes one for its owner alone, to be read and added to.
// Its name and what it holds so far are durable. What is added becomes so with [Sync].
func Append(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if path, err = filepath.EvalSymlinks(path); err == nil {
		err = errors.Join(Sync(file), OS.SyncFolder(filepath.Dir(path)))
	} else if errors.Is(err, fs.ErrNotExist) { // It is in no folder, as /dev/stdout may be.
		err = nil
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// Sync makes durable what has been added to a file.
func Sync(file *os.File) error { return OS.FS.Sync(file) }

type system struct{}

// Create gives the file its mode whatever the umask is.
func (system) Create(path string, mode fs.FileMode) (*os.File, error) {
	const private = 0o600
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, private)
	if err != nil || mode == private {
		return file, err
	}
	if err := file.Chmod(mode); err != nil {
		return nil, errors.Join(err, file.Close(), os.Remove(path))
	}
	return file, nil
}

func (system) Open(path string) (*os.File, error)        { return os.Open(path) }
func (system) OpenFolder(path string) (*os.File, error)  { return os.Open(path) }
func (system) Sync(file *os.File) error                  { return file.Sync() }
func (system) Mkdir(path string, mode fs.FileMode) error { return os.Mkdir(path, mode) }
func (system) Link(from, to string) error                { return os.Link(from, to) }
func (system) Rename(from, to string) error              { return os.Rename(from, to) }
func (system) RemoveAll(path string) error               { return os.RemoveAll(path) }
func (system) Stat(path string) (fs.FileInfo, error)     { return os.Stat(path) }

func (system) List(path string) (names []string, _ error) {
	entries, err := os.ReadDir(path)
	for _, e := range entries {
		names = append(names, e.Name())
	}
	return names, err
}
