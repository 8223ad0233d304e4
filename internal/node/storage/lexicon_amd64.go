package storage

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

// hasVectors says that these may stand in for splitGroup and joinGroup.
var hasVectors = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ

//go:noescape
func splitLong(words, src, found, left unsafe.Pointer) (known uint64)

//go:noescape
func splitShort(words, src, found, left unsafe.Pointer) (known uint64)

//go:noescape
func joinLong(words, dst, found, left unsafe.Pointer, known uint64)

//go:noescape
func joinShort(words, dst, found, left unsafe.Pointer, known uint64)

func splitQuickly[W word](words *[codes]W, src *[group]W, found *[group]uint16, left *[group]W) (known uint64) {
	switch {
	case !hasVectors:
		return splitGroup(words, src, found, left)
	case unsafe.Sizeof(W(0)) == 8:
		return splitLong(unsafe.Pointer(words), unsafe.Pointer(src), unsafe.Pointer(found), unsafe.Pointer(left))
	}
	return splitShort(unsafe.Pointer(words), unsafe.Pointer(src), unsafe.Pointer(found), unsafe.Pointer(left))
}

func joinQuickly[W word](words *[codes]W, dst *[group]W, found []uint16, left []W, known uint64) {
	switch {
	case !hasVectors || len(found) == 0 || len(left) == 0:
		joinGroup(words, dst, found, left, known)
	case unsafe.Sizeof(W(0)) == 8:
		joinLong(unsafe.Pointer(words), unsafe.Pointer(dst), unsafe.Pointer(&found[0]), unsafe.Pointer(&left[0]), known)
	default:
		joinShort(unsafe.Pointer(words), unsafe.Pointer(dst), unsafe.Pointer(&found[0]), unsafe.Pointer(&left[0]), known)
	}
}
