// Package table holds the records: a map from keys to values that keeps a sum
// of its contents, can undo its changes, and can be written out while it changes.
//
// Records are spread over partitions by the top bits of a seeded hash of their
// keys. A partition is one page of index and a chain of cells, and splits when it
// holds 400 records or a megabyte, so no operation moves much more than that.
// Records are ordered by hash and then by key, and their sum ignores order, so
// nothing that a caller sees depends on how the table happens to be partitioned.
//
// One goroutine uses a Table. A View may be written out from any other: while it
// needs a partition, the table copies that index before changing it, and only
// appends to that chain.
package table

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/rulebook/internal/pages"
)

// Table is a set of records.
type Table struct {
	seed      uint64
	pool      *pages.Pool
	directory pages.Directory

	sum     Sum
	records uint64
	bytes   uint64
	layouts []layoutCount // none is zero

	epoch uint32  // rises with each view
	views []*View // open ones, oldest first

	cell    []byte // the record being put
	scratch []byte // a record that lies across pages
	order   []pages.Slot
	hashes  []uint32
	fetched byte // keeps the loads that prefetch from being compiled away
}

type layoutCount struct {
	layout uint32
	count  uint64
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
func (t *Table) Count(layout uint32) uint64 {
	for _, l := range t.layouts {
		if l.layout == layout {
			return l.count
		}
	}
	return 0
}

func (t *Table) hash(key []byte) uint32 { return uint32(xxh3.HashSeed(key, t.seed) >> 32) }

// Get returns the record under key. It is valid until the next call on the table.
func (t *Table) Get(key []byte) (Record, bool) {
	hash := t.hash(key)
	if _, b := t.find(t.partition(hash), hash, key); b != nil {
		return b.record(), true
	}
	return Record{}, false
}

// find returns the position and body of key's record, or a nil body.
func (t *Table) find(p *partition, hash uint32, key []byte) (int, body) {
	for pos := pages.Home(hash); p.Slots[pos] != 0; pos = pages.Next(pos) {
		if p.Slots[pos].Hash() != hash {
			continue
		}
		if b := read(t.pool, p.Slots[pos], &t.scratch); bytes.Equal(b.key(), key) {
			return pos, b
		}
	}
	return 0, nil
}

// Put stores a copy of r, and notes in u, unless it is nil, how to take that back.
func (t *Table) Put(r Record, u *Undo) { t.tidy(t.put(r, u)) }

// Rewrite puts records that are in the table's order. It compacts each partition
// once, as it leaves it, where a run of Puts would do so several times.
func (t *Table) Rewrite(records []Record, u *Undo) {
	for i, r := range records {
		p := t.put(r, u)
		leaving := i+1 == len(records) || t.hash(records[i+1].Key) > p.Span().Last()
		if p.oversized() {
			t.split(p)
		} else if leaving && p.garbage() > p.live/garbageShare {
			t.compact(p)
		}
	}
}

func (t *Table) put(r Record, u *Undo) *partition {
	if len(r.Key) == 0 || len(r.Key) > MaxKey || len(r.Value) > MaxValue {
		panic("table: a key or value is out of bounds")
	}
	t.cell = appendCell(t.cell[:0], r)
	b := body(t.cell[cellHeader:][:bodyHeader+len(r.Key)+len(r.Value)])
	hash := t.hash(b.key())
	p := t.writable(hash)
	pos, old := t.find(p, hash, b.key())
	if old == nil {
		u.absent(b.key())
		for ; p.Full(); p = t.partition(hash) {
			t.split(p)
		}
		p.Insert(slotOf(hash, p.append(t.pool, t.cell)))
	} else {
		u.present(old)
		t.subtract(p, old)
		if room, _ := peek(t.pool, p.Slots[pos]); len(t.cell) <= room && t.reader(p.chainEpoch, p) == nil {
			t.pool.Write(cellOf(p.Slots[pos])+cellHeader, b)
		} else {
			p.Slots[pos] = slotOf(hash, p.append(t.pool, t.cell))
		}
	}
	t.add(p, b)
	return p
}

// Delete removes the record under key, if there is one, and notes that in u as Put does.
func (t *Table) Delete(key []byte, u *Undo) {
	hash := t.hash(key)
	p := t.writable(hash)
	if pos, old := t.find(p, hash, key); old != nil {
		u.present(old)
		t.subtract(p, old)
		p.Remove(p.Slots[pos])
		t.tidy(p)
	}
}

func (t *Table) add(p *partition, b body) {
	sum := Hash(b, t.seed)
	p.sum, t.sum = p.sum.Plus(sum), t.sum.Plus(sum)
	p.live += uint32(cellSize(len(b)))
	t.records++
	t.bytes += uint64(len(b) - bodyHeader)
	t.countLayout(b.layout(), +1)
}

func (t *Table) subtract(p *partition, b body) {
	sum := Hash(b, t.seed)
	p.sum, t.sum = p.sum.Minus(sum), t.sum.Minus(sum)
	p.live -= uint32(cellSize(len(b)))
	t.records--
	t.bytes -= uint64(len(b) - bodyHeader)
	t.countLayout(b.layout(), -1)
}

func (t *Table) countLayout(layout uint32, change int) {
	for i := range t.layouts {
		if l := &t.layouts[i]; l.layout == layout {
			if l.count += uint64(change); l.count == 0 {
				t.layouts = slices.Delete(t.layouts, i, i+1)
			}
			return
		}
	}
	t.layouts = append(t.layouts, layoutCount{layout, uint64(change)})
}

// Scan visits, in the table's order, the records that come after the given key,
// or all of them if it is empty, until visit returns false. A record is valid
// during its visit, which must not use the table.
func (t *Table) Scan(after []byte, visit func(Record) bool) {
	var from uint32
	if len(after) > 0 {
		from = t.hash(after)
	}
	for p := t.partition(from); ; p = t.partition(p.Span().Last() + 1) {
		order := t.sorted(p, from)
		for i, s := range order {
			if i%prefetchRun == 0 {
				t.prefetch(order[i:min(i+prefetchRun, len(order))])
			}
			b := read(t.pool, s, &t.scratch)
			if s.Hash() == from && bytes.Compare(b.key(), after) <= 0 {
				continue
			}
			if !visit(b.record()) {
				return
			}
		}
		if p.Span().Last() == lastHash {
			return
		}
	}
}

// sorted returns p's slots from a hash on, in the table's order.
func (t *Table) sorted(p *partition, from uint32) []pages.Slot {
	order := t.order[:0]
	for _, s := range &p.Slots {
		if s != 0 && s.Hash() >= from {
			order = append(order, s)
		}
	}
	slices.Sort(order)
	// Keys with equal hashes are few, and already side by side.
	for i := 1; i < len(order); i++ {
		for j := i; j > 0 && order[j-1].Hash() == order[j].Hash() && t.keyBefore(order[j], order[j-1]); j-- {
			order[j-1], order[j] = order[j], order[j-1]
		}
	}
	t.order = order
	return order
}

func (t *Table) keyBefore(a, b pages.Slot) bool {
	return bytes.Compare(read(t.pool, a, &t.scratch).key(), read(t.pool, b, &t.cell).key()) < 0
}
