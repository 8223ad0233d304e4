package machine

import (
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
)

// This file has what only a replay under other rules asks. None of it changes a result.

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

// A Reader is Current for one of many goroutines. They may read at once, while the machine is idle or waits for Emit.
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
