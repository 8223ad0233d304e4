package table

import (
	"slices"

	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/pages"
)

// This file keeps the hints and the census up with the records, and finds the entries that are due.
// None of it is replicated state, and a record without a header costs it one test of a bit.

// A Retry is the latest version that has some timer, and the time from which it ruled.
// Where that timer waits for such a version, the entry is due from then on.
type Retry struct {
	Version uint32
	At      int64
}

// timing is what the hints need to know of an entry.
type timing struct {
	due     int64
	waiting int64 // the earliest due time of its timers that wait for a later version
}

var untimed = timing{entry.Never, entry.Never}

func (a timing) with(b timing) timing { return timing{min(a.due, b.due), min(a.waiting, b.waiting)} }

// headed needs only the header, or nil.
func (b body) headed() bool { return b != nil && b.layout()&entry.Headed != 0 }

// open takes a body apart, until the next. It returns nil for one that has no header, or a damaged one.
func (w *workspace) open(b body) *entry.Entry {
	if !b.headed() || w.entry.Decode(b.layout(), b.record().Value) != nil {
		return nil
	}
	return &w.entry
}

func (t *Table) timingOf(e *entry.Entry) timing {
	all := untimed
	for _, timer := range e.Timers {
		if timer.After == 0 {
			all.due = min(all.due, timer.Due)
		} else {
			all = all.with(timing{t.retryAt(timer.ID, timer.After), timer.Due})
		}
	}
	return all
}

// retryAt returns when a timer is due that waits for a version later than after.
func (t *Table) retryAt(id uint8, after uint32) int64 {
	if int(id) >= len(t.retries) || t.retries[id].Version <= after {
		return entry.Never
	}
	return max(t.retries[id].At, 1)
}

// enter counts a body in (+1) or out (-1) of a workspace's census.
func (t *Table) enter(w *workspace, b body, sign int64) timing {
	e := w.open(b)
	if e == nil {
		return untimed
	}
	w.census.count(e, sign)
	return t.timingOf(e)
}

// note follows the change of one record. Either body is nil if there is no record, and may be if it has no header.
func (t *Table) note(w *writer, hash uint32, old, next body) {
	was, is := t.enter(&w.workspace, old, -1), t.enter(&w.workspace, next, +1)
	if was != is {
		t.hints.move(t.hints.rangeOf(hash), was.due, is)
	}
}

// A spanTiming sums up the entries of a partition that has been loaded.
type spanTiming struct {
	pages.Span
	timing
}

// hintAt gives the hints what a load has found.
func (t *Table) hintAt(spans []spanTiming) {
	for _, s := range spans {
		t.hints.refine(t.records)
		for i := t.hints.rangeOf(s.First); i <= t.hints.rangeOf(s.Last()); i++ {
			t.hints.move(i, entry.Never, s.timing)
		}
	}
}

// refineHints keeps the ranges small as a table with timers grows.
func (t *Table) refineHints() {
	if t.hints.all() != unbounded {
		t.hints.refine(t.records)
	}
}

// Due returns two times. No entry is due before earliest, and none that Scan has yet to offer before next.
// Either may be too soon, until a scan has got that far.
func (t *Table) Due() (earliest, next int64) {
	all := t.hints.all()
	return all.earliest(), all.next
}

// Scan offers some entries that are due by now, the longest overdue first. It offers an entry once for each
// time at which it is due, until Reopen. It stops soon after offer has had enough, or it has spent the effort of reading
// so many small records. No write may be pending, and offer must neither use the table nor keep the record.
func (t *Table) Scan(now int64, effort int, offer func(Record) (enough bool)) {
	t.refineHints()
	for enough := false; !enough && effort > 0; {
		i, next := t.hints.soonest()
		if next > now || next == entry.Never {
			break
		}
		offered := t.hints.ranges[i].offered
		r, b := hintRange{}, unbounded
		effort -= t.visitRange(i, func(stored Record, e *entry.Entry) {
			is := t.timingOf(e)
			r.waiting = r.waiting || is.waiting != entry.Never
			if is.due > max(now, offered) || is.due == entry.Never {
				b.next = min(b.next, is.due)
				return
			}
			r.owed++
			r.offered, b.oldest = max(r.offered, is.due), min(b.oldest, is.due)
			if is.due > offered {
				enough = offer(stored)
			}
		})
		t.hints.ranges[i] = r
		t.hints.set(i, b)
	}
}

