//go:build amd64 || arm64

package pages

import "unsafe"

// These name each cache line of n bytes, where n is not 0.

//go:noescape
func hintRead(p unsafe.Pointer, n uintptr)

//go:noescape
func hintWrite(p unsafe.Pointer, n uintptr)
