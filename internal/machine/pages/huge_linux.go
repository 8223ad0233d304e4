package pages

import "golang.org/x/sys/unix"

// Both are advice. A kernel that declines is only slower.

// preferHugePages spares random reads most of their address translation.
func preferHugePages(b []byte) { _ = unix.Madvise(b, unix.MADV_HUGEPAGE) }

func populate(b []byte) { _ = unix.Madvise(b, unix.MADV_POPULATE_WRITE) }
