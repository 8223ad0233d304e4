package table

import (
	"runtime"
	"slices"

	"example.com/rulebook/internal/pages"
)

// prefetchRun is the number of records that are fetched from memory side by side.
const prefetchRun = 32

// Prefetch draws the records under some keys into the processor's cache, which is
// much quicker than waiting for each in turn. Like a draft, it only reads the table.
func (t *Table) Prefetch(keys [][]byte) {
	for run := range slices.Chunk(keys, prefetchRun) {
		var hashes [prefetchRun]uint32
		for i, key := range run {
			hashes[i] = t.hash(key)
		}
		t.prefetchHashes(hashes[:len(run)])
	}
}

// prefetchHashes takes at most prefetchRun of them.
func (t *Table) prefetchHashes(hashes []uint32) {
	var slots [prefetchRun]pages.Slot
	var seen byte
	for _, hash := range hashes {
		seen += t.partition(hash).Prefetch(hash)
	}
	runtime.KeepAlive(seen)
	for i, hash := range hashes {
		p, pos := t.partition(hash), pages.Home(hash)
		for p.Slots[pos] != 0 && p.Slots[pos].Hash() != hash {
			pos = pages.Next(pos)
		}
		slots[i] = p.Slots[pos]
	}
	t.prefetch(slots[:len(hashes)], t.usualCell())
}

// usualCell is the size of an average record's cell. Reading a record's own size would mean waiting for it.
func (t *Table) usualCell() int { return cellSize(bodyHeader + int(t.bytes/max(t.records, 1))) }

// prefetch draws the first bytes of some slots' cells into the cache.
func (t *Table) prefetch(slots []pages.Slot, bytes int) {
	var seen byte
	for _, s := range slots {
		if s != 0 {
			seen += t.pool.Prefetch(cellOf(s), bytes)
		}
	}
	runtime.KeepAlive(seen)
}
