package table

import (
	"github.com/zeebo/xxh3"

	"example.com/rulebook/internal/machine/pages"
)

// A slot has no room for a whole hash. So it leaves out the top bits, which all the keys
// of a partition share, unless the table is tiny. What it keeps is the hash's tag.
const impliedBits = 6

const _ = -(pages.HashMask ^ (lastHash >> impliedBits << impliedBits)) // a slot keeps just a tag

func hashOf(key []byte, seed uint64) uint32 { return uint32(xxh3.HashSeed(key, seed) >> 32) }

func tagOf(hash uint32) uint32 { return hash << impliedBits }

func cellOf(s pages.Slot) pages.Addr { return s.Addr() }

func slotOf(hash uint32, cell pages.Addr) pages.Slot { return pages.NewSlot(tagOf(hash), cell) }

// movedTo returns the slot for another cell with the same key.
func movedTo(s pages.Slot, cell pages.Addr) pages.Slot { return pages.NewSlot(s.Hash(), cell) }

// wholeHash returns the hash of a slot's key, given its partition's span.
func wholeHash(pool *pages.Pool, seed uint64, span pages.Span, s pages.Slot, scratch *[]byte) uint32 {
	if span.Depth < impliedBits {
		return hashOf(read(pool, s, scratch).key(), seed)
	}
	return span.First | s.Hash()>>impliedBits
}

// nextTagged returns the first position from pos on that has a hash's tag, or is empty.
func (p *partition) nextTagged(pos int, hash uint32) int {
	for p.Slots[pos] != 0 && p.Slots[pos].Hash() != tagOf(hash) {
		pos = pages.Next(pos)
	}
	return pos
}

// firstTagged is nextTagged from where the search for a hash starts.
func (p *partition) firstTagged(hash uint32) int { return p.nextTagged(pages.Home(tagOf(hash)), hash) }

// seek returns the position of a key's slot.
func seek(pool *pages.Pool, p *partition, hash uint32, key []byte, scratch *[]byte) (pos int, found bool) {
	for pos = p.firstTagged(hash); p.Slots[pos] != 0; pos = p.nextTagged(pages.Next(pos), hash) {
		if hasKey(pool, p.Slots[pos], key, scratch) {
			return pos, true
		}
	}
	return 0, false
}
