package pages

import "unsafe"

// A hint asks the processor for some memory and, unlike a Prefetcher, does not wait for it.
// It reads and writes nothing, so it may name memory that another goroutine is using.

// WillRead hints that a slice will soon be read.
func WillRead[T any](s []T) {
	if len(s) > 0 {
		hintRead(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// WillWrite hints that it will soon be written. A write to a line that another core
// has read must wait until that core gives it up, and holds up every write after it.
func WillWrite[T any](s []T) {
	if len(s) > 0 {
		hintWrite(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// AppendShared is append, for a slice whose memory other cores read last.
func AppendShared[T any](s []T, v T) []T {
	size := int(unsafe.Sizeof(v))
	if ahead := len(s) + 4*cacheLine/size; ahead < cap(s) && ahead*size%cacheLine < size {
		hintWrite(unsafe.Pointer(&s[:cap(s)][ahead]), 1)
	}
	return append(s, v)
}

// Restart empties a slice for AppendShared.
func Restart[T any](s []T) []T {
	WillWrite(s[:min(len(s), 4*cacheLine/int(unsafe.Sizeof(s[0])))])
	return s[:0]
}

// WillAppend hints that n bytes will soon be added to a chain that is not empty.
func (p *Pool) WillAppend(c *Chain, n int) {
	WillWrite(p.data(c.Pages.last)[Size-c.room:][:min(n, int(c.room))])
}

// WillFind hints that a hash will soon be looked for.
func (d *Directory) WillFind(hash uint32) {
	hintRead(unsafe.Pointer(&d.ids[uint64(hash)>>(32-d.depth)]), 1)
}

// WillSearch hints that an index will soon be searched for a hash. It names the header too.
func WillSearch(x *Index, hash uint32) {
	// Taking a field's address would check x for nil, by a load that waits for memory.
	const usualSearch = 5 * 8
	hintRead(unsafe.Pointer(x), 1)
	hintRead(unsafe.Add(unsafe.Pointer(x), int(unsafe.Offsetof(x.Slots))+8*Home(hash)), usualSearch)
}

// WillChange hints that a hash will soon be added to an index, or removed.
func WillChange(x *Index, hash uint32) {
	const usualSearch = 8 * 8
	hintWrite(unsafe.Pointer(x), 1)
	hintWrite(unsafe.Add(unsafe.Pointer(x), int(unsafe.Offsetof(x.Slots))+8*Home(hash)), usualSearch)
}
