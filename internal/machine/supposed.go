package machine

import (
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
)

// This file has what only a replay under other rules asks. None of it changes a result.

// WatchBlocks is KeepImages for one who has no time for Emit, and copies out each block's commands on all workers.
func (m *Machine) WatchBlocks(watch func(Applied)) {
	m.KeepImages()
	m.onlooker.watch = watch
}

func (m *Machine) showBlock() {
	if watch := m.onlooker.watch; watch != nil && len(m.block.chains) > 0 {
		watch(Applied{m})
	}
}

// Applied is the commands that have just been applied, up to the machine's index. They all ran under one catalog.
// It is valid, with all that it gives, until the watcher returns. Any goroutine may use it.
type Applied struct{ m *Machine }

// Machine returns the machine, for all that Emit may ask of it.
func (a Applied) Machine() *Machine { return a.m }

// Len returns the number of commands.
func (a Applied) Len() int { return len(a.m.block.chains) }

// Spread calls do for each part from 0 up to parts, on the machine's workers. Only the watcher may call it.
func (a Applied) Spread(parts int, do func(part int)) { a.m.crew.Spread(a.m.block.workers, parts, do) }

// Place returns the index and the logged time of the ith command.
func (a Applied) Place(i int) (index uint64, time int64) {
	return a.m.block.after + 1 + uint64(i), a.m.block.commands[i].time
}

// Ran is what one command did.
type Ran struct {
	Kind    command.Kind
	Outcome Outcome
	Log     entry.Log
	Images  []Image
	Catalog *lifecycle.Catalog
	Written
	Wrote bool // it is a write that ran, and so Written is set
}

// Read sets r to the ith command, and reuses the memory of its images.
func (a Applied) Read(i int, r *Ran) {
	d := a.m.block.drafts[i].Load()
	r.Kind, r.Outcome, r.Log = d.Kind, d.receipt.Outcome, d.logged()
	r.Images, r.Catalog = a.m.imagesOf(d, r.Images[:0])
	r.Written, r.Wrote = d.written()
}

// BeginCommand starts a run of SettleInCommand.
func (s *Settler) BeginCommand() { s.worker.begin(s.worker.catalog) }

// SettleInCommand is Settle as one command does it to each of its keys in turn, with one allowance for them all.
// A sweep step goes up to the zero instant. The record has no key if nothing is left, and the log has only this entry's steps.
func (s *Settler) SettleInCommand(stored table.Record, until lifecycle.Instant) (table.Record, entry.Log, error) {
	w := &s.worker
	logged := len(w.log)
	done, err := w.settle(&s.entry, &stored, until)
	if err != nil || !done.changed {
		return stored, nil, err
	}
	stored.Layout, stored.Value = s.entry.Encode(done.stamp, &s.encoded)
	return orNone(stored, !s.entry.Empty()), w.log[logged:], nil
}

// A Reader is Current for one of many goroutines. They may read at once, while the machine is idle or waits for Emit or a watcher.
type Reader struct {
	table    *table.Table
	recorder *table.Recorder
}

// NewReader returns a reader of the entries as the latest command has left them.
func (m *Machine) NewReader() *Reader { return &Reader{m.table, m.table.NewRecorder()} }

// Get returns an entry, or a record without a key. It is valid until the reader's next use, and while the machine stands still.
func (r *Reader) Get(key []byte) table.Record {
	r.recorder.Reset()
	r.recorder.Begin(r.table.Pending())
	stored, found, _ := r.recorder.Get(key)
	return orNone(stored, found)
}
