package table

import "example.com/rulebook/internal/pages"

// prefetchRun is the number of records that Scan fetches from memory side by side.
const prefetchRun = 32

// Prefetch draws the records under some keys into the processor's cache, which is
// much quicker than waiting for each in turn. It changes nothing.
func (t *Table) Prefetch(keys [][]byte) {
	t.hashes = t.hashes[:0]
	for _, key := range keys {
		t.hashes = append(t.hashes, t.hash(key))
	}
	var seen byte
	for _, hash := range t.hashes {
		seen += t.partition(hash).Prefetch(hash)
	}
	t.order = t.order[:0]
	for _, hash := range t.hashes {
		p, pos := t.partition(hash), pages.Home(hash)
		for p.Slots[pos] != 0 && p.Slots[pos].Hash() != hash {
			pos = pages.Next(pos)
		}
		t.order = append(t.order, p.Slots[pos])
	}
	t.fetched += seen
	t.prefetch(t.order)
}

// prefetch draws the records of some slots into the cache. It takes each to be of
// average size, since reading its size would mean waiting for it.
func (t *Table) prefetch(slots []pages.Slot) {
	size := cellSize(bodyHeader + int(t.bytes/max(t.records, 1)))
	var seen byte
	for _, s := range slots {
		if s != 0 {
			seen += t.pool.Prefetch(cellOf(s), size)
		}
	}
	t.fetched += seen
}
