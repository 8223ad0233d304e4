package rehearsal

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/rehearsal/past"
)

// A lockstep runs each call under both versions in turn, and compares the entries that it leaves and the events that it emits.
// So it sees a difference that a later call would cover up, and need keep no call's writes.
type lockstep struct {
	*runner
	old, next side
	totals    []string // that both versions declare
	fields    *matcher
	tallies   []fieldTally
	events    eventTally
	found     plan.Writes
}

// A side is one version's part in a lockstep.
type side struct {
	*world
	counter
}

// compareWrites replays the calls once more, and adds what they write to the plan and to its methods.
func (j *job) compareWrites(stretch *past.Stretch, calls []past.Call) error {
	s, err := j.newLockstep(stretch)
	defer s.close()
	if err != nil {
		return err
	}
	methods := j.plan.Commands.Methods
	for i := 0; i < len(calls) && s.fuel < replayFuel; i++ {
		at, _ := slices.BinarySearchFunc(methods, calls[i].Method, func(m plan.Method, name string) int { return cmp.Compare(m.Name, name) })
		if err := s.step(&calls[i], &methods[at]); err != nil {
			return err
		}
	}
	s.found.Fields, s.found.MoreFields = s.fields.report(s.tallies)
	s.found.Totals = effects(s.totals, j.plan.Commands.Flows())
	s.found.Seconds = time.Duration(calls[max(s.found.Compared-1, 0)].Time - calls[0].Time).Seconds()
	s.found.Events = s.events
	j.plan.Commands.Writes = &s.found
	return nil
}

// effects lists every total, even one that no call moves.
func effects(totals []string, flows []plan.Flow) []plan.Effect {
	all := []plan.Effect{}
	for _, name := range totals {
		e := plan.Effect{Name: name, Old: new(big.Int), New: new(big.Int)}
		if i := slices.IndexFunc(flows, func(f plan.Flow) bool { return f.Name == name }); i >= 0 {
			e.Old, e.New = flows[i].Old, flows[i].New
		}
		e.Change = new(big.Int).Sub(e.New, e.Old)
		all = append(all, e)
	}
	return all
}

// writesDigest sums up what the lockstep found.
func (j *job) writesDigest() protocol.Digest {
	sum, c := xxh3.New(), &j.plan.Commands
	fmt.Fprintln(sum, c.Writes.Compared, c.Writes.Differ)
	for _, e := range c.Writes.Events {
		fmt.Fprintln(sum, e.Name, e.Old, e.New, e.Differ)
	}
	for _, m := range c.Methods {
		fmt.Fprintln(sum, m.Name, m.WritesDiffer)
		for _, f := range m.Totals {
			fmt.Fprintln(sum, f.Name, f.Old, f.New, f.Differ)
		}
	}
	return sum.Sum128().Bytes()
}

func (j *job) newLockstep(stretch *past.Stretch) (s *lockstep, err error) {
	s = &lockstep{runner: j.newRunner()}
	s.old.world, s.next.world = j.newWorld(j.active, false, stretch), j.newWorld(j.next, true, stretch)
	s.totals, s.old.counter, s.next.counter = j.newCounters(s.runner, j.catalog.Active().Number, s.next.course)
	s.fields = j.newMatcher(s.runner, s.next.course)
	s.tallies, s.found.Examples = s.fields.newTallies(), []plan.Mishap{}
	// The three share a goroutine, so one pace must cover them all.
	s.old.rest, s.next.rest = 0, 0
	return s, errors.Join(s.old.open(), s.next.open())
}

func (s *lockstep) close() {
	s.old.close()
	s.next.close()
	s.runner.close()
}

func (s *lockstep) step(call *past.Call, m *plan.Method) error {
	var keys []string
	var moved, gross [2][]big.Int
	var events [2][]emitted
	var ended [2]machine.Outcome
	for i, version := range []*side{&s.old, &s.next} {
		a, err := version.call(call)
		if err != nil {
			return err
		}
		s.restAt, ended[i] = s.restAt-a.fuel, a.outcome
		events[i] = s.appendEmitted(nil, version.events, version.Active().Description)
		for _, c := range version.changes {
			keys = append(keys, c.key)
		}
	}
	for i, version := range []*side{&s.old, &s.next} {
		var err error
		if moved[i], gross[i], err = s.movement(&version.counter, s.countable(version.changes)); err != nil {
			return err
		}
	}
	s.events.compare(events[0], events[1])
	for i, name := range s.totals {
		flow := flowOf(name, &moved[0][i], &moved[1][i])
		flow.Gross = &gross[0][i]
		switch {
		case ended[0] == machine.Failed || ended[0] == machine.Refused:
			flow.Failed = flow.Whole()
		case ended != [2]machine.Outcome{machine.OK, machine.OK}:
			flow.Stopped = flow.Whole()
		}
		m.Totals = plan.AddFlow(m.Totals, flow)
	}

	differs := false
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		same, err := s.compareRecord(key)
		if err != nil {
			return err
		}
		differs = differs || !same
	}
	s.found.Compared++
	if differs {
		s.found.Differ++
		m.WritesDiffer++
	}
	return s.pace()
}

// countable leaves out the keys that were stuck under either version, which cannot say what those were worth.
func (s *lockstep) countable(changes []change) []change {
	return slices.DeleteFunc(changes, func(c change) bool {
		return slices.Contains(s.old.usedStuck, c.key) || slices.Contains(s.next.usedStuck, c.key)
	})
}

// compareRecord reports whether the next rules have left an entry as the active ones have.
func (s *lockstep) compareRecord(key string) (same bool, err error) {
	old, oldRefusal, oldErr := s.old.current(key)
	next, nextRefusal, nextErr := s.next.current(key)
	switch {
	case oldErr != nil || nextErr != nil:
		return false, cmp.Or(oldErr, nextErr)
	case oldRefusal != "":
		return s.mishap(key, "is stuck under the active rules")
	case nextRefusal != "":
		return s.mishap(key, "is stuck under the next rules")
	}
	same, mishap, err := s.fields.match(old, next, s.tallies)
	if mishap != "" {
		return s.mishap(key, mishap)
	}
	return same, err
}

// mishap notes a difference that is not one of fields.
func (s *lockstep) mishap(key, what string) (same bool, err error) {
	if m := (plan.Mishap{Key: key, What: what}); !slices.Contains(s.found.Examples, m) {
		s.found.Examples = addMishaps(s.found.Examples, m)
	}
	return false, nil
}
