package storage

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const starvedPause = 20 * time.Millisecond

// waitingFS waits while the process may open no more files. That passes as connections close, and says nothing
// of the disk, whereas an error would end the log for good. To its replica the disk is only slow meanwhile.
type waitingFS struct {
	vfs.FS
	log   *slog.Logger
	while atomic.Pointer[context.Context] // it does not wait while this is nil
}

// WaitForFiles makes the disk outlast any shortage of file descriptors, until ctx ends.
func (d *Disk) WaitForFiles(ctx context.Context) { d.waiting.while.Store(&ctx) }

// Await runs something that opens files by other means, and repeats it through such a shortage.
func (d *Disk) Await(open func() error) error {
	_, err := await(d.waiting, func() (any, error) { return nil, open() })
	return err
}

func await[T any](f *waitingFS, open func() (T, error)) (T, error) {
	for first := true; ; first = false {
		opened, err := open()
		starved := errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
		if ctx := f.while.Load(); !starved || ctx == nil || (*ctx).Err() != nil {
			return opened, err
		}
		if first {
			f.log.Warn("the disk waits until it can open a file: raise the limit on open files", "error", err.Error())
		}
		time.Sleep(starvedPause)
	}
}

func (f *waitingFS) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return await(f, func() (vfs.File, error) { return f.FS.Create(name, c) })
}

func (f *waitingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return await(f, func() (vfs.File, error) { return f.FS.Open(name, opts...) })
}

func (f *waitingFS) OpenReadWrite(name string, c vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return await(f, func() (vfs.File, error) { return f.FS.OpenReadWrite(name, c, opts...) })
}

func (f *waitingFS) OpenDir(name string) (vfs.File, error) {
	return await(f, func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

func (f *waitingFS) List(dir string) ([]string, error) {
	return await(f, func() ([]string, error) { return f.FS.List(dir) })
}

func (f *waitingFS) RemoveAll(name string) error {
	_, err := await(f, func() (any, error) { return nil, f.FS.RemoveAll(name) })
	return err
}

func (f *waitingFS) Unwrap() vfs.FS { return f.FS }
