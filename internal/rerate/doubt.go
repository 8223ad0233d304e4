package rerate

import (
	"fmt"
	"slices"
	"strings"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/entry"
)

// A key is in doubt if its subscriber would have had another service in the other course, and not just another price.
// No sum of money then puts it right by itself, so a person must look. It is also in doubt if some of what it is owed has moved (owed.go).

type notes struct {
	doubt  string
	spread bool // the doubt lapses if its entry ends the same in both courses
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
func (k *worker) judge(r *machine.Receipt) {
	e := k.event
	k.counts.Calls++
	was, would := e.ok(), r.Outcome == machine.OK
	if was && !would {
		k.counts.NewlyNotOK++
	} else if would && !was {
		k.counts.NewlyOK++
	}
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
	}
}
