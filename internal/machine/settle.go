package machine

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/sandbox"
)

// A step is a timer, a job or a conversion, run on one entry. To settle an entry is to run its outstanding steps, in order.
// Calls, wakes, the sweep and copies for inspection all do that here, and nowhere else.
//
// Why each step runs once, and no call that runs can tell who ran it:
//
//  1. A step is a pure function of its entry, its code and its time. It can reach no other key.
//  2. Each step has an instant, which gives its time and its place among the others. An instant follows from
//     the entry and from commands that were logged before the step was due, and never from when it is run.
//  3. A call's instant is the active version and its logged time, so those of calls only rise. Every step that comes to be
//     later has a later instant: a timer is set in the future, a retry belongs to a later version, and a new version or pass
//     comes after the timers that are due by then. A schedule takes effect at its set time only if no call has run since.
//  4. A call settles an entry up to its own instant before it sees any of it. So it sees the same steps in the same
//     order, however many of them had been run before.
//  5. A step is marked as done in the entry that it writes: its timer is unset, or the stamp rises. It is published in the
//     log of the command that stores that entry. If the entry is not stored, nothing is published, and the step runs again.
//
// A repair is the one exception, by design: it replaces the code of the steps that are outstanding. lifecycle/places.go has that rule.

// These bound the steps of one call, or of one entry in a sweep. Changing them changes results.
const (
	catchUpFuel    = 16_000_000
	leastTimerFuel = 4000
	logByteFuel    = 64
)

// errCatchingUp says that an entry has more steps outstanding than one command may run.
var errCatchingUp = errors.New("the call's keys have more timers, jobs or conversions due than one call may run; some have now run, so try again")

// A settler runs steps. It changes only itself, and the entries that it is given.
type settler struct {
	machine *Machine // only to load modules

	// A step may run in the middle of a call, so it never uses that call's instance.
	converter runner   // for the running pass
	timers    []runner // for each module whose timers it has run, until Unload

	standIn uint32 // unless it is 0, the latest version whose code may run timers
	asOf    uint32 // unless it is 0, the version under which a deferred command ran

	step step
	held []byte // the rows that have been written

	// These are for the sweep.
	swept   entry.Entry
	encoded []byte
	pieces  uint // that it has converted ahead

	// These add up from begin on.
	log         entry.Log
	failures    []failure
	fuel, spent int64 // burned, and counted against catchUpFuel
	forfeited   int64 // of those, by steps that failed
}

// A step is the entry as the step in hand sees it. It works on a copy, so one that fails leaves no trace.
type step struct {
	host
	copy working
}

func (s *step) open([]byte, use) (*working, error) { return &s.copy, nil } // the sandbox has checked the key

// A settlement is what became of an entry.
type settlement struct {
	stamp     uint32
	changed   bool
	jobFailed bool
	noteBytes uint16 // of the entry as it was stored
	stopped   error  // a *stuckError or errCatchingUp, if steps are still outstanding
}

// begin begins a command, and forgets the rows that the last one wrote.
func (s *settler) begin(c *lifecycle.Catalog) {
	s.step.catalog, s.step.entries, s.step.held = c, &s.step, &s.held
	s.held, s.log, s.failures, s.fuel, s.spent, s.forfeited = s.held[:0], s.log[:0], nil, 0, 0, 0
}

// settle sets e to a stored entry, after the running pass and the timers up to an instant. An error is the host's trouble.
func (s *settler) settle(e *entry.Entry, stored *table.Record, until lifecycle.Instant) (done settlement, err error) {
	c := s.step.catalog
	if err := c.DecodeValue(e, stored.Layout, stored.Value); err != nil {
		return done, fmt.Errorf("record %q: %w: %w", stored.Key, sandbox.ErrDamagedRecord, err)
	}
	done.stamp, done.noteBytes = c.Stamp, uint16(e.NoteBytes())
	if c.AwaitsPass(stored.Layout) {
		done.stamp--
		if err := s.runTimers(stored.Key, e, c.PassStart(), &done); err != nil || done.stopped != nil {
			return done, err
		}
		if err := s.runPass(stored.Key, e, &done); err != nil || done.stopped != nil {
			return done, err
		}
		done.stamp, done.changed = c.Stamp, true
	}
	if len(e.Timers) > 0 {
		until.Version = cmp.Or(s.asOf, until.Version)
		err = s.runTimers(stored.Key, e, until, &done)
	}
	return done, err
}

