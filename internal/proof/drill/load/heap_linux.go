package load

import "golang.org/x/sys/unix"

// preferHugePages asks for them, which a system may ignore.
func preferHugePages(memory []byte) { unix.Madvise(memory, unix.MADV_HUGEPAGE) }
