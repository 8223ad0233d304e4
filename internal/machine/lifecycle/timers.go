package lifecycle

import (
	"bytes"

	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/table"
)

// Contents sums up what is inside the entries.
type Contents struct {
	table.Census
	Records, Bytes uint64 // in all, as in machine.Usage
	// No entry is due before Earliest. Of the entries that Machine.Scan has yet to offer, none is due before Next.
	// Both are lower bounds, which become exact once a scan has got that far.
	Earliest, Next int64
	// Oldest is the first version whose timers may still run, or 0 if none may.
	Oldest uint32
	// These estimate how many steps a wake, and the sweep, will publish for each entry, if the state has room.
	WakeYield, SweepYield float64
}

// oldestCode returns the first version whose code may run a timer.
func (c *Catalog) oldestCode(t entry.Timer) uint32 {
	place := c.placeOf(t).Version
	if c.Converting() && place < c.Migration.began {
		return place
	}
	return max(place, c.repair)
}

// lastWith returns the latest version that has a timer, or 0.
func (r *Registry) lastWith(id uint8) uint32 {
	version := len(r.bindings)
	for version > 0 && bytes.IndexByte(r.bindings[version-1].Timers, id) < 0 {
		version--
	}
	return uint32(version)
}

// WillRetry reports whether a timer that waits for a version later than after has one to run it.
func (r *Registry) WillRetry(id uint8, after uint32) bool { return r.lastWith(id) > after }

// Overdue reports whether a timer is due by a time, and has a version to run it.
func (r *Registry) Overdue(t entry.Timer, time int64) bool {
	return t.Due <= time && (t.After == 0 || r.WillRetry(t.ID, t.After))
}

// Retries says, for each timer, which version last had it, and from when.
func (r *Registry) Retries() []table.Retry {
	retries := make([]table.Retry, len(r.Timers))
	for id := range retries {
		version := r.lastWith(uint8(id))
		retries[id] = table.Retry{Version: version, At: r.Start(version)}
	}
	return retries
}

// OldestWithTimers returns what Contents.Oldest should be, given the rest of those contents.
func (c *Catalog) OldestWithTimers(contents *Contents) uint32 {
	if len(c.Timers) == 0 {
		return 0
	}
	oldest := c.oldestCode(entry.Timer{Due: contents.Earliest})
	if g := c.Migration; g != nil { // Its steps may set timers that are due soon after its start.
		oldest = min(oldest, g.Version)
	}
	for _, w := range contents.Waiting {
		if c.WillRetry(w.ID, w.After) {
			oldest = min(oldest, c.oldestCode(entry.Timer{After: w.After}))
		}
	}
	return oldest
}

// WithTimersPaused has wakes refused, or lets them run again.
func (c *Catalog) WithTimersPaused(paused bool) *Catalog {
	next, r := *c, *c.Registry
	r.TimersPaused = paused
	next.setRegistry(r)
	return next.sealed()
}