func (s *settler) runTimers(key []byte, e *entry.Entry, until lifecycle.Instant, done *settlement) error {
	c := s.step.catalog
	oldLayout := done.stamp != c.Stamp && c.Converting()
	for done.stopped == nil {
		switch t, at, found := c.NextTimer(e, until); {
		case !found:
			return nil
		case s.spent >= catchUpFuel:
			done.stopped = errCatchingUp
		case c.HoldsTimer(t, at.Version):
			done.stopped = held(key, "timer:"+c.Timers[t.ID].Name)
		default:
			if err := s.runTimer(key, e, t, at.Version, c.TimerCode(t.ID, at.Version, oldLayout)); err != nil {
				return fmt.Errorf("running timer %s of %q: %w", c.Timers[t.ID].Name, key, err)
			}
			done.changed = true
		}
	}
	return nil
}

// runTimer runs a timer that has its place under one version, with the code of that or a later one.
// If it fails, or either of them lacks it, it waits for the version after its place.
func (s *settler) runTimer(key []byte, e *entry.Entry, t entry.Timer, place, code uint32) error {
	c := s.step.catalog
	if s.standIn != 0 {
		code = min(code, s.standIn)
	}
	position := slices.Index(c.Binding(code).Timers, t.ID)
	if position < 0 || !c.HasTimer(place, t.ID) {
		e.SetTimer(entry.Timer{ID: t.ID, Due: t.Due, After: place})
		return nil
	}
	r := s.timerRunner(c.Versions[code-1].Module)
	if err := s.beginStep(r, e, place, code); err != nil {
		return err
	}
	s.step.copy.SetTimer(entry.Timer{ID: t.ID})
	result, err := r.instance.RunTimer(position, key, t.Due, &s.step)
	if err != nil {
		r.close()
		return err
	}
	s.spent += max(result.Fuel, leastTimerFuel)
	if !s.endStep(e, &result, entry.Step{Kind: entry.TimerStep, Key: key, Version: code, Position: position, Time: t.Due}) {
		e.SetTimer(entry.Timer{ID: t.ID, Due: t.Due, After: place, Failed: true})
	}
	return nil
}

// timerRunner returns the runner for a module, which may be yet to open.
func (s *settler) timerRunner(module protocol.Hash) *runner {
	if i := slices.IndexFunc(s.timers, func(r runner) bool { return r.module == module }); i >= 0 {
		return &s.timers[i]
	}
	open := slices.DeleteFunc(s.timers, func(r runner) bool { return r.instance == nil })
	s.timers = append(open, runner{})
	return &s.timers[len(open)]
}

// beginStep readies a runner and a copy of an entry for a step, given the versions of its place and of its code.
func (s *settler) beginStep(r *runner, e *entry.Entry, place, code uint32) error {
	s.step.bind(code)
	s.step.place = place
	s.step.copy.Set(e)
	return r.open(s.machine, s.step.catalog, code)
}

// endStep logs a timer or a job, and keeps its writes and events if it succeeded. It reports whether it did.
func (s *settler) endStep(e *entry.Entry, result *sandbox.Result, ran entry.Step) bool {
	s.fuel += result.Fuel
	if s.judge(result); result.Outcome == sandbox.OK {
		e.Set(&s.step.copy.Entry)
		ran.Events = s.step.events
	} else {
		ran.Reason = []byte(result.Reason)
		s.forfeited += forfeit(result.Fuel, result.Reason)
		name := ran.Name(s.step.catalog.Versions[ran.Version-1].Description)
		s.failures = append(s.failures, failure{fmt.Sprintf("%s of %q", name, ran.Key), result.Reason, bytes.Clone(result.Printed)})
	}
	s.note(&ran)
	return result.Outcome == sandbox.OK
}

// judge fails a step whose entry cannot be stored.
func (s *settler) judge(result *sandbox.Result) {
	if result.Outcome != sandbox.OK {
		return
	}
	if flaw := s.step.flaw(&s.step.copy.Entry); flaw != nil {
		result.Outcome, result.Reason, result.Printed = sandbox.Failed, flaw.reason, []byte(flaw.detail)
	}
}

func (s *settler) note(ran *entry.Step) {
	before := len(s.log)
	s.log.Add(ran)
	s.spent += logByteFuel * int64(len(s.log)-before)
}
