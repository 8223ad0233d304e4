package machine

import (
	"bytes"

	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/table"
)

// This file tells the background which entries are due. None of it is replicated state, or changes a result.
// Its methods may be called only between batches, and not from a Batch's Done.

// Contents sums up what is inside the entries.
type Contents struct {
	table.Census
	Records, Bytes uint64 // in all, as in Usage
	// No entry is due before Earliest, and none that Scan has yet to offer before Next. Either may be too soon, until a scan has got that far.
	Earliest, Next int64
	// Oldest is the first version whose timers may still run, or 0 if none may.
	Oldest uint32
	// These are the steps that a wake, and the sweep, are likely to publish for each entry, given room.
	WakeYield, SweepYield float64
}

// Contents costs nothing while the rules have never had a table or a timer.
func (m *Machine) Contents() Contents {
	r := m.upgrades.registry
	c := Contents{Records: m.table.Len(), Bytes: m.table.Bytes(), Earliest: entry.Never, Next: entry.Never}
	c.WakeYield, c.SweepYield = max(float64(m.yields.wake), 1), float64(m.sweepYield())
	if r.plain() {
		return c
	}
	m.followRetries()
	c.Census = m.table.Census()
	c.Earliest, c.Next = m.table.Due()
	if len(r.Timers) == 0 {
		return c
	}
	c.Oldest = m.upgrades.oldestCode(entry.Timer{Due: c.Earliest})
	if g := m.upgrades.migration; g != nil { // its steps may set timers that are due soon after its start
		c.Oldest = min(c.Oldest, g.Version)
	}
	for _, w := range c.Waiting {
		if r.retries(w.ID, w.After) {
			c.Oldest = min(c.Oldest, m.upgrades.oldestCode(entry.Timer{After: w.After}))
		}
	}
	return c
}

// oldestCode returns the first version whose code may run a timer.
func (u *upgrades) oldestCode(t entry.Timer) uint32 {
	place := u.placeOf(t).version
	if u.converting() && place < u.migration.began {
		return place
	}
	return max(place, u.registry.repair)
}

// lastWith returns the latest version that has a timer, or 0.
func (r *Registry) lastWith(id uint8) uint32 {
	version := len(r.bindings)
	for version > 0 && bytes.IndexByte(r.bindings[version-1].timers, id) < 0 {
		version--
	}
	return uint32(version)
}

// retries reports whether a timer that waits for a version later than after has one to run it.
func (r *Registry) retries(id uint8, after uint32) bool { return r.lastWith(id) > after }

// Overdue reports whether a timer is due by a time, and has a version to run it.
func (r *Registry) Overdue(t entry.Timer, time int64) bool {
	return t.Due <= time && (t.After == 0 || r.retries(t.ID, t.After))
}

// followRetries tells the table which waiting timers have a version to run them.
func (m *Machine) followRetries() {
	r := m.upgrades.registry
	if m.hinted == r {
		return
	}
	m.hinted = r
	retries := make([]table.Retry, len(r.Timers))
	for id := range retries {
		version := r.lastWith(uint8(id))
		retries[id] = table.Retry{Version: version, At: r.starts[version-1]}
	}
	m.table.SetRetries(retries)
}

// scanEffort keeps a scan to about a tenth of a millisecond.
const scanEffort = 2048

// A Scan is one short look for entries that are due.
type Scan struct {
	Now   int64
	Most  int  // it stops soon after it has found so many
	Again bool // it begins afresh, with those too that earlier scans have found
	Keys  bool // it counts only those that a wake could move on, and returns their keys
}

// Found is the result of a Scan.
type Found struct {
	Keys   [][]byte
	Enough bool // it found as many as it was asked for
	More   bool // it stopped before it had found all
}

// Scan finds each entry once for each time at which it is due, the longest overdue first.
func (m *Machine) Scan(s Scan) (found Found) {
	if m.upgrades.registry.plain() {
		return found
	}
	if m.followRetries(); s.Again {
		m.table.Reopen()
	}
	m.table.Scan(s.Now, scanEffort, func(r table.Record) bool {
		if !s.Keys {
			s.Most--
		} else if m.MayWake(r) {
			s.Most--
			found.Keys = append(found.Keys, bytes.Clone(r.Key))
		}
		return s.Most <= 0
	})
	_, next := m.table.Due()
	found.Enough, found.More = s.Most <= 0, next <= s.Now
	return found
}
