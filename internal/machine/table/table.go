// Package table holds the records: a map from keys to values that keeps a sum
// of its contents, can undo its changes, and can be written out while it changes.
//
// Records are spread over partitions by the top bits of a seeded hash of their
// keys. A partition is one page of index and a chain of cells, and splits when it
// holds 400 records or a megabyte, so no operation moves much more than that.
// Records are ordered by hash and then by key, and their sum ignores order, so
// nothing that a caller sees depends on how the table happens to be partitioned.
//
// One goroutine uses a Table. While it leaves the table alone, others may prepare
// changes in Drafts. A View may be written out at any time: while it needs a
// partition, the table copies that index before changing it, and only appends to
// that chain. A Sweep shares chains in the same way.
package table

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"example.com/rulebook/internal/machine/pages"
)

// Table is a set of records.
type Table struct {
	seed      uint64
	pool      *pages.Pool
	directory pages.Directory

	tally

	epoch uint32  // rises with each view
	views []*View // open ones, oldest first

	sweep  *Sweep // nil while there is none
	labels int64  // of its chains, so far

	body    body   // the record being put
	scratch []byte // a record that lies across pages, or a cell being made
}

// New returns an empty table of 2^partitionBits partitions. It adds more as it grows.
func New(seed uint64, partitionBits int) *Table {
	t := &Table{seed: seed, pool: pages.NewPool()}
	depth := uint8(min(max(partitionBits, 0), pages.MaxDepth))
	for i := range uint64(1) << depth {
		t.newPartition(pages.Span{First: uint32(i << (32 - depth)), Depth: depth})
	}
	return t
}

// Close frees the table's memory, once its views are closed too. Call it once.
func (t *Table) Close() { t.pool.Release() }

// Sum returns the sum of the hashes of all records, layouts included.
func (t *Table) Sum() Sum { return t.sum }

// Len returns the number of records.
func (t *Table) Len() uint64 { return t.records }

// Bytes returns the length of all keys and values.
func (t *Table) Bytes() uint64 { return t.bytes }

// Memory returns the bytes that the table has taken from the system.
func (t *Table) Memory() uint64 { return t.pool.Bytes() }

// Count returns the number of records in a layout.
func (t *Table) Count(layout uint32) uint64 { return t.inLayout(layout) }

func (t *Table) hash(key []byte) uint32 { return uint32(xxh3.HashSeed(key, t.seed) >> 32) }

// Get returns the record under key. It is valid until the next call on the table.
func (t *Table) Get(key []byte) (Record, bool) {
	hash := t.hash(key)
	if _, b := t.find(t.partition(hash), hash, key, &t.scratch); b != nil {
		return b.record(), true
	}
	return Record{}, false
}

// find returns the position and body of key's record, or a nil body. The body is in place or in *scratch.
func (t *Table) find(p *partition, hash uint32, key []byte, scratch *[]byte) (int, body) {
	for pos := pages.Home(hash); p.Slots[pos] != 0; pos = pages.Next(pos) {
		if p.Slots[pos].Hash() != hash {
			continue
		}
		if b := read(t.pool, p.Slots[pos], scratch); bytes.Equal(b.key(), key) {
			return pos, b
		}
	}
	return 0, nil
}

// Put stores a copy of r.
func (t *Table) Put(r Record) {
	r.check()
	t.reclaim()
	t.body = appendBody(t.body[:0], r)
	b := t.body
	hash := t.hash(b.key())
	p := t.writable(hash)
	if pos, old := t.find(p, hash, b.key(), &t.scratch); old != nil {
		t.countOut(p, old)
		t.overwrite(p, pos, b)
	} else {
		for ; p.Full(); p = t.partition(hash) {
			t.split(p)
		}
		t.scratch = appendCell(t.scratch[:0], b)
		p.Insert(slotOf(hash, p.append(t.pool, t.scratch)))
	}
	t.countIn(p, b)
	t.tidy(p)
}

// overwrite puts b in the cell at pos if it fits and nobody else reads it, or else in a new cell.
func (t *Table) overwrite(p *partition, pos int, b body) {
	s := p.Slots[pos]
	if room, _ := peek(t.pool, s); cellSize(len(b)) <= room && !t.shared(p) {
		t.pool.Write(cellOf(s)+cellHeader, b)
		return
	}
	t.scratch = appendCell(t.scratch[:0], b)
	p.Slots[pos] = slotOf(s.Hash(), p.append(t.pool, t.scratch))
}

// Delete removes the record under key, if there is one.
func (t *Table) Delete(key []byte) {
	t.reclaim()
	hash := t.hash(key)
	p := t.writable(hash)
	if pos, old := t.find(p, hash, key, &t.scratch); old != nil {
		t.countOut(p, old)
		p.Remove(p.Slots[pos])
		t.tidy(p)
	}
}

func (t *Table) countIn(p *partition, b body) {
	sum := Hash(b, t.seed)
	p.sum, t.sum = p.sum.Plus(sum), t.sum.Plus(sum)
	p.live += uint32(cellSize(len(b)))
	t.count(b.layout(), len(b), +1)
}

func (t *Table) countOut(p *partition, b body) {
	sum := Hash(b, t.seed)
	p.sum, t.sum = p.sum.Minus(sum), t.sum.Minus(sum)
	p.live -= uint32(cellSize(len(b)))
	t.count(b.layout(), len(b), -1)
}

// start returns the lowest hash that may come after a key. An empty key is no bound.
func (t *Table) start(after []byte) uint32 {
	if len(after) == 0 {
		return 0
	}
	return t.hash(after)
}

// end returns the highest hash that may come up to a key, likewise.
func (t *Table) end(last []byte) uint32 {
	if len(last) == 0 {
		return lastHash
	}
	return t.hash(last)
}
