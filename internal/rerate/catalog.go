package rerate

import (
	"cmp"
	"slices"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
)

// The courses, and how each counts in a difference.
const real, other = 0, 1

var signs = [...]int{real: -1, other: 1}

// A course is the code that both courses run for a while.
type course struct {
	heard    *lifecycle.Catalog
	catalogs [2]*lifecycle.Catalog
	replaced bool     // the active version is
	last     uint32   // the latest that is
	versions []uint32 // all that are, and that have been active since the courses parted
	paid     []string // the active version's total that refunds would pay, if it has one
	blind    bool     // refunds may yet pay a total that it lacks
}

// sameCode reports whether calls and steps come to the same under two catalogs, quotas aside.
func sameCode(a, b *lifecycle.Catalog) bool {
	return a.Registry == b.Registry && a.Level == b.Level && a.PassCode() == b.PassCode()
}

// awaitsReplacedSteps reports whether an entry may have steps left from the replaced versions, of which none may be active.
func (c *course) awaitsReplacedSteps(r table.Record) bool {
	if r.Key == nil {
		return false
	}
	catalog := c.catalogs[real]
	due, after := entry.Next(r.Layout, r.Value)
	return due < catalog.Start(c.last+1) || after < c.last || catalog.AwaitsPass(r.Layout) && catalog.Migration.Version <= c.last
}

// hasSteps reports whether a call at some time may have to run steps on an entry first.
func (c *course) hasSteps(r table.Record, time int64) bool {
	due, after := entry.Next(r.Layout, r.Value)
	return r.Key != nil && (due <= time || after < c.heard.Active().Number || c.heard.AwaitsPass(r.Layout))
}

// adopt takes on the real course's upgrades, migrations and jobs.
func (w *World) adopt(c *lifecycle.Catalog) error {
	if w.course != nil && sameCode(w.course.heard, c) {
		return nil
	}
	w.later = later{}
	next := &course{heard: c, catalogs: [...]*lifecycle.Catalog{c.Unscheduled(), c.Unscheduled()}}
	for _, v := range c.Versions {
		origin := w.origin(c, v.Number)
		if origin == 0 {
			continue
		}
		rules, known := w.rules[origin]
		var err error
		if !known {
			if rules, err = w.Under(c, origin); err != nil {
				return err
			}
			w.rules[origin] = rules
		}
		if next.catalogs[other], err = next.catalogs[other].Substitute(v.Number, rules.Module, rules.Description); err != nil {
			return err
		}
		next.last, next.replaced = v.Number, v.Number == c.Active().Number
		if next.replaced || w.course != nil && v.Number >= w.course.versions[0] {
			next.versions = append(next.versions, v.Number)
		}
	}
	totals := c.Active().Description.Totals
	if i := w.paidTotal(totals); i >= 0 {
		next.paid = []string{totals[i]}
	}
	next.blind = !slices.Contains(totals, cmp.Or(w.Total, defaultTotal))
	if w.course == nil {
		w.report.FlowTotals = totals
	} else if err := w.eachShard(func(k *worker, s *shard) error { return k.leave(s, c) }); err != nil {
		return err
	}
	w.course = next
	for _, k := range w.workers {
		k.close()
		for i, c := range next.catalogs {
			k.settlers[i] = machine.NewSettler(c, w.Loader)
		}
	}
	return nil
}

func (k *worker) close() {
	for i, s := range k.settlers {
		if k.settlers[i] = nil; s != nil {
			s.Close()
		}
	}
	k.closeCounters()
}

func (k *worker) closeCounters() {
	for _, counter := range k.counters {
		counter.Close()
	}
	k.counters = map[counting]*machine.Counter{}
}

// leave does what the background would have done for the entries that the real course has had no reason to visit.
// A pass cannot end without them, and their steps would have run before a new version could repair those.
func (k *worker) leave(s *shard, next *lifecycle.Catalog) (err error) {
	c, index, time := k.course.catalogs[other], k.report.Last, k.report.time
	passEnds := next.Migration == nil || next.Stamp != c.Stamp
	k.reset()
	for key, st := range s.kept {
		if !st.exists {
			continue
		}
		var until lifecycle.Instant
		due, _ := entry.Next(st.layout, st.value)
		awaits := c.AwaitsPass(st.layout)
		if fits(next, st.layout) && due > time && !awaits {
			continue
		}
		name := []byte(key)
		actual := k.holdRecord(name, k.realAt(name, index))
		if realDue, _ := entry.Next(actual.Layout, actual.Value); realDue > time && !c.TimersPaused {
			until = c.Now(time)
		}
		would := st.record(name, actual)
		if sweepIsToCome := actual.Key != nil && c.AwaitsPass(actual.Layout) && !passEnds; !awaits || !sweepIsToCome {
			if would, err = k.settle(other, would, until, &st); err != nil {
				return err
			}
		}
		if would.Key != nil && !fits(next, would.Layout) {
			st.suspect("by index %d its entry could not be taken through a migration or a job, so the real one took its place", index)
			would = actual
		}
		st.set(would, actual)
		s.put(name, st)
	}
	s.commit()
	return nil
}

// fits reports whether an entry with a layout number has been through every pass of a catalog, but for the running one.
func fits(c *lifecycle.Catalog, layout uint32) bool {
	behind := entry.Stamp(c.Stamp - layout)
	return behind == 0 || behind == 1 && c.Migration != nil
}
