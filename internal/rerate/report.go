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
	"example.com/rulebook/internal/machine/table"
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
	// Partial says that the first of them had run commands before First.
	Partial bool

	Totals      []string     // of the active version
	Total       int          // the position of the one that refunds pay, or -1
	Differences []Difference // by key
	FlowTotals  []string     // of the first version that was replaced
	Flows       []*Flow      // by cause and argument

	time     int64
	versions []uint32
	ledger   string
	wanted   string // the name of Total
	cut      bool   // Last was asked for by its index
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
	// Moved is how much of what it was owed in the report's Total has left it, less what has come to it from other keys. Only a key in doubt has any.
	Moved big.Int
	past  history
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
	if err := w.checkNames(); err != nil {
		return nil, err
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
	r.Total, r.wanted, r.cut = w.paidTotal(r.Totals), cmp.Or(w.Total, defaultTotal), r.Last == w.Until.Index
	r.Flows = slices.SortedFunc(maps.Values(r.flows), func(a, b *Flow) int {
		return cmp.Or(strings.Compare(a.Cause, b.Cause), strings.Compare(a.By, b.By))
	})
	w.later = later{}
	if err := w.addOutstanding(); err != nil {
		return nil, err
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

// addOutstanding has the keys compared that still have steps of the replaced versions to run, though no command has made them differ yet.
func (w *World) addOutstanding() error {
	if w.course.replaced {
		return nil
	}
	add := func(r table.Record) error {
		if w.course.awaitsReplacedSteps(r) {
			s := &w.shards[shardOf(r.Key)]
			if s.kept == nil {
				s.kept = map[string]state{}
			}
			if _, found := s.kept[string(r.Key)]; !found {
				s.kept[string(r.Key)] = state{}
			}
		}
		return nil
	}
	for _, c := range w.held { // The real course has gone on by these commands.
		for i := range c.events {
			for _, image := range c.events[i].images {
				add(image.Before)
			}
		}
	}
	snapshot := w.real.Snapshot()
	defer snapshot.Close()
	var buf []byte
	for part, err := range snapshot.Parts() {
		if err != nil {
			return err
		} else if err := cmp.Or(part.Read(&buf, add), part.Done()); err != nil {
			return err
		}
	}
	return nil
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
	r := &k.report
	k.reset()
	end, err := k.catchUp([]byte(key), &st)
	if err != nil {
		return d, false, err
	}
	if u := st.pastOrNone().unmeasured; u != nil && r.Total >= 0 && !slices.Contains(u.totals, r.Totals[r.Total]) {
		st.suspect("%s", u.reason)
	}
	if st.inDoubt() {
		d.Moved = st.pastOrNone().moved
	}
	if end.alike() && (!st.inDoubt() || st.spread && d.Moved.Sign() == 0) {
		return d, false, nil
	}
	d.Key = key
	d.Totals, err = k.gap(end.would, end.actual, r.Totals)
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
	if d.past = st.pastOrNone(); d.past.ifOwed != "" && r.Total >= 0 && d.Totals[r.Total].Sign() > 0 {
		st.suspect("%s", d.past.ifOwed)
	}
	if st.inDoubt() {
		d.Doubt = st.doubt
	} else if r.Partial && !k.AsSent && err == nil {
		d.Doubt, err = k.checkUnpaid(&d)
	}
	return d, true, err
}

// catchUp runs the steps that are due at the end, in both courses.
func (k *worker) catchUp(key []byte, st *state) (end pair, err error) {
	r, c := &k.report, k.course
	stored, now := k.holdRecord(key, k.realAt(key, r.Last)), r.Catalog.Now(r.time)
	from := pair{st.record(key, stored), stored}
	if end.would, err = k.settle(other, from.would, now, st); err != nil {
		return end, err
	} else if end.actual, err = k.settle(real, stored, now, st); err != nil {
		return end, err
	}
	ran := !same(stored, end.actual)
	if ran {
		err = k.enter(c.watched(), st, from.would, stored, r.Totals)
	}
	// After a cut, the steps belong to the rest of the version, which another replay pays for.
	outstanding := c.replaced && r.cut && !k.AsSent && ran || !c.replaced && c.awaitsReplacedSteps(stored)
	if outstanding && (!end.alike() || !c.replaced && c.awaitsReplacedSteps(end.actual)) {
		st.suspect("it has timers, a job or a conversion of those rules still to run, which a repair could change")
	}
	st.compareSteps(r.Last)
	g := gauge{worker: k, err: err}
	g.traceSteps(st, from, end, now, r.Last)
	return end, g.err
}
