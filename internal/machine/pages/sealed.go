package pages

import "runtime"

// Sealed is bytes that never change and are kept for long. They lie outside the
// Go heap, so the collector keeps no headroom for them, and go when nothing refers to them.
type Sealed struct{ bytes []byte }

// Seal copies b, which must not be empty.
func Seal(b []byte) *Sealed {
	s := &Sealed{mapBytes(len(b))}
	copy(s.bytes, b)
	runtime.AddCleanup(s, unmapBytes, s.bytes)
	return s
}

// Lend calls f with the bytes, which it must not keep.
func (s *Sealed) Lend(f func([]byte)) {
	f(s.bytes)
	runtime.KeepAlive(s)
}
