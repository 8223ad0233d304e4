package pages

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

func mapPages(n int) []page {
	b, err := unix.Mmap(-1, 0, n*pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		panic(fmt.Sprintf("pages: out of memory: mapping %d MiB: %v", n*pageBytes>>20, err))
	}
	preferHugePages(b)
	return unsafe.Slice((*page)(unsafe.Pointer(&b[0])), n)
}

func unmapPages(chunk []page) {
	if err := unix.Munmap(unsafe.Slice((*byte)(unsafe.Pointer(&chunk[0])), len(chunk)*pageBytes)); err != nil {
		panic(fmt.Sprintf("pages: unmapping: %v", err))
	}
}
