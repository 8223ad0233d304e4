package pages

import (
	"fmt"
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

func mapBytes(n int) []byte {
	b, err := unix.Mmap(-1, 0, n, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		panic(fmt.Sprintf("pages: out of memory: mapping %d MiB: %v", n>>20, err))
	}
	return b
}

func unmapBytes(b []byte) {
	if err := unix.Munmap(b); err != nil {
		panic(fmt.Sprintf("pages: unmapping: %v", err))
	}
}
