package table

import (
	"runtime"
	"slices"

	"example.com/rulebook/internal/machine/pages"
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
	prefetch(t.pool, slots[:len(hashes)])
}

// prefetch draws some slots' cells into the cache: first their sizes, and then the rest.
// It reads nothing beside them, where a sweep may be writing.
func prefetch(pool *pages.Pool, slots []pages.Slot) {
	var seen byte
	for _, s := range slots {
		if s != 0 {
			seen += pool.Prefetch(cellOf(s), unit)
		}
	}
	for _, s := range slots {
		if s != 0 {
			room, _ := peek(pool, s)
			seen += pool.Prefetch(cellOf(s), max(room, unit))
		}
	}
	runtime.KeepAlive(seen)
}
