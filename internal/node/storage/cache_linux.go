package storage

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// dropCache advises the kernel to forget a file's synced pages. A snapshot is
// as large as the state and is rarely read, so caching it would only make the
// kernel find that much memory again, while commands wait.
func dropCache(file vfs.File) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		_ = unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED)
	}
}
