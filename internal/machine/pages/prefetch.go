package pages

// A load from main memory takes as long as a thousand instructions, but a dozen
// loads that do not depend on each other take little longer than one. So callers
// that know what they will need soon read a byte of each cache line first. They
// must store the result somewhere, or the compiler drops the loads.

const cacheLine = 64

// Prefetch reads the index's header and the start of the search for a hash.
func (x *Index) Prefetch(hash uint32) byte {
	home := Home(hash)
	return byte(x.count) + byte(x.Slots[home]) + byte(x.Slots[min(home+4, slots-1)])
}

// Prefetch reads the n bytes at a, as far as their page goes.
func (p *Pool) Prefetch(a Addr, n int) (seen byte) {
	b := p.Peek(a)
	b = b[:min(n, len(b))]
	for i := 0; i < len(b); i += cacheLine {
		seen += b[i]
	}
	return seen + b[len(b)-1]
}
