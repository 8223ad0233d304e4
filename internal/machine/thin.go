package machine

// Prototype of a thinner serial turn. The turn still makes every decision, and no hash changes. But:
//
//   - workers encode and hash each receipt, since a call's index is known before its turn;
//   - the commit, and not the turn, copies old records to the undo log, which is used again even if it is large;
//   - the turn asks for other cores' memory well ahead, and does not wait for it;
//   - an access carries its key, if that is short;
//   - a finer filter says whether an id is new in the block.

import (
	"unsafe"

	"example.com/rulebook/internal/machine/kept"
	"example.com/rulebook/internal/machine/pages"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/schema"
)

// SetThin changes Options.Thin, between batches.
func (m *Machine) SetThin(thin bool) {
	m.options.Thin, m.table.Thin, m.receipts.Thin = thin, thin, thin
	for _, w := range m.workers {
		w.thin = thin
	}
}

// prepareReceipt does the usual case of keep's work. Executing the call again discards it.
func (w *worker) prepareReceipt(o *order, r *result, index uint64) {
	u := w.upgrades
	if o.ID == (ID{}) || o.Sequence > 0 || o.Life > 0 || o.Grace || o.Deadline < o.time || o.Deadline-o.time > u.limits.ShortLife ||
		u.level < release.Mended || schema.MayBeRespelt(o.args) {
		return
	}
	var prepared []byte
	w.buf, prepared = kept.Prepare(w.buf[:0], &kept.Receipt{
		ID: r.lookup.ID, Fingerprint: r.fingerprint, Index: index, Version: u.active().Number, Time: o.time, Until: kept.Until(o.Deadline, kept.Short),
		Outcome: uint8(r.outcome), Reason: []byte(r.reason), Reply: r.reply,
	}, w.seed)
	r.prepared = w.recorder.Hold(prepared)
}

func (b *block) hintParse(commands [][]byte) {
	const ahead = 12
	if len(commands) > ahead {
		pages.Hint(unsafe.Pointer(unsafe.SliceData(commands[ahead])), 64)
	}
	if n := len(b.orders) + ahead; n < cap(b.orders) {
		pages.HintWrite(unsafe.Pointer(&b.orders[:n+1][n]), unsafe.Sizeof(order{}))
	}
}

// hintTurns draws in orders and results, and a stage later what the results point to.
func (b *block) hintTurns(from, to int) {
	const stage = table.PrefetchRun
	results := b.results[:len(b.orders)]
	if from == 0 {
		b.hinted = 0
	}
	for ; b.hinted < min(to+stage, len(results)) && results[b.hinted].block.Load() == b.number; b.hinted++ {
		if r := &results[b.hinted]; r.executed {
			pages.Hint(unsafe.Pointer(unsafe.SliceData(r.accesses)), uintptr(min(len(r.accesses), 2))*unsafe.Sizeof(table.Access{}))
			pages.Hint(unsafe.Pointer(unsafe.SliceData(r.reply)), uintptr(min(len(r.reply)+len(r.prepared), 256)))
		}
		pages.Hint(unsafe.Pointer(unsafe.SliceData(b.orders[b.hinted].request)), 48)
	}
	for i := from + 2*stage; i < min(to+2*stage, len(results)); i++ {
		pages.Hint(unsafe.Pointer(&results[i]), unsafe.Sizeof(result{}))
		pages.Hint(unsafe.Pointer(&b.orders[i]), unsafe.Sizeof(order{}))
	}
}
