// Package faultfs makes a real disk misbehave, for tests and the fault build.
//
// The kernel keeps what a killed process wrote, so killing one is kinder than a
// power cut. Here, written data stays in the process's memory until it is synced,
// and dies with it. Names are not held back: a create, rename or remove takes
// effect at once, as it may on a real disk. Switches add slow syncs, failed syncs
// and a full disk, at any moment.
package faultfs

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS is a file system with faults. It is safe for concurrent use.
type FS struct {
	vfs.FS
	syncDelay atomic.Int64
	failSyncs atomic.Bool
	full      atomic.Bool
	volume    atomic.Pointer[volume] // nil unless it is limited

	mu     sync.Mutex
	caches map[string]*cache // by path
}

// New wraps a file system, usually vfs.Default, with every switch off.
func New(inner vfs.FS) *FS { return &FS{FS: inner, caches: map[string]*cache{}} }

// SlowSyncs makes every sync take longer by delay. Zero ends the fault.
func (f *FS) SlowSyncs(delay time.Duration) { f.syncDelay.Store(int64(delay)) }

// FailSyncs makes every sync fail with EIO. As in Linux, the data that it should
// have saved is dropped, and a later sync does not save it.
func (f *FS) FailSyncs(on bool) { f.failSyncs.Store(on) }

// Full makes every write, and every new file or folder, fail with ENOSPC.
func (f *FS) Full(on bool) { f.full.Store(on) }

// volume is a folder with room for only so many bytes.
type volume struct {
	dir    string
	bytes  int64
	filled bool // when it was last limited
}

func (v *volume) free() int64 {
	free := v.bytes
	filepath.Walk(v.dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			free -= max(info.Size(), info.Sys().(*syscall.Stat_t).Blocks*512)
		}
		return nil // A file that has gone takes no room.
	})
	return max(free, 0)
}

// Limit makes a real folder a volume of so many bytes. Writes fail if it was full at the last call. Zero ends the fault.
func (f *FS) Limit(dir string, bytes int64) {
	var v *volume
	if bytes > 0 {
		v = &volume{dir: dir, bytes: bytes}
		v.filled = v.free() == 0
	}
	f.volume.Store(v)
}

// GetDiskUsage implements vfs.FS. It does not show Full, just as a real disk may not show that a quota is used up.
func (f *FS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if v := f.volume.Load(); v != nil {
		return vfs.DiskUsage{TotalBytes: uint64(v.bytes), AvailBytes: uint64(v.free())}, nil
	}
	return f.FS.GetDiskUsage(path)
}

func (f *FS) checkSpace(op, path string) error {
	if v := f.volume.Load(); f.full.Load() || v != nil && v.filled {
		return &fs.PathError{Op: op, Path: path, Err: syscall.ENOSPC}
	}
	return nil
}

// Create implements vfs.FS.
func (f *FS) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.checkSpace("create", name); err != nil {
		return nil, err
	}
	inner, err := f.FS.Create(name, c)
	if err == nil {
		f.move(name, "")
	}
	return f.wrap(name, inner, err)
}

// Open implements vfs.FS.
func (f *FS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	inner, err := f.FS.Open(name, opts...)
	return f.wrap(name, inner, err)
}

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(name string, c vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	inner, err := f.FS.OpenReadWrite(name, c, opts...)
	return f.wrap(name, inner, err)
}

// OpenDir implements vfs.FS.
func (f *FS) OpenDir(name string) (vfs.File, error) {
	inner, err := f.FS.OpenDir(name)
	return f.wrap(name, inner, err)
}

// ReuseForWrite implements vfs.FS.
func (f *FS) ReuseForWrite(from, to string, c vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(from, to); err != nil {
		return nil, err
	}
	return f.OpenReadWrite(to, c)
}

// MkdirAll implements vfs.FS.
func (f *FS) MkdirAll(dir string, perm os.FileMode) error {
	if _, err := f.FS.Stat(dir); err != nil {
		if err := f.checkSpace("mkdir", dir); err != nil {
			return err
		}
	}
	return f.FS.MkdirAll(dir, perm)
}

// Rename implements vfs.FS.
func (f *FS) Rename(from, to string) error {
	err := f.FS.Rename(from, to)
	if err == nil {
		f.move(to, "")
		f.move(from, to)
	}
	return err
}

// Remove implements vfs.FS.
func (f *FS) Remove(name string) error {
	err := f.FS.Remove(name)
	if err == nil {
		f.move(name, "")
	}
	return err
}

// RemoveAll implements vfs.FS.
func (f *FS) RemoveAll(name string) error {
	f.move(name, "")
	return f.FS.RemoveAll(name)
}

// Stat implements vfs.FS.
func (f *FS) Stat(name string) (vfs.FileInfo, error) {
	f.mu.Lock()
	c := f.caches[filepath.Clean(name)]
	f.mu.Unlock()
	if c == nil {
		return f.FS.Stat(name)
	}
	return c.stat(func() (vfs.FileInfo, error) { return f.FS.Stat(name) })
}

// Unwrap implements vfs.FS.
func (f *FS) Unwrap() vfs.FS { return f.FS }

func (f *FS) wrap(name string, inner vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	name = filepath.Clean(name)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.caches[name] == nil {
		f.caches[name] = new(cache)
	}
	return &file{File: inner, fs: f, name: name, cache: f.caches[name]}, nil
}

// move renames the caches at and below a path, or forgets them if to is empty.
func (f *FS) move(from, to string) {
	from = filepath.Clean(from)
	f.mu.Lock()
	defer f.mu.Unlock()
	for name, c := range f.caches {
		if rest, ok := strings.CutPrefix(name, from); ok && (rest == "" || rest[0] == filepath.Separator) {
			delete(f.caches, name)
			if to != "" {
				f.caches[filepath.Clean(to)+rest] = c
			}
		}
	}
}
