package table

import (
	"math"

	"example.com/rulebook/internal/machine/pages"
)

// A crowd is the keys whose hashes share their top crowdBits. No split parts them, so a table holds
// at most MaxCrowd of each. The crowds of a billion records average 240, so only keys that were
// chosen to collide come near that. The count follows from the keys alone, and not from the partitions.
const MaxCrowd = pages.Fullness

// narrowCrowdBits makes four times as many crowds, for four billion records. The price is a directory of up to 64 MiB, which each view copies.
const narrowCrowdBits = pages.MaxDepth + 2

// SetNarrowCrowds chooses between those and the usual ones. No write may be pending.
// After a change back, a crowd may lie in several partitions, and be over its limit.
func (t *Table) SetNarrowCrowds(narrow bool) {
	bits := uint8(pages.MaxDepth)
	if narrow {
		bits = narrowCrowdBits
	}
	if t.crowdBits != bits {
		t.crowdBits = bits
	}
}

func (t *Table) crowdOf(hash uint32) uint32 { return hash >> (32 - t.crowdBits) }

// arrivals returns 1 for a write that adds a key, -1 for one that removes it, and otherwise 0.
func (a *Access) arrivals() int {
	switch {
	case !a.wrote || a.existed == a.exists:
		return 0
	case a.exists:
		return 1
	}
	return -1
}

// vacancies returns a number of keys that the table can surely add to a hash's crowd.
// It looks no further than it takes to find room for the wanted ones, and for a few from other calls.
func (t *Table) vacancies(hash uint32, wanted int, scratch *[]byte) uint8 {
	const others = 4
	p, enough := t.partition(hash), min(wanted+others, math.MaxUint8)
	if p.Span().Depth > t.crowdBits {
		return 0
	}
	found := MaxCrowd - p.Len()
	for pos := 0; found < enough && pos < len(p.Slots); pos++ {
		if s := p.Slots[pos]; s != 0 && t.crowdOf(wholeHash(t.pool, t.seed, p.Span(), s, scratch)) != t.crowdOf(hash) {
			found++
		}
	}
	return uint8(min(found, math.MaxUint8))
}

// Crowded returns a key that a call's writes, after the pending ones, would add to a full crowd. It returns nil if they fit.
func (t *Table) Crowded(accesses []Access) []byte {
	for i := range accesses {
		a := &accesses[i]
		if a.arrivals() <= 0 {
			continue
		}
		crowd := t.crowdOf(a.hash)
		size := t.arrivals[crowd]
		if max(size, 0)+len(accesses) <= int(a.vacancies) { // a removal leaves no vacancy in a crowd that is over its limit
			continue
		}
		for j := range accesses {
			if t.crowdOf(accesses[j].hash) == crowd {
				size += accesses[j].arrivals()
			}
		}
		if size+t.crowdSize(a.hash) > MaxCrowd {
			return a.Key()
		}
	}
	return nil
}

// crowdSize counts the committed keys of a hash's crowd.
func (t *Table) crowdSize(hash uint32) (size int) {
	var scratch []byte
	crowd := pages.Span{First: t.crowdOf(hash) << (32 - t.crowdBits), Depth: t.crowdBits}
	for next := uint64(crowd.First); next <= uint64(crowd.Last()); {
		p := t.partition(uint32(next))
		for _, s := range &p.Slots {
			if s != 0 && t.crowdOf(wholeHash(t.pool, t.seed, p.Span(), s, &scratch)) == t.crowdOf(hash) {
				size++
			}
		}
		next = uint64(p.Span().Last()) + 1
	}
	return size
}
