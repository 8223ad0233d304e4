package table

import (
	"bytes"
	"slices"
	"sort"

	"example.com/rulebook/internal/machine/pages"
)

// follow brings a rewrite's items up to date with its partition.
func (r *rewrite) follow(p *partition) {
	if !r.listed || r.slots != p.Slots {
		r.slots, r.count = p.Slots, p.Len()
		r.list()
	}
}

// list makes the items match the slots, and keeps those that have not changed.
func (r *rewrite) list() {
	r.forgetChanged()
	if len(r.items) < r.count {
		r.addMissing()
	}
	r.orderTwins()
	r.listed = true
}

func (r *rewrite) hashOf(s pages.Slot) uint32 {
	return wholeHash(r.pool, r.seed, r.span, s, &r.scratch)
}

// forgetChanged drops the items whose slots have changed. One that keeps its hash keeps its place, to be judged afresh.
func (r *rewrite) forgetChanged() {
	gone := false
	for i := range r.items {
		it := &r.items[i]
		switch s := r.slots[it.pos]; {
		case s == it.slot:
		case s != 0 && r.hashOf(s) == it.hash:
			*it = item{slot: s, hash: it.hash, pos: it.pos}
		default:
			it.slot, gone = 0, true
		}
	}
	if gone {
		r.items = slices.DeleteFunc(r.items, func(it item) bool { return it.slot == 0 })
	}
}

// A place is a slot's whole hash, and its position.
type place struct {
	hash uint32
	pos  uint16
}

// addMissing gives each slot that has none an item, in order of their hashes.
func (r *rewrite) addMissing() {
	slots := r.slots
	for i := range r.items {
		slots[r.items[i].pos] = 0
	}
	missing := make([]place, 0, len(slots))
	for pos, s := range &slots {
		if s != 0 {
			missing = append(missing, place{r.hashOf(s), uint16(pos)})
		}
	}
	sortPlaces(missing, r.span)

	// Merging from the end needs no more room.
	rest := len(r.items)
	items := slices.Grow(r.items, len(missing))[:rest+len(missing)]
	for i, m := range slices.Backward(missing) {
		for ; rest > 0 && items[rest-1].hash > m.hash; rest-- {
			items[rest+i] = items[rest-1]
		}
		items[rest+i] = item{slot: slots[m.pos], hash: m.hash, pos: m.pos}
	}
	r.items = items
}

// sortPlaces sorts by hash. Hashes are spread evenly over their span, so counting them into buckets leaves little to do.
func sortPlaces(places []place, span pages.Span) {
	const bucketBits = 10
	bucket := func(p place) uint32 { return p.hash << span.Depth >> (32 - bucketBits) }
	var ends [1 << bucketBits]uint16
	for _, p := range places {
		ends[bucket(p)]++
	}
	var total uint16
	for i, n := range &ends {
		total += n
		ends[i] = total
	}
	var unsorted [len(pages.Slots{})]place
	for _, p := range unsorted[:copy(unsorted[:], places)] {
		ends[bucket(p)]--
		places[ends[bucket(p)]] = p
	}
	for i := 1; i < len(places); i++ {
		for j := i; j > 0 && places[j].hash < places[j-1].hash; j-- {
			places[j-1], places[j] = places[j], places[j-1]
		}
	}
}

// orderTwins orders the keys with equal hashes, which are few, and already side by side.
func (r *rewrite) orderTwins() {
	items := r.items
	for i := 1; i < len(items); i++ {
		for j := i; j > 0 && items[j-1].hash == items[j].hash && r.keyBefore(items[j].slot, items[j-1].slot); j-- {
			items[j-1], items[j] = items[j], items[j-1]
		}
	}
}

func (r *rewrite) keyBefore(a, b pages.Slot) bool {
	return bytes.Compare(read(r.pool, a, &r.scratch).key(), read(r.pool, b, &r.cell).key()) < 0
}

// after returns the items that come after a key, given its hash.
func (r *rewrite) after(hash uint32, key []byte) []item {
	return r.items[sort.Search(len(r.items), func(i int) bool {
		it := &r.items[i]
		return it.hash > hash || it.hash == hash && bytes.Compare(read(r.pool, it.slot, &r.scratch).key(), key) > 0
	}):]
}
