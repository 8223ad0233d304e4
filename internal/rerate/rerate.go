// Package rerate follows a replay of the log, and works out what would differ if some versions had had other rules.
//
// It calls the replayed state the real course, and its own the other course. The other course has the same commands at the same
// times, the same later versions, and the same migrations and jobs. It holds only the entries that differ, and reads all others from the real one.
//
// Why its results are those of a second cluster that had run those rules:
//
//  1. Calls and steps run in the machine's own code (machine.Settler), under the real catalog with only the modules swapped.
//  2. A command is run again unless it meets the same code and the same entries as it really did, and so would come to the same (command.go).
//  3. Each key meets its commands in the order of the log, though different keys are run on different cores (schedule.go).
//  4. No call can tell when a step was run (machine/settle.go). So the other course runs a key's steps whenever the real one does,
//     and any that are left before a pass ends or their code may change (catalog.go).
//
// The other course has no quotas and no probations. Nothing is run until a majority is known to have had the real results.
package rerate

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/schema"
	"example.com/rulebook/internal/size"
)

// Rules are a module and its description.
type Rules struct {
	Module      []byte
	Description *schema.Description
}

// Options say what is supposed.
type Options struct {
	// Versions had other rules, and so had the rollbacks that brought them back. They are in rising order.
	Versions []uint32
	// Under gives the rules that stand in for one of them, from a catalog that has it.
	Under  func(c *lifecycle.Catalog, version uint32) (Rules, error)
	Loader lifecycle.Loader

	// The courses part no earlier than this index and this logged time. They are compared at Until.
	FromIndex uint64
	FromTime  int64
	Until     node.Until

	// AsSent also runs the calls that were declined or failed. That suits a forecast, and never a refund, since nobody got that service.
	AsSent bool
	// Without names methods whose calls happen only in the real course, as the refunds for these versions always do.
	Without []string
	// Total is the one that refunds pay. Its default is money, or the only one.
	Total string
	// Flows adds up how the versions' calls and steps move the totals, by method and by the argument that By names, if any.
	Flows bool
	By    string

	// These never change a result. Their defaults are all cores, and what keeps them busy.
	Workers, ChunkCommands int
}

// A World is the other course. One goroutine uses it.
type World struct {
	Options
	report Report
	err    error

	// These follow the real course.
	real   *machine.Machine
	first  machine.Ran // of the latest block
	held   []*chunk    // that are yet to be run; the last is being filled
	spare  []*chunk
	beyond bool // it has passed Until
	later  later

	ahead   chan bool // says whether the first chunk's try in the background has stood; nil if there is none
	strayed bool      // the latest chunk has
	course  *course   // of the latest chunk to be run
	rules   map[uint32]Rules
	shards  [shards]shard
	workers []*worker
}

// New returns a world that is, so far, the real one. It must be closed.
func New(o Options) *World {
	o.Workers, o.ChunkCommands = cmp.Or(o.Workers, size.Cores()), cmp.Or(o.ChunkCommands, 32<<10)
	w := &World{Options: o, rules: map[uint32]Rules{}}
	for range o.Workers {
		w.workers = append(w.workers, &worker{World: w})
	}
	return w
}

// Close ends its instances.
func (w *World) Close() {
	if w.ahead != nil {
		<-w.ahead
	}
	for _, k := range w.workers {
		k.close()
	}
}

// Err returns the error that has stopped it, if any.
func (w *World) Err() error { return w.err }

// Calls returns how many it has run again so far.
func (w *World) Calls() uint64 { return w.report.Calls }

// Done reports whether it needs to hear no more, given the index through which the real results are attested.
func (w *World) Done(attested uint64) bool {
	return w.beyond && !slices.ContainsFunc(w.held, func(c *chunk) bool { return !c.beyond && c.index > attested })
}

// Hear takes the next commands of the real course. Its results are attested through an index.
func (w *World) Hear(a machine.Applied, attested uint64) {
	if w.err != nil {
		return
	}
	a.Read(0, &w.first)
	c, from, to := w.first.Catalog, 0, 0
	firstWhere := func(holds func(index uint64, time int64) bool) int {
		return sort.Search(a.Len(), func(i int) bool { return holds(a.Place(i)) })
	}
	if c.Active().Number <= w.Until.Version {
		to = firstWhere(func(index uint64, time int64) bool { return index > w.Until.Index || time > w.Until.Time })
	}
	if w.real, w.beyond = a.Machine(), to < a.Len(); w.report.First == 0 {
		from = firstWhere(func(index uint64, time int64) bool { return index >= w.FromIndex && time >= w.FromTime })
		if from >= to || w.origin(c, c.Active().Number) == 0 {
			return
		}
		first, _ := a.Place(from)
		w.report.ledger = ledgerOf(w.real)
		w.report.First = max(first, c.Active().First) // The command that activates a version is not its own.
		w.report.Partial = first > c.Active().First
	}
	if from < to {
		w.filling(c, false).add(a, from, to, w.AsSent)
	}
	if w.beyond {
		w.filling(c, true).add(a, to, a.Len(), false)
	}
	isReady := func(i int) bool {
		return len(w.held) > i+1 && w.held[i].index <= attested && !w.held[i].beyond && w.err == nil
	}
	for w.ahead == nil && isReady(0) || isReady(1) {
		if w.ahead == nil && !w.strayed {
			w.err = w.beginFirst()
		} else {
			w.err = w.runFirst(attested)
		}
	}
}

// origin returns the one of Versions whose rules a version has, or 0.
func (w *World) origin(c *lifecycle.Catalog, version uint32) uint32 {
	for version != 0 && !slices.Contains(w.Versions, version) {
		version = c.Versions[version-1].Restores
	}
	return version
}

// beginFirst tries the first chunk in the background, while the real course goes on. That try cannot read the real course, so a stray spoils it.
func (w *World) beginFirst() error {
	c := w.held[0]
	if err := w.adopt(c.catalog); err != nil {
		return err
	}
	done := make(chan bool, 1)
	w.ahead = done
	go func() { done <- w.try(c.events, c.homes, blind) }()
	return nil
}

// runFirst runs the commands of the first chunk that are attested. It keeps the rest only to read the real course from.
func (w *World) runFirst(attested uint64) error {
	c, events := w.held[0], w.held[0].events
	if c.index > attested {
		events = events[:sort.Search(len(events), func(i int) bool { return events[i].index > attested })]
		c.beyond = true
		if len(events) == 0 {
			return nil
		}
		c.index, c.time = events[len(events)-1].index, events[len(events)-1].time
	}
	if err := w.adopt(c.catalog); err != nil {
		return err
	}
	if err := w.run(events, c.homes); err != nil {
		return fmt.Errorf("before index %d: %w", c.index+1, err)
	}
	if w.report.Last, w.report.time = c.index, c.time; !c.beyond {
		w.held, w.spare = w.held[1:], append(w.spare, c)
	}
	return nil
}
