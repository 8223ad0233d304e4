package rerate

import (
	"cmp"
	"errors"
	"maps"
	"math/big"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/lifecycle"
)

// ErrNoCommands says that no attested command within the bounds ran under the versions.
var ErrNoCommands = errors.New("no command ran under those rules in that span")

// A Report says how the courses differ.
type Report struct {
	First, Last uint64 // the indexes at which they parted, and are compared
	counts
	Catalog *lifecycle.Catalog // the real one, at the end
	// Ongoing says that the active version is one of those that were replaced.
	Ongoing bool

	Totals      []string     // of the active version
	Differences []Difference // by key
	FlowTotals  []string     // of the first version that was replaced
	Flows       []*Flow      // by cause and argument

	time     int64
	versions []uint32
	ledger   string
}

type counts struct {
	Calls               uint64 // that were run again
	NewlyOK, NewlyNotOK uint64 // of those
	Refunds             uint64 // that have been paid for these versions, and were left out
	flows               map[group]*Flow
}

// A Difference is a key whose entry would differ in some byte, or that is in doubt.
type Difference struct {
	Key    string
	Totals []big.Int // what it would have of each of the report's, less what it has
	Doubt  string    // why a person must look
	past   history
}

func (c *counts) add(more *counts) {
	c.Calls, c.NewlyOK, c.NewlyNotOK, c.Refunds = c.Calls+more.Calls, c.NewlyOK+more.NewlyOK, c.NewlyNotOK+more.NewlyNotOK, c.Refunds+more.Refunds
	for _, f := range more.flows {
		sum := c.flow(f.Cause, []byte(f.By), len(f.Was))
		sum.Runs += f.Runs
		for i := range f.Was {
			sum.Was[i].Add(&sum.Was[i], &f.Was[i])
			sum.Would[i].Add(&sum.Would[i], &f.Would[i])
		}
	}
}

// Finish compares the courses at Until, or at the last command that is attested, if that comes first.
// The machine must have applied nothing that the world has not heard. Nothing can be heard afterwards.
func (w *World) Finish(m *machine.Machine, attested uint64) (*Report, error) {
	reached := w.Done(attested)
	for w.real = m; len(w.held) > 0 && !w.held[0].beyond && w.err == nil; {
		w.err = w.runFirst(attested)
	}
	if w.err != nil || w.course == nil {
		return nil, cmp.Or(w.err, ErrNoCommands)
	}
	r := &w.report
	if reached && m.Time() > w.Until.Time {
		until := w.Until.Time
		if s := w.course.heard.Schedule; s.Pending() { // Later timers are for the next version to run.
			until = min(until, s.At-1)
		}
		r.time = max(r.time, until)
	}
	r.Catalog, r.Ongoing, r.versions = w.course.heard, w.course.replaced, w.course.versions
	r.Totals = r.Catalog.Active().Description.Totals
	r.Flows = slices.SortedFunc(maps.Values(r.flows), func(a, b *Flow) int {
		return cmp.Or(strings.Compare(a.Cause, b.Cause), strings.Compare(a.By, b.By))
	})
	w.later = later{}
	for _, k := range w.workers {
		k.closeCounters()
	}
	var mu sync.Mutex
	err := w.eachShard(func(k *worker, s *shard) error {
		found, err := k.compareAll(s)
		mu.Lock()
		defer mu.Unlock()
		r.Differences = append(r.Differences, found...)
		return err
	})
	sortByKey(r.Differences, 2*w.Workers)
	return r, err
}

// sortByKey sorts on about so many goroutines. The list comes in the order of the keys' hashes, so any part of it is a fair sample.
func sortByKey(list []Difference, goroutines int) {
	const sample = 31
	byKey := func(a, b Difference) int { return strings.Compare(a.Key, b.Key) }
	if goroutines < 2 || len(list) < 2*sample {
		slices.SortFunc(list, byKey)
		return
	}
	pivot, lower := slices.SortedFunc(slices.Values(list[len(list)/2:][:sample]), byKey)[sample/2].Key, 0
	for i := range list {
		if list[i].Key < pivot {
			list[i], list[lower] = list[lower], list[i]
			lower++
		}
	}
	var both sync.WaitGroup
	both.Go(func() { sortByKey(list[:lower], goroutines/2) })
	sortByKey(list[lower:], goroutines/2)
	both.Wait()
}

// compareAll empties a shard.
func (k *worker) compareAll(s *shard) (found []Difference, err error) {
	for key, st := range s.kept {
		d, differs, err := k.compare(key, st)
		if err != nil {
			return nil, err
		} else if differs {
			found = append(found, d)
		}
	}
	s.kept = nil
	return found, nil
}

// compare takes a key's entries as a call would find them now, after the steps that are due.
func (k *worker) compare(key string, st state) (d Difference, differs bool, err error) {
	r, name := &k.report, []byte(key)
	k.reset()
	actual, now := k.holdRecord(name, k.realAt(name, r.Last)), r.Catalog.Now(r.time)
	would, err := k.settle(other, st.record(name, actual), now, &st)
	if stored := actual; err == nil {
		if actual, err = k.settle(real, stored, now, &st); err == nil && !same(stored, actual) {
			err = k.enter(k.course.watched(), &st, st.record(name, stored), stored, r.Totals)
		}
		if !same(stored, actual) && !k.course.replaced && k.course.awaitsReplacedSteps(stored) {
			st.suspect("it has timers, a job or a conversion of those rules still to run, which a repair could change")
		}
	}
	if st.compareSteps(r.Last); err != nil || same(would, actual) && (!st.inDoubt() || st.spread) {
		return d, false, err
	}
	d.Key = key
	d.Totals, err = k.gap(would, actual, r.Totals)
	if u, failed := errors.AsType[*uncounted](err); failed {
		st.suspect("%v", u)
		d.Totals, err = make([]big.Int, len(r.Totals)), nil
	}
	if !utf8.ValidString(key) {
		st.suspect("its key is not text, so no file of calls can name it")
	}
	r.endWatch(&st, d.Totals)
	if slices.ContainsFunc(d.Totals, func(n big.Int) bool { return n.Sign() > 0 }) {
		r.checkCover(&st)
	}
	if d.past = st.pastOrNone(); st.inDoubt() {
		d.Doubt = st.doubt
	}
	return d, true, err
}
