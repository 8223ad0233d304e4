package node

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// PreferHugePages asks the kernel to back the next so many bytes of Go's heap with huge pages. It takes no memory yet.
//
// The runtime has no setting for that. But it keeps the addresses of an object that it has
// collected, uses the lowest ones first, and leaves the kernel's mark on them.
func PreferHugePages(bytes int64) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // a kernel that declines is only slower
	debug.FreeOSMemory()
}