// Reopen has Scan offer again the entries that it has offered, and that are still due.
func (t *Table) Reopen() {
	if t.hints.all().oldest != entry.Never {
		t.hints.reopen(entry.Never)
	}
}

// SetRetries takes a Retry for each timer's id, and keeps the slice. No write may be pending.
func (t *Table) SetRetries(retries []Retry) {
	if slices.Equal(retries, t.retries) {
		return
	}
	t.Reopen() // what is owed was counted by the old ones
	t.retries = retries
	soonest := int64(entry.Never)
	for _, w := range t.Census().Waiting {
		soonest = min(soonest, t.retryAt(w.ID, w.After))
	}
	if soonest != entry.Never {
		t.hints.reopen(soonest)
	}
}

// VisitWaiting visits the timers that wait for a later version, from a place in the table that is 0 at first. It returns
// where to go on once it has spent some effort, as in Scan, or 0 at the end. A key is valid during its visit.
func (t *Table) VisitWaiting(from uint32, effort int, visit func(key []byte, timer entry.Timer)) (next uint32) {
	for i := t.hints.rangeOf(from); i < len(t.hints.ranges); i++ {
		if !t.hints.ranges[i].waiting {
			continue
		}
		if effort <= 0 {
			next, _ = t.hints.hashes(i)
			return next
		}
		effort -= t.visitRange(i, func(stored Record, e *entry.Entry) {
			for _, timer := range e.Timers {
				if timer.After != 0 {
					visit(stored.Key, timer)
				}
			}
		})
	}
	return 0
}

// visitRange visits the entries of a range of the hints that have a header, and returns the effort that this took.
func (t *Table) visitRange(i int, visit func(Record, *entry.Entry)) (effort int) {
	const smallRecord, indexEffort = 512, 8
	first, last := t.hints.hashes(i)
	var room pages.Slots
	for next := uint64(first); next <= uint64(last); {
		p := t.partition(uint32(next))
		slots := t.slotsBetween(&room, p, uint32(next), min(last, p.Span().Last()))
		prefetchTimers(t.pool, slots)
		for _, s := range slots {
			if !headOf(t.pool, s).holdsBody(t.pool) {
				continue // the next snapshot finds the damage
			}
			b := read(t.pool, s, &t.scratch)
			effort += 1 + len(b)/smallRecord
			if e := t.open(b); e != nil {
				visit(b.record(), e)
			}
		}
		effort += indexEffort
		next = uint64(p.Span().Last()) + 1
	}
	return effort
}

// slotsBetween returns those for the hashes from first to last, which lie in the partition.
func (t *Table) slotsBetween(room *pages.Slots, p *partition, first, last uint32) []pages.Slot {
	slots := room[:0]
	if p.Span().Depth < impliedBits {
		return slices.DeleteFunc(append(slots, p.Slots[:]...), func(s pages.Slot) bool {
			return s == 0 || wholeHash(t.pool, t.seed, p.Span(), s, &t.scratch)-first > last-first
		})
	}
	for _, s := range &p.Slots {
		if s.Hash()-tagOf(first) <= tagOf(last-first) && s != 0 {
			slots = append(slots, s)
		}
	}
	return slots
}

// prefetchTimers is like prefetch, for only the start of each cell.
func prefetchTimers(pool *pages.Pool, slots []pages.Slot) {
	const start = 48
	for _, s := range slots {
		cell := cellAt(pool, s)
		pages.WillRead(cell[:min(start, len(cell))])
	}
}
