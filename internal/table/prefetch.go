package table

import "example.com/rulebook/internal/pages"

// Prefetch draws the records under keys into the processor's cache, and changes nothing else.
// A Get waits for memory several times in a row. Here the waits of many keys overlap.
func (t *Table) Prefetch(keys [][]byte) {
	const line, lines = 64, 7 // a typical record's worth
	var fetched uint64
	t.hashes = t.hashes[:0]
	for _, key := range keys {
		t.hashes = append(t.hashes, t.hash(key))
	}
	for _, hash := range t.hashes {
		p := t.partition(hash)
		fetched += uint64(p.Len()) + uint64(p.Slots[pages.Home(hash)])
	}
	t.order = t.order[:0]
	for _, hash := range t.hashes {
		p, pos := t.partition(hash), pages.Home(hash)
		for p.Slots[pos] != 0 && p.Slots[pos].Hash() != hash {
			pos = pages.Next(pos)
		}
		if p.Slots[pos] != 0 {
			t.order = append(t.order, p.Slots[pos])
		}
	}
	for _, s := range t.order {
		cell := t.pool.Peek(cellOf(s))
		for at := 0; at < min(len(cell), line*lines); at += line {
			fetched += uint64(cell[at])
		}
	}
	t.fetched = fetched
}
