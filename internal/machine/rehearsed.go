package machine

import (
	"bytes"

	"example.com/rulebook/internal/machine/table"
)

// This file has what only a rehearsal asks of a Settler.

// Unscheduled returns the catalog as it would be if no upgrade were scheduled. One that awaits votes would stop a Settler at its time.
func (c *Catalog) Unscheduled() *Catalog {
	var m Machine
	u := *c.upgrades
	u.schedule = nil
	m.publish(u)
	return m.Catalog()
}

// PrepareCalls starts the instance that Call needs, so that the first takes no longer than the others.
func (s *Settler) PrepareCalls() error {
	w := &s.worker
	return w.rules.open(w.m, w.upgrades, w.upgrades.active().Number)
}

// PrepareSteps does the same for the running pass, and for the active version's timers.
func (s *Settler) PrepareSteps() (err error) {
	w, u := &s.worker, s.worker.upgrades
	if g := u.migration; g != nil {
		err = w.converter.open(w.m, u, g.Version)
	}
	if active := u.active(); err == nil && len(active.Description.Timers) > 0 {
		err = w.timerRunner(active.Module).open(w.m, u, active.Number)
	}
	return err
}

// SettleUpToPass runs only the timers that come before the running pass, on a copy of an entry that awaits it.
// It returns a record that is the caller's to keep, and has no key if they have deleted the entry.
func (s *Settler) SettleUpToPass(stored table.Record) (_ table.Record, fuel int64, err error) {
	w, u := &s.worker, s.worker.upgrades
	if !u.awaitsPass(stored.Layout) {
		return stored, 0, nil
	}
	if err := u.registry.Decode(&s.entry, stored); err != nil {
		return stored, 0, err
	}
	w.begin(u)
	done := settlement{stamp: u.registry.Stamp - 1}
	if err := w.runTimers(stored.Key, &s.entry, u.passStart(), &done); err != nil || !done.changed {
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
	if w.keyFits(key) && int64(len(value)) <= w.upgrades.limits.RecordBytes {
		w.hear(key, value)
	}
	return w.transaction.Put(key, value)
}

func (w *watched) Delete(key []byte) error {
	w.hear(key, nil)
	return w.transaction.Delete(key)
}
