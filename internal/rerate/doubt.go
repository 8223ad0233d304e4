package rerate

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/entry"
)

// A key is in doubt if its subscriber would have had another service in the other course, and not just another price.
// No sum of money then puts it right by itself, so a person must look.

type notes struct {
	doubt  string
	spread bool // it is in doubt only because of a call that also used a key which is
	// No step can be declined, so its events tell whether it took another turn. These are the ones that only one course has had so far.
	unmatched []emission
}

type emission struct {
	step, event string
	surplus     int // in the other course
}

func (s *state) inDoubt() bool { return s.notes != nil && s.doubt != "" }

// suspect keeps the first reason, unless that has only spread.
func (s *state) suspect(format string, args ...any) {
	if !s.inDoubt() || s.spread {
		s.notes = &notes{doubt: fmt.Sprintf(format, args...)}
	}
}

func (k *worker) noteStep(course int, step *entry.Step, st *state) {
	if len(step.Events) == 0 && len(step.Reason) == 0 || st.inDoubt() {
		return
	}
	var unmatched []emission
	if st.notes != nil {
		unmatched = slices.Clone(st.unmatched)
	}
	d := k.course.catalogs[course].Versions[step.Version-1].Description
	name := step.Name(d)
	note := func(event string) {
		i := slices.IndexFunc(unmatched, func(e emission) bool { return e.step == name && e.event == event })
		if i < 0 {
			i, unmatched = len(unmatched), append(unmatched, emission{name, event, 0})
		}
		if unmatched[i].surplus += signs[course]; unmatched[i].surplus == 0 {
			unmatched = slices.Delete(unmatched, i, i+1)
		}
	}
	if len(step.Reason) > 0 {
		note("a failure")
	}
	for event := range step.Events.All() {
		note(d.Events[event.Position].Name)
	}
	if st.notes = nil; len(unmatched) > 0 {
		st.notes = &notes{unmatched: unmatched}
	}
}

// compareSteps is for a key whose steps have run up to the same instant in both courses.
func (s *state) compareSteps(index uint64) {
	if s.notes == nil || len(s.unmatched) == 0 {
		return
	}
	var said []string
	for _, e := range s.unmatched {
		if e.surplus > 0 {
			said = append(said, e.step+" would have given "+e.event)
		} else {
			said = append(said, e.step+" would not have given "+e.event)
		}
	}
	s.suspect("by index %d, %s", index, strings.Join(said, ", and "))
}

// judge counts a call that has been run again, and casts doubt where it is due.
func (k *worker) judge(r *machine.Receipt) error {
	e := k.event
	k.counts.Calls++
	was, would := e.ok(), r.Outcome == machine.OK
	if was && !would {
		k.counts.NewlyNotOK++
	} else if would && !was {
		k.counts.NewlyOK++
	}
	var source *slot
	for i := range k.slots {
		s := &k.slots[i]
		if s.met && i < len(e.images) {
			s.compareSteps(e.index)
		}
		if was && !would && s.Wrote {
			s.suspect("%s at index %d was ok, and would be %v: %s", e.method.Name, e.index, r.Outcome, r.Reason)
		} else if would && !was && s.written {
			s.suspect("%s at index %d was %v, and would be ok", e.method.Name, e.index, e.outcome)
		}
		if source == nil && s.inDoubt() {
			source = s
		}
	}
	for i := 0; source != nil && i < len(k.slots); i++ {
		if s := &k.slots[i]; (s.Wrote || s.written) && !s.inDoubt() {
			if alike, err := k.faresAlike(s); err != nil {
				return err
			} else if !alike {
				s.notes = &notes{doubt: fmt.Sprintf("%s at index %d would have changed it otherwise, and also used %q, which is in doubt", e.method.Name, e.index, source.Key), spread: true}
			}
		}
	}
	return k.doubtHeirs()
}

// doubtHeirs casts doubt on a key to which the call in hand would have passed what another was owed, as a transfer of a whole balance does.
// The rules remember refunds by key, so they would pay both this one and, from an earlier file, the other. No file is written during the first version.
func (k *worker) doubtHeirs() error {
	changed := func(s slot) bool { return s.Wrote || s.written }
	first := slices.IndexFunc(k.slots, changed)
	if first < 0 || !slices.ContainsFunc(k.slots[first+1:], changed) || k.course.heard.Active().Number == k.course.versions[0] {
		return nil
	}
	totals := k.report.FlowTotals
	owed, gains := make([][]big.Int, len(k.slots)), make([][]big.Int, len(k.slots))
	for i, s := range k.slots {
		if !changed(s) || same(s.before, s.Before) && same(s.would, s.After) {
			continue
		}
		before, err := k.gap(s.before, s.Before, totals)
		after, failure := k.gap(s.would, s.After, totals)
		err = cmp.Or(err, failure)
		if _, failed := errors.AsType[*uncounted](err); failed {
			continue
		} else if err != nil {
			return err
		}
		for t := range after {
			after[t].Sub(&after[t], &before[t])
		}
		owed[i], gains[i] = before, after
	}
	for from := range owed {
		for t := range owed[from] {
			if owed[from][t].Sign() <= 0 || gains[from][t].Sign() >= 0 {
				continue
			}
			for to, gain := range gains {
				if s := &k.slots[to]; gain != nil && gain[t].Sign() > 0 && !s.inDoubt() {
					s.notes = &notes{spread: true, doubt: fmt.Sprintf("%s at index %d would have passed to it what %q was owed, which an earlier file of refunds may pay to that key",
						k.event.method.Name, k.event.index, k.slots[from].Key)}
				}
			}
		}
	}
	return nil
}

// faresAlike reports whether the call in hand does the same to a key in both courses, as far as can be told.
// Its partner's doubt then has no bearing on what it is owed. Without that check, a few busy keys would spread doubt to most others.
func (k *worker) faresAlike(s *slot) (bool, error) {
	totals := k.report.FlowTotals
	if same(s.Before, s.before) || len(totals) == 0 {
		return same(s.After, s.would), nil
	}
	gap := make([]big.Int, len(totals))
	err := cmp.Or(k.move(gap, s.before, s.would), k.move(gap, s.After, s.Before))
	if _, failed := errors.AsType[*uncounted](err); failed {
		return false, nil
	}
	return !slices.ContainsFunc(gap, func(n big.Int) bool { return n.Sign() != 0 }), err
}
