package table

import (
	"math/bits"

	"example.com/rulebook/internal/machine/entry"
)

// rangeRecords is the most records that a range has on average. A scan reads all of them to find one that is due.
const rangeRecords = 64

// hints say where to look for entries that are due. There is no queue of timers. The hashes are cut into equal
// ranges, which have nothing to do with the partitions, so splitting and compacting leave the hints alone.
//
// A scan offers each due entry once. So each range has a time up to which it has been offered, and for every entry:
//   - if it is due after that time, it is due no sooner than the range's next;
//   - otherwise the range counts it as owed, and it is due no sooner than the range's oldest.
//
// The ranges' bounds are the leaves of a tree for each shard, so that the shards' writers share nothing.
type hints struct {
	bits   int
	ranges []hintRange
	tree   []bounds // node i has the least of nodes 2i and 2i+1. The roots begin at shards, and the leaves at len(ranges)
}

type hintRange struct {
	offered int64
	owed    uint32
	waiting bool // it may hold a timer that waits for a later version
}

type bounds struct{ next, oldest int64 }

var unbounded = bounds{entry.Never, entry.Never}

func (b bounds) with(other bounds) bounds {
	return bounds{min(b.next, other.next), min(b.oldest, other.oldest)}
}

func (b bounds) earliest() int64 { return min(b.next, b.oldest) }

func newHints(bits int) hints {
	h := hints{bits, make([]hintRange, 1<<bits), make([]bounds, 2<<bits)}
	for i := range h.tree {
		h.tree[i] = unbounded
	}
	return h
}

func (h *hints) rangeOf(hash uint32) int { return int(hash >> (32 - h.bits)) }

// hashes returns the first and the last of a range.
func (h *hints) hashes(i int) (first, last uint32) {
	first = uint32(i) << (32 - h.bits)
	return first, first | lastHash>>h.bits
}

func (h *hints) leaf(i int) *bounds { return &h.tree[len(h.ranges)+i] }

// set gives a range new bounds.
func (h *hints) set(i int, b bounds) {
	node := len(h.ranges) + i
	for h.tree[node] != b {
		h.tree[node] = b
		if node < 2*shards {
			return
		}
		b = b.with(h.tree[node^1])
		node /= 2
	}
}

// rebuild makes the trees afresh from their leaves.
func (h *hints) rebuild() {
	for node := len(h.ranges) - 1; node >= shards; node-- {
		h.tree[node] = h.tree[2*node].with(h.tree[2*node+1])
	}
}

// all returns the bounds of the whole table.
func (h *hints) all() bounds {
	least := unbounded
	for _, root := range h.tree[shards : 2*shards] {
		least = least.with(root)
	}
	return least
}

// soonest returns the range with the least next, and that time.
func (h *hints) soonest() (i int, next int64) {
	next, node := h.all().next, shards
	for h.tree[node].next != next {
		node++
	}
	for node < len(h.ranges) {
		if node *= 2; h.tree[node].next != next {
			node++
		}
	}
	return node - len(h.ranges), next
}

// move notes that an entry of a range is due at another time. Either time may be entry.Never.
func (h *hints) move(i int, from int64, to timing) {
	r, b := &h.ranges[i], *h.leaf(i)
	if from <= r.offered && r.owed > 0 {
		if r.owed--; r.owed == 0 {
			b.oldest = entry.Never
		}
	}
	if to.due <= r.offered {
		b = r.reopen(b)
	}
	b.next = min(b.next, to.due)
	r.waiting = r.waiting || to.waiting != entry.Never
	h.set(i, b)
}

// reopen forgets all that has been offered, and makes the ranges with waiting timers due by some time.
func (h *hints) reopen(retry int64) {
	for i := range h.ranges {
		r, b := &h.ranges[i], h.leaf(i)
		if *b = r.reopen(*b); r.waiting {
			b.next = min(b.next, retry)
		}
	}
	h.rebuild()
}

// reopen forgets what a range has offered, and returns its new bounds.
func (r *hintRange) reopen(b bounds) bounds {
	r.offered, r.owed = 0, 0
	return bounds{b.earliest(), entry.Never}
}

// refine cuts the ranges finer, if they are too few for so many records.
func (h *hints) refine(records uint64) {
	wanted := bits.Len64(records / rangeRecords)
	if wanted <= h.bits {
		return
	}
	finer := newHints(wanted)
	for i := range finer.ranges {
		whole := i >> (wanted - h.bits)
		b := *h.leaf(whole)
		b.next = b.earliest() // so that a scan counts this part's share of what is owed
		finer.ranges[i], *finer.leaf(i) = h.ranges[whole], b
	}
	finer.rebuild()
	*h = finer
}
