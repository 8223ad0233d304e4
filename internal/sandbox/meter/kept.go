package meter

import (
	"crypto/sha256"
	"fmt"
	"sync"
)

// rewrites is nil except in some tests. It holds a func() T for each thing that was made from a module.
var rewrites *sync.Map

// KeepRewrites has the process rewrite each module only once, and keep the result for good.
// That saves up to four fifths of a package's time under the race detector. It is off because a replica would never free what it kept.
// Turn it on at the start of tests that run hundreds of replicas on the same few modules: see journal/a-faster-ci.md.
func KeepRewrites() { rewrites = new(sync.Map) }

// name lets what is made from s be kept.
func (s *source) name(wasm []byte) {
	if rewrites != nil {
		s.hash = sha256.Sum256(wasm)
	}
}

// once returns what build does, or panics as it does. That may depend on nothing but s, an image of its memory, and details.
func once[T any](s *source, build func() T, image []byte, details ...any) T {
	if rewrites == nil {
		return build()
	}
	key := fmt.Sprintf("%x %d %x %#v", s.hash, s.maxPages, sha256.Sum256(image), details)
	first, _ := rewrites.LoadOrStore(key, sync.OnceValue(build))
	return first.(func() T)()
}
