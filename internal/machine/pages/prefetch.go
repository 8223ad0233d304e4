package pages

import (
	"runtime"
	"unsafe"
)

// A load from main memory takes as long as a thousand instructions, but a dozen loads that do not
// depend on each other take little longer than one. So callers that know what they will need soon
// gather its addresses, and then read them in a loop so tight that all those loads are under way together.

const cacheLine = 64

// A Prefetcher gathers bytes to draw into the processor's cache. Its zero value is empty.
type Prefetcher struct {
	bytes [64]*byte
	n     int
}

// Add adds each cache line of b.
func (p *Prefetcher) Add(b []byte) {
	for i := 0; i < len(b); i += cacheLine {
		p.add(&b[i])
	}
	if len(b) > 1 {
		p.add(&b[len(b)-1])
	}
}

// AddFirst adds the first cache line of b, which is not empty.
func (p *Prefetcher) AddFirst(b []byte) { p.add(&b[0]) }

// BytesOf returns the memory of a value, to be added.
func BytesOf[T any](v *T) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(v)), unsafe.Sizeof(*v)) }

func (p *Prefetcher) add(b *byte) {
	if p.n == len(p.bytes) {
		p.Fetch()
	}
	p.bytes[p.n] = b
	p.n++
}

// Fetch reads what was added, and empties the prefetcher.
func (p *Prefetcher) Fetch() {
	var seen byte
	for _, b := range p.bytes[:p.n] {
		seen += *b
	}
	runtime.KeepAlive(seen) // or the compiler would drop the loads
	p.n = 0
}
