package pages

import "slices"

// Slot pairs the top bits of a hash with an address that is a multiple of Unit. The zero Slot is empty.
type Slot uint64

const (
	// Unit is the distance between the addresses that a Slot can hold.
	Unit = 16
	// HashMask has the bits of a hash that a Slot keeps. The others make room for the address.
	HashMask = ^uint32(unitMask >> 32)
	unitMask = MaxBytes/Unit - 1
)

// NewSlot returns the slot that holds a, and the bits of hash that are in HashMask.
func NewSlot(hash uint32, a Addr) Slot { return Slot(hash&HashMask)<<32 | Slot(a/Unit) }

// Hash returns what the slot keeps of its hash. Slots sort by it.
func (s Slot) Hash() uint32 { return uint32(s>>32) & HashMask }

// Addr returns the slot's address.
func (s Slot) Addr() Addr { return Addr(s&unitMask) * Unit }

const (
	slots = 502 // leaves 56 bytes of the page to the Index's owner
	// Fullness is the most slots that an Index has in use.
	Fullness = 400
	// MaxDepth bounds splitting, unless the owner of an index expects billions of hashes. One billion random ones stay short of it.
	// Chosen or repeated ones do not, so the owner must refuse, or hold elsewhere, what a full one of this depth cannot take.
	MaxDepth = 22
)

// Span is the range of hashes that share the top Depth bits of First.
type Span struct {
	First uint32
	Depth uint8
}

// Last returns the span's highest hash.
func (s Span) Last() uint32 { return s.First | ^uint32(0)>>s.Depth }

// Size returns the number of hashes in the span.
func (s Span) Size() uint64 { return 1 << (32 - s.Depth) }

// Halves returns the lower and upper half of a span.
func (s Span) Halves() (Span, Span) {
	return Span{s.First, s.Depth + 1}, Span{s.First | 1<<(31-s.Depth), s.Depth + 1}
}

// Slots are those of an Index.
type Slots [slots]Slot

// Index holds the slots of one span, by linear probing, in less than a page.
type Index struct {
	first uint32
	depth uint8
	count uint16
	Slots Slots
}

// Reset empties the index and gives it a span.
func (x *Index) Reset(s Span) { *x = Index{first: s.First, depth: s.Depth} }

// Span returns the hashes that the index covers.
func (x *Index) Span() Span { return Span{x.first, x.depth} }

// Len returns the number of slots in use.
func (x *Index) Len() int { return int(x.count) }

// Full reports whether the index must be split before the next Insert.
func (x *Index) Full() bool { return x.count >= Fullness }

// Home returns the position at which the search for a hash starts. It goes on,
// by Next, up to the first empty slot.
func Home(hash uint32) int {
	const scatter = 0x9e3779b1 // the hashes of a span differ only in their low bits
	return int(uint64((hash&HashMask)*scatter) * slots >> 32)
}

// Next returns the position after pos.
func Next(pos int) int {
	if pos == slots-1 {
		return 0
	}
	return pos + 1
}

// Insert adds a slot.
func (x *Index) Insert(s Slot) {
	pos := Home(s.Hash())
	for x.Slots[pos] != 0 {
		pos = Next(pos)
	}
	x.Slots[pos] = s
	x.count++
}

// Remove takes a slot out, if it is there, and closes the gap in the search.
func (x *Index) Remove(s Slot) {
	gap := Home(s.Hash())
	for ; x.Slots[gap] != s; gap = Next(gap) {
		if x.Slots[gap] == 0 {
			return
		}
	}
	for pos := Next(gap); x.Slots[pos] != 0; pos = Next(pos) {
		if distance(Home(x.Slots[pos].Hash()), pos) >= distance(gap, pos) {
			x.Slots[gap], gap = x.Slots[pos], pos
		}
	}
	x.Slots[gap] = 0
	x.count--
}

func distance(from, to int) int {
	if to < from {
		return to + slots - from
	}
	return to - from
}

// Directory leads from a hash to the page whose span covers it.
type Directory struct {
	ids   []ID
	depth uint8
}

// Find returns the page for a hash.
func (d *Directory) Find(hash uint32) ID { return d.ids[uint64(hash)>>(32-d.depth)] }

// Depth returns that of its deepest span. Setting a deeper one moves the whole directory.
func (d *Directory) Depth() uint8 { return d.depth }

// Set makes id the page for a span.
func (d *Directory) Set(s Span, id ID) {
	if d.ids == nil {
		d.ids = make([]ID, 1)
	}
	for ; d.depth < s.Depth; d.depth++ {
		doubled := make([]ID, 2*len(d.ids))
		for i, id := range d.ids {
			doubled[2*i], doubled[2*i+1] = id, id
		}
		d.ids = doubled
	}
	for i := uint64(s.First) >> (32 - d.depth); i <= uint64(s.Last())>>(32-d.depth); i++ {
		d.ids[i] = id
	}
}

// Clone returns a copy of the directory.
func (d *Directory) Clone() Directory { return Directory{slices.Clone(d.ids), d.depth} }
