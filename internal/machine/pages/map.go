package pages

import (
	"fmt"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

func mapPages(n int) []page {
	b := mapBytes(n * pageBytes)
	preferHugePages(b)
	return unsafe.Slice((*page)(unsafe.Pointer(&b[0])), n)
}

func unmapPages(chunk []page) {
	unmapBytes(unsafe.Slice((*byte)(unsafe.Pointer(&chunk[0])), len(chunk)*pageBytes))
}

var patience atomic.Pointer[func(tries int) bool]

// AwaitMemory sets what the process does when the system refuses it pages: it calls again, which may wait, and tries
// once more if that returns true. Otherwise it panics, since a table cannot stop half-way through storing a block.
func AwaitMemory(again func(tries int) bool) { patience.Store(&again) }

func mapBytes(n int) []byte {
	for tries := 1; ; tries++ {
		b, err := unix.Mmap(-1, 0, n, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
		if err == nil {
			return b
		}
		if again := patience.Load(); err != unix.ENOMEM || again == nil || !(*again)(tries) {
			panic(fmt.Sprintf("pages: out of memory: mapping %d MiB: %v", n>>20, err))
		}
	}
}

func unmapBytes(b []byte) {
	if err := unix.Munmap(b); err != nil {
		panic(fmt.Sprintf("pages: unmapping: %v", err))
	}
}
