//go:build !amd64

package pages

import "unsafe"

// Hint does nothing here.
func Hint(unsafe.Pointer, uintptr) {}

// HintWrite does nothing here.
func HintWrite(unsafe.Pointer, uintptr) {}
