package pages

import "golang.org/x/sys/unix"

// preferHugePages spares random reads most of their address translation. A kernel that declines is only slower.
func preferHugePages(b []byte) { _ = unix.Madvise(b, unix.MADV_HUGEPAGE) }
