package rerate

import (
	"bytes"
	"cmp"
	"fmt"
	"math/big"
	"slices"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/schema"
)

// mostGroups bounds the memory of flows, which is for each worker.
const mostGroups = 10_000

// A Flow is how far a group of calls, or the runs of one timer or job, move each of the report's FlowTotals.
type Flow struct {
	Cause string // a method, or such as timer:renew
	By    string // the JSON of the calls' argument; empty if they have none of that name
	Runs  uint64 // in the real course
	Was   []big.Int
	Would []big.Int
}

type group struct{ cause, by string }

func (c *counts) flow(cause string, by []byte, totals int) *Flow {
	f := c.flows[group{cause, string(by)}]
	if f == nil {
		if c.flows == nil {
			c.flows = map[group]*Flow{}
		}
		f = &Flow{Cause: cause, By: string(by), Was: make([]big.Int, totals), Would: make([]big.Int, totals)}
		c.flows[group{f.Cause, f.By}] = f
	}
	return f
}

func (w *World) checkGroups(flows map[group]*Flow) error {
	if len(flows) > mostGroups {
		return fmt.Errorf("the argument %s has over %d values: choose one with fewer, such as a service or a zone", w.By, mostGroups)
	}
	return nil
}

// checkNames fails if no version since the courses parted has a method or an argument that the options name.
func (w *World) checkNames() error {
	since := w.course.heard.Versions[w.course.versions[0]-1:]
	some := func(holds func(schema.Method) bool) bool {
		return slices.ContainsFunc(since, func(v lifecycle.Version) bool { return slices.ContainsFunc(v.Description.Methods, holds) })
	}
	for _, name := range w.Without {
		if !some(func(m schema.Method) bool { return m.Name == name }) {
			return fmt.Errorf("version %d has no method %q, and nor has any later one", since[0].Number, name)
		}
	}
	takes := func(m schema.Method) bool {
		return slices.ContainsFunc(m.Args.Fields, func(f schema.Field) bool { return f.Name == w.By })
	}
	if w.By != "" && !some(takes) {
		return fmt.Errorf("no method of version %d has the argument %q, and nor has any of a later one", since[0].Number, w.By)
	}
	return nil
}

// countFlows books what the event in hand has moved. The steps that a call happened to run are no part of its own flow.
func (k *worker) countFlows(called bool) error {
	e, totals := k.event, k.report.FlowTotals
	var own *Flow
	if called {
		own = k.counts.flow(e.method.Name, k.argument(), len(totals))
		own.Runs++
	}
	for i := range k.slots {
		s := &k.slots[i]
		images := [...]machine.Image{real: *s.Image, other: {Key: s.Key, Before: s.before, After: s.would, Wrote: !same(s.before, s.would)}}
		for course := range images {
			image := &images[course]
			if !image.Wrote {
				continue
			}
			from, err := k.countSteps(course, image)
			if err == nil && own != nil {
				err = k.move(own.sums(course), from, image.After)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// countSteps books an image's steps, and returns the entry as they left it.
func (k *worker) countSteps(course int, image *machine.Image) (from table.Record, err error) {
	from = image.Before
	err = k.settlers[course].Steps(image, k.event.time, func(stage *machine.Stage) (err error) {
		if stage.Ran {
			name := stage.Step.Name(k.course.catalogs[course].Versions[stage.Step.Version-1].Description)
			f := k.counts.flow(name, nil, len(k.report.FlowTotals))
			if course == real {
				f.Runs++
			}
			err = k.move(f.sums(course), from, stage.Record)
		}
		from = k.holdRecord(image.Key, stage.Record)
		return err
	})
	return from, err
}

func (f *Flow) sums(course int) []big.Int { return [...][]big.Int{real: f.Was, other: f.Would}[course] }

// argument returns the JSON of the argument by which the call in hand is grouped.
func (k *worker) argument() []byte {
	if k.By == "" {
		return nil
	}
	text, err := k.event.method.Args.ToJSON(k.text[:0], k.event.args)
	if k.text = text; err != nil {
		return nil
	}
	for name, value := range schema.Members(text) {
		if string(bytes.Trim(name, `"`)) == k.By {
			return value
		}
	}
	return nil
}

func (k *worker) move(sums []big.Int, from, to table.Record) error {
	return cmp.Or(k.addShares(sums, k.report.FlowTotals, from, (*big.Int).Sub), k.addShares(sums, k.report.FlowTotals, to, (*big.Int).Add))
}

// An uncounted is the error of an entry whose shares the rules fail to give.
type uncounted struct{ key, reason string }

func (u *uncounted) Error() string {
	return fmt.Sprintf("the rules fail to count the totals of %q: %s", u.key, u.reason)
}

// counting tells counters apart: by the version that has left the entry, and by the list of totals.
type counting struct {
	version uint32
	first   *string
	totals  int
}

// addShares measures the entries of both courses by the real rules.
func (k *worker) addShares(sums []big.Int, totals []string, r table.Record, op func(z, x, y *big.Int) *big.Int) error {
	if r.Key == nil || len(totals) == 0 {
		return nil
	}
	c := k.course.catalogs[real]
	version := c.Active().Number
	if c.Converting() && c.AwaitsPass(r.Layout) {
		version = c.Converted - 1
	}
	which := counting{version, &totals[0], len(totals)}
	counter := k.counters[which]
	if counter == nil {
		counter = machine.NewCounter(c, k.Loader, version, totals)
		k.counters[which] = counter
	}
	if err := c.Decode(&k.entry, r); err != nil {
		return err
	}
	if result, err := counter.Count(&k.entry); err != nil {
		return err
	} else if result.Outcome != sandbox.OK {
		return &uncounted{string(r.Key), result.Reason}
	}
	for i, share := range counter.Shares {
		op(&sums[i], &sums[i], k.share.SetInt64(share))
	}
	return nil
}
