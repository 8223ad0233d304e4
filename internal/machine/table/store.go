package table

import (
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/pages"
)

// A workspace is what one goroutine needs to store records.
type workspace struct {
	scratch []byte // a record that is not in one piece
	cell    []byte // being made
	stock   pages.Stock
	entry   entry.Entry // being read
	census  Census      // of what it has stored, less what that replaced
}

// store writes a body, or removes its key, given what that adds to the sum. It leaves the
// table's totals alone. It reports false, and changes no record, if the writer must put it off.
func (t *Table) store(w *writer, hash uint32, b body, exists bool, gain Sum) bool {
	p := t.partition(hash)
	pos, existed := seek(t.pool, p, hash, b.key(), &w.scratch)
	if !existed || !exists {
		p = t.writableBy(&w.workspace, hash)
	}
	for ; !existed && exists && p.Full(); p = t.partition(hash) {
		if !t.maySplit(w, p) {
			return false
		}
		t.splitBy(w, p)
	}
	sum, live := p.sum.Plus(gain), p.live
	var old, next body
	if existed {
		_, header := peek(t.pool, p.Slots[pos])
		if live -= uint32(cellSize(header.size())); header.headed() {
			old = read(t.pool, p.Slots[pos], &w.scratch)
		}
	}
	if exists {
		live += uint32(cellSize(len(b)))
		next = b
	}
	if old != nil || next.headed() {
		t.note(w, hash, old, next)
	}
	if t.reader(p.epoch, p) != nil {
		if t.patch(&w.workspace, p, pos, b, sum, live); p.oversized() || t.wasteful(p) {
			t.tidy(w, t.writableBy(&w.workspace, hash))
		}
		return true
	}
	p.sum, p.live = sum, live
	switch {
	case exists && existed:
		if t.shared(p) || !w.overwrite(t.pool, p, p.Slots[pos], b) {
			before := p.chain.Pages.Bytes()
			p.Slots[pos] = slotOf(hash, w.add(t.pool, p, b))
			t.double(p.chain.Pages.Bytes()-before, p.chainEpoch, p)
		}
	case exists:
		p.Insert(slotOf(hash, w.add(t.pool, p, b)))
	case existed:
		p.Remove(p.Slots[pos])
	}
	t.tidy(w, p)
	return true
}

// add puts b in a new cell, the smallest that holds it.
func (w *workspace) add(pool *pages.Pool, p *partition, b body) pages.Addr {
	w.cell = appendCell(w.cell[:0], b)
	return w.extend(pool, p, w.cell)
}

// extend appends whole units to a partition's chain.
func (w *workspace) extend(pool *pages.Pool, p *partition, units []byte) pages.Addr {
	p.used += uint32(len(units))
	return pool.AppendFrom(&w.stock, &p.chain, units)
}

// overwrite puts b in a cell that nobody else reads, and what does not fit in its tail.
// It reports false, and changes nothing, if the tail would be over half as long as the cell, or if the cell is damaged.
func (w *workspace) overwrite(pool *pages.Pool, p *partition, s pages.Slot, b body) bool {
	head := headOf(pool, s)
	room := head.room()
	if !head.continued() && cellSize(len(b)) <= room {
		pool.Write(cellOf(s)+cellHeader, b)
		return true
	}
	if !head.holdsBody(pool) {
		return false
	}
	content := b[bodyHeader:]
	inCell := min(len(content), room-unit)
	rest := content[inCell:]
	switch tail, tailRoom := head.tail(pool); {
	case len(rest) == 0:
	case len(rest) <= tailRoom:
		pool.Write(tail, rest)
	case padded(len(rest)) <= min(room/2, mostTail):
		w.cell = pad(append(w.cell[:0], rest...))
		head.setTail(w.extend(pool, p, w.cell), len(w.cell))
	default:
		return false
	}
	copy(head.header(), b)
	pool.Write(pool.Skip(cellOf(s), unit), content[:inCell])
	return true
}
