package table

import (
	"encoding/binary"
	"sync/atomic"

	"example.com/rulebook/internal/machine/pages"
)

// Calls reach every partition within seconds of a view's beginning. To copy each one's index then would take a twentieth
// of the table in fresh memory, all at once. So the commonest change, which gives a key a new cell, is made in the index
// that views read, and leaves a patch in the chain that says what was there. Any other change still copies the index.
//
// Nothing is locked, since each side keeps an order:
//
//  1. A writer appends the patch, makes it the partition's latest, and only then changes the slot and the sum.
//  2. A view copies the slots and the sum, and only then asks for the latest patch. So it finds a patch for every change that it
//     has copied. It undoes those from after its own beginning, the latest first, which also does no harm if it copied none of them.
//
// The latest patch is the label of the chain, so a new chain has none. A page that views read never gets a new chain.
type patch struct {
	earlier pages.Addr // or 0
	slot    pages.Slot
	sum     Sum
	epoch   uint32
	pos     uint32
}

const patchBytes = 3 * unit

func (c patch) append(dst []byte) []byte {
	le := binary.LittleEndian
	dst = c.sum.Append(le.AppendUint64(le.AppendUint64(dst, uint64(c.earlier)), uint64(c.slot)))
	return pad(le.AppendUint32(le.AppendUint32(dst, c.epoch), c.pos))
}

func parsePatch(b []byte) patch {
	le := binary.LittleEndian
	return patch{pages.Addr(le.Uint64(b)), pages.Slot(le.Uint64(b[8:])), ParseSum(b[16:]), le.Uint32(b[32:]), le.Uint32(b[36:])}
}

// patch gives a record a new cell in a partition that views read, and sets the partition's sum and live bytes.
func (t *Table) patch(w *workspace, p *partition, pos int, b body, sum Sum, live uint32) {
	used := p.used
	slot := movedTo(p.Slots[pos], w.add(t.pool, p, b))
	w.cell = patch{pages.Addr(p.chain.Label), p.Slots[pos], p.sum, t.epoch, uint32(pos)}.append(w.cell[:0])
	at := w.extend(t.pool, p, w.cell)
	t.double(uint64(p.used-used), p.chainEpoch, p)
	atomic.StoreInt64(&p.chain.Label, int64(at))
	atomic.StoreUint64((*uint64)(&p.Slots[pos]), uint64(slot))
	atomic.StoreUint64(&p.sum.Hi, sum.Hi)
	atomic.StoreUint64(&p.sum.Lo, sum.Lo)
	atomic.StoreUint32(&p.live, live)
}

// page returns the partition for a hash, of which only the span is sure to stay as it is.
func (v *View) page(hash uint32) *partition {
	return pages.As[partition](v.pool, v.directory.Find(hash))
}

// copyOf fills in the span, the slots and the sum that a page had when the view began.
func (v *View) copyOf(page, into *partition) *partition {
	into.Reset(page.Span())
	for pos := range page.Slots {
		into.Slots[pos] = pages.Slot(atomic.LoadUint64((*uint64)(&page.Slots[pos])))
	}
	into.sum = v.unpatch(page, &into.Slots)
	return into
}

// unpatch returns the sum that a page had when the view began, and takes a copy of its slots back to then, unless that is nil.
// If damage leads it astray, it stops, and the sums then disagree.
func (v *View) unpatch(page *partition, slots *pages.Slots) Sum {
	const mostPatches = 1 << 24 // more than a chain holds, so only a circle comes to it
	sum := Sum{atomic.LoadUint64(&page.sum.Hi), atomic.LoadUint64(&page.sum.Lo)}
	at := pages.Addr(atomic.LoadInt64(&page.chain.Label))
	v.doubled[page.stripe()].Load() // shows the same order to the race detector, which sees no atomic outside the heap
	var room [patchBytes]byte
	for n := 0; n < mostPatches && v.pool.Has(at, patchBytes); n++ {
		c := parsePatch(v.pool.Copy(room[:0], at, patchBytes))
		if c.epoch <= v.epoch || c.pos >= uint32(len(slots)) {
			break
		}
		if at, sum = c.earlier, c.sum; slots != nil {
			slots[c.pos] = c.slot
		}
	}
	return sum
}
