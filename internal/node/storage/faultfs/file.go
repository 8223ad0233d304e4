package faultfs

import (
	"bytes"
	"io"
	"io/fs"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxCached bounds one file's unsynced data. Beyond it the data is written out,
// as a kernel would, and survives a kill.
const maxCached = 64 << 20

// cache holds one file's unsynced writes, for all who have it open.
type cache struct {
	mu     sync.RWMutex
	writes []write // oldest first
	bytes  int
	end    int64 // of the furthest write
}

type write struct {
	offset int64
	data   []byte
}

// flush writes out the cache. The caller holds its lock.
func (c *cache) flush(to vfs.File) error {
	defer c.drop()
	for _, w := range c.writes {
		if _, err := to.WriteAt(w.data, w.offset); err != nil {
			return err
		}
	}
	return nil
}

func (c *cache) drop() { c.writes, c.bytes, c.end = nil, 0, 0 }

func (c *cache) stat(inner func() (vfs.FileInfo, error)) (vfs.FileInfo, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	info, err := inner()
	if err != nil || info.Size() >= c.end {
		return info, err
	}
	return grown{info, c.end}, nil
}

type grown struct {
	vfs.FileInfo
	size int64
}

func (g grown) Size() int64 { return g.size }

type file struct {
	vfs.File
	fs       *FS
	name     string
	cache    *cache
	position int64
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.position)
	f.position += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.fs.checkSpace("write", f.name); err != nil || len(p) == 0 {
		return 0, err
	}
	c := f.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writes = append(c.writes, write{offset, bytes.Clone(p)})
	c.end = max(c.end, offset+int64(len(p)))
	if c.bytes += len(p); c.bytes > maxCached {
		if err := c.flush(f.File); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.position)
	f.position += int64(n)
	if n > 0 && err == io.EOF {
		err = nil
	}
	return n, err
}

// ReadAt reads the disk, and lays the unsynced writes over it.
func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	c := f.cache
	c.mu.RLock()
	defer c.mu.RUnlock()
	stored, err := f.File.ReadAt(p, offset)
	if err != nil && err != io.EOF {
		return stored, err
	}
	n := max(stored, int(min(int64(len(p)), c.end-offset)))
	clear(p[stored:n])
	for _, w := range c.writes {
		if start := w.offset - offset; start < int64(n) && -start < int64(len(w.data)) {
			copy(p[max(start, 0):n], w.data[max(-start, 0):])
		}
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f *file) Stat() (vfs.FileInfo, error) { return f.cache.stat(f.File.Stat) }
func (f *file) Sync() error                 { return f.sync(f.File.Sync) }
func (f *file) SyncData() error             { return f.sync(f.File.SyncData) }

// SyncTo promises nothing unless it reports a full sync, so it does nothing.
func (f *file) SyncTo(int64) (full bool, err error) { return false, nil }

func (f *file) sync(inner func() error) error {
	// The delay comes first, so that a kill during it loses the data.
	time.Sleep(time.Duration(f.fs.syncDelay.Load()))
	if err := f.writeOut(); err != nil {
		return err
	}
	return inner()
}

func (f *file) writeOut() error {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	if f.fs.failSyncs.Load() {
		f.cache.drop()
		return &fs.PathError{Op: "sync", Path: f.name, Err: syscall.EIO}
	}
	return f.cache.flush(f.File)
}
