//go:build !amd64 && !arm64

package pages

import "unsafe"

func hintRead(unsafe.Pointer, uintptr) {}

func hintWrite(unsafe.Pointer, uintptr) {}
