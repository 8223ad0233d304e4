package storage

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

// hasVectors says that these may stand in for splitGroup.
var hasVectors = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ

//go:noescape
func splitLong(words, src, found, left unsafe.Pointer) (known uint64)

//go:noescape
func splitShort(words, src, found, left unsafe.Pointer) (known uint64)

func splitQuickly[W word](words *[codes]W, src *[group]W, found *[group]uint16, left *[group]W) (known uint64) {
	switch {
	case !hasVectors:
		return splitGroup(words, src, found, left)
	case unsafe.Sizeof(W(0)) == 8:
		return splitLong(unsafe.Pointer(words), unsafe.Pointer(src), unsafe.Pointer(found), unsafe.Pointer(left))
	}
	return splitShort(unsafe.Pointer(words), unsafe.Pointer(src), unsafe.Pointer(found), unsafe.Pointer(left))
}
