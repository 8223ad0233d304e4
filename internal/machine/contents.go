package machine

import (
	"bytes"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
)

// This file tells the background which entries are due. None of it is replicated state, or changes a result.
// Its methods may be called only between batches, and not from a Batch's Done.

// Contents costs nothing while the rules have never had a table or a timer.
func (m *Machine) Contents() lifecycle.Contents {
	r := m.catalog.Registry
	c := lifecycle.Contents{Records: m.table.Len(), Bytes: m.table.Bytes(), Earliest: entry.Never, Next: entry.Never}
	c.WakeYield, c.SweepYield = max(float64(m.yields.wake), 1), float64(m.sweepYield())
	if r.Plain() {
		return c
	}
	m.followRetries()
	c.Census = m.table.Census()
	c.Earliest, c.Next = m.table.Due()
	c.Oldest = m.catalog.OldestWithTimers(&c)
	return c
}

// followRetries tells the table which waiting timers have a version to run them.
func (m *Machine) followRetries() {
	r := m.catalog.Registry
	if m.hinted == r {
		return
	}
	m.hinted = r
	m.table.SetRetries(r.Retries())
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
	if m.catalog.Plain() {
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

// StuckTimers returns a few of the timers that DescribeTimers counts as failed or waiting, from a place in the table that is 0 at first.
// It also returns where to go on, which is 0 at the end. Like Scan, it is short, and runs between batches.
func (m *Machine) StuckTimers(from uint32) (stuck []status.StuckTimer, next uint32) {
	r := m.catalog.Registry
	next = m.table.VisitWaiting(from, scanEffort, func(key []byte, t entry.Timer) {
		if int(t.ID) < len(r.Timers) && (t.Failed || !r.WillRetry(t.ID, t.After)) {
			stuck = append(stuck, status.StuckTimer{Key: string(key), Timer: r.Timers[t.ID].Name, Due: time.Unix(0, t.Due).UTC(), Version: t.After, Failed: t.Failed})
		}
	})
	return stuck, next
}

// MayWake reports whether the leader should order a wake for a stored entry, if one of its timers is due.
// It should not if the entry awaits a pass that is paused, or is known to be stuck until a repair.
func (m *Machine) MayWake(stored table.Record) bool {
	if m.catalog.HoldsEntry(stored) {
		return false
	}
	g := m.catalog.Migration
	return !m.catalog.AwaitsPass(stored.Layout) || !g.Paused && !m.table.Passed(stored.Key, []byte(g.Cursor))
}
