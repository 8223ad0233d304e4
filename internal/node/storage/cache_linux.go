package storage

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassCache turns direct I/O on or off. A file system that has none refuses, and goes on caching.
func bypassCache(file vfs.File, on bool) {
	flags := 0
	if on {
		flags = unix.O_DIRECT
	}
	if fd := file.Fd(); fd != vfs.InvalidFd {
		_, _ = unix.FcntlInt(fd, unix.F_SETFL, flags)
	}
}

// dropCache advises the kernel to forget a file's synced pages.
func dropCache(file vfs.File) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		_ = unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED)
	}
}
