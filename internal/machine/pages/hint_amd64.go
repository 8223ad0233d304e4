package pages

import "unsafe"

// Hint (prototype) begins to draw n bytes into the cache. Unlike a Prefetcher, it does not wait for them.
//
//go:noescape
func Hint(p unsafe.Pointer, n uintptr)

// HintWrite is Hint for bytes that will be written.
//
//go:noescape
func HintWrite(p unsafe.Pointer, n uintptr)
