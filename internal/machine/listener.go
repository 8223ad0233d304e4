package machine

import (
	"cmp"
	"slices"
	"sync/atomic"

	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/pages"
	"example.com/rulebook/internal/machine/table"
)

// A Listener hears a batch's receipts in runs, while their block is committed. That may be after the batch is Done,
// but is before the machine returns. It must ask the machine nothing.
type Listener interface {
	// Prepare does the listener's work on a run. Workers call it for several runs at once, in any order.
	Prepare(*Run)
	// Hear follows for each run in order, on the machine's goroutine, and should be quick.
	Hear(*Run)
}

// longestRun, in commands, is some tens of microseconds of work.
const longestRun = 64

// A Run is consecutive commands of one batch, which have been applied. All that it gives is valid until it has been heard.
type Run struct {
	First int // the position in the batch of its first command
	// Prepared is empty at first, and carries whatever Prepare appends to it to Hear.
	Prepared []byte

	listener Listener
	position int // of its first command in the block
	drafts   []atomic.Pointer[draft]
	_        [40]byte // keeps two runs out of one cache line
}

// Len returns the number of commands.
func (r *Run) Len() int { return len(r.drafts) }

func (r *Run) draft(i int) *draft { return r.drafts[i].Load() }

// Receipt returns the receipt of the ith command.
func (r *Run) Receipt(i int) *Receipt { return &r.draft(i).receipt }

// Answer returns what the sender of the ith command is told: the first answer if that is Recalled, and otherwise the receipt.
func (r *Run) Answer(i int) *Receipt { return cmp.Or(r.draft(i).recalled, r.Receipt(i)) }

// Written is like the machine's, for the ith command.
func (r *Run) Written(i int) (Written, bool) { return r.draft(i).written() }

// Log is like the machine's, for the ith command.
func (r *Run) Log(i int) entry.Log { return r.draft(i).logged() }

// Written is what a receipt does not say of a write that ran.
type Written struct {
	Method   int // its position in the description of the receipt's version
	By, Args []byte
	Accesses []table.Access // in the order in which the call first touched each key
}

// Written returns the command whose receipt Emit is hearing, if that is a call of a method that may write, and
// has just run. It reports false for a read, a resend or a refusal. The result is valid until Emit returns.
func (m *Machine) Written() (Written, bool) { return m.latest().written() }

// Log returns the steps and events that the command whose receipt Emit is hearing has stored. A read, a refused call,
// a wake and a sweep step may have some too, and a resend has none. The result is valid until Emit returns.
func (m *Machine) Log() entry.Log { return m.latest().logged() }

// Recalled returns the first answer, if Emit is hearing the refusal of a copy of a sequence's call and
// the machine remembers that answer. Otherwise it returns nil. The result is valid until Emit returns.
func (m *Machine) Recalled() *Receipt { return m.latest().recalled }

// Idle returns the positions of the commands that ran no method, in the batch just applied. A batch's Done may call it.
func (m *Machine) Idle() []int { return m.idle }

func (m *Machine) latest() *draft { return m.block.drafts[m.index-m.block.after-1].Load() }

// ran reports whether a method of the rules ran to its end.
func (d *draft) ran() bool { return d.called && d.outcome != Refused && !d.wake }

func (d *draft) logged() entry.Log {
	if !d.logs {
		return nil
	}
	return d.log
}

func (d *draft) written() (Written, bool) {
	if !d.ran() || d.readOnly {
		return Written{}, false
	}
	return Written{int(d.position), d.By, d.Args, d.accesses}, true
}

// cutRuns makes runs of the drafts between two positions, which begin at a position in a batch.
func (b *block) cutRuns(from, to, first int, listener Listener) {
	for drafts := range slices.Chunk(b.drafts[from:to], longestRun) {
		b.runs = slices.Grow(b.runs, 1)[:len(b.runs)+1]
		r := &b.runs[len(b.runs)-1]
		*r = Run{First: first, Prepared: r.Prepared[:0], listener: listener, position: from, drafts: drafts}
		from, first = from+len(drafts), first+len(drafts)
	}
}

// prepareRun is a part of the commit.
func (m *Machine) prepareRun(r *Run) {
	first, chains := m.block.after+1+uint64(r.position), m.block.chains[r.position:][:r.Len()]
	if m.block.shared() {
		pages.WillRead(chains)
		r.prefetch()
	}
	for i := 0; i < len(chains); {
		slots := m.trace.slots(first+uint64(i), len(chains)-i)
		pages.WillWrite(slots)
		for n := range slots {
			m.trace.note(&slots[n], first+uint64(i), chains[i], r.draft(i).writes())
			i++
		}
	}
	if r.listener != nil {
		r.listener.Prepare(r)
	}
}

// prefetch draws in what other cores have made of a run's commands.
func (r *Run) prefetch() {
	var f pages.Prefetcher
	for i := range r.drafts {
		f.Add(pages.BytesOf(r.draft(i)))
	}
	f.Fetch()
	for i := range r.drafts {
		if d := r.draft(i); d.called && len(d.accesses) > 0 {
			f.Add(pages.BytesOf(&d.accesses[0]))
			f.Add(d.link[len(d.link)-1:])
			f.Add(d.Args[:min(len(d.Args), 1)])
		}
	}
	f.Fetch()
	for i := range r.drafts {
		if d := r.draft(i); d.called && len(d.accesses) > 0 {
			f.Add(d.accesses[0].Key())
		}
	}
	f.Fetch()
}
