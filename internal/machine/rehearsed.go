package machine

import (
	"bytes"

	"example.com/rulebook/internal/machine/table"
)

// This file has what only a rehearsal asks of a Settler.

// PrepareCalls starts the instance that Call needs, so that the first takes no longer than the others.
func (s *Settler) PrepareCalls() error {
	w := &s.worker
	return w.rules.open(w.m, w.catalog, w.catalog.Active().Number)
}

// PrepareSteps does the same for the running pass, and for the active version's timers.
func (s *Settler) PrepareSteps() (err error) {
	w, c := &s.worker, s.worker.catalog
	if g := c.Migration; g != nil {
		err = w.converter.open(w.m, c, g.Version)
	}
	if active := c.Active(); err == nil && len(active.Description.Timers) > 0 {
		err = w.timerRunner(active.Module).open(w.m, c, active.Number)
	}
	return err
}

// SettleUpToPass runs only the timers that come before the running pass, on a copy of an entry that awaits it.
// It returns a record that is the caller's to keep, and has no key if they have deleted the entry.
func (s *Settler) SettleUpToPass(stored table.Record) (_ table.Record, fuel int64, err error) {
	w, c := &s.worker, s.worker.catalog
	if !c.AwaitsPass(stored.Layout) {
		return stored, 0, nil
	}
	if err := c.Decode(&s.entry, stored); err != nil {
		return stored, 0, err
	}
	w.begin(c)
	done := settlement{stamp: c.Stamp - 1}
	if err := w.runTimers(stored.Key, &s.entry, c.PassStart(), &done); err != nil || !done.changed {
		return stored, 0, err
	}
	if s.entry.Empty() {
		return table.Record{}, w.fuel, nil
	}
	layout, value := s.entry.Encode(done.stamp, &s.encoded)
	return table.Record{Key: stored.Key, Value: bytes.Clone(value), Layout: layout}, w.fuel, nil
}

// Watch has Call tell of each write to the table "record" as the rules make it, even one that they later undo. A deletion has no value.
// The digest of a rehearsal covers those, and replicas of different releases must agree on it.
func (s *Settler) Watch(hear func(key, value []byte)) {
	s.worker.watched = &watched{&s.worker.tx, hear}
}

type watched struct {
	*transaction
	hear func(key, value []byte)
}

func (w *watched) Put(key, value []byte) error {
	if w.keyFits(key) && int64(len(value)) <= w.catalog.Limits.RecordBytes {
		w.hear(key, value)
	}
	return w.transaction.Put(key, value)
}

func (w *watched) Delete(key []byte) error {
	w.hear(key, nil)
	return w.transaction.Delete(key)
}
