package rehearsal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/rehearsal/past"
	"example.com/rulebook/internal/sandbox"
)

// A lockstep runs each call under both versions in turn, and compares the records that it leaves.
// So it sees a difference that a later call would cover up, and need keep no call's writes.
type lockstep struct {
	*runner
	old, next side
	upgrade   conversion // from layout 0, which no record has, if the layout stays
	layout    uint32     // of the active rules
	totals    []string   // that both versions declare
	fields    *comparer
	tallies   []fieldTally
	found     plan.Writes
}

// A side is one version's part in a lockstep.
type side struct {
	*world
	counter
}

// compareWrites replays the calls once more, and adds what they write to the plan and to its methods.
func (j *job) compareWrites(stretch *past.Stretch, calls []past.Call) error {
	s, err := j.newLockstep(stretch, calls[0].Time)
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

// writesDigest sums up what the lockstep found. It is apart from the other digest, which release 1.2.0 must match.
func (j *job) writesDigest() protocol.Digest {
	sum, c := xxh3.New(), &j.plan.Commands
	fmt.Fprintln(sum, c.Writes.Compared, c.Writes.Differ)
	for _, m := range c.Methods {
		fmt.Fprintln(sum, m.Name, m.WritesDiffer)
		for _, f := range m.Totals {
			fmt.Fprintln(sum, f.Name, f.Old, f.New, f.Differ)
		}
	}
	return sum.Sum128().Bytes()
}

func (j *job) newLockstep(stretch *past.Stretch, activated int64) (s *lockstep, err error) {
	active, next := j.active.Description(), j.next.Description()
	s = &lockstep{runner: j.newRunner(), layout: active.Layout, totals: sharedTotals(active, next), fields: newComparer(next.Record, next.Record)}
	s.tallies = make([]fieldTally, len(s.fields.pairs))
	s.found.Examples = []plan.Mishap{}
	if next.Layout != active.Layout {
		s.upgrade = conversion{program: j.next, from: active.Layout, activated: activated}
	}
	s.old = side{j.newWorld(j.active, false, stretch, activated), counter{program: j.active}}
	s.next = side{j.newWorld(j.next, true, stretch, activated), counter{program: j.next}}
	// The three share a goroutine, so one pace must cover them all.
	s.old.rest, s.next.rest = 0, 0
	return s, errors.Join(s.old.open(j.active), s.next.open(j.next))
}

func (s *lockstep) close() {
	s.old.close()
	s.next.close()
	s.runner.close()
}

func (s *lockstep) step(call *past.Call, m *plan.Method) error {
	var keys []string
	var moved [2][]big.Int
	for i, version := range []*side{&s.old, &s.next} {
		a, err := version.call(call)
		if err != nil {
			return err
		}
		s.restAt -= a.fuel
		if moved[i], err = s.movement(version); err != nil {
			return err
		}
		for _, c := range version.changes {
			keys = append(keys, c.key)
		}
	}
	for i, name := range s.totals {
		m.Totals = plan.AddFlow(m.Totals, flowOf(name, &moved[0][i], &moved[1][i]))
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

func flowOf(total string, old, next *big.Int) plan.Flow {
	flow := plan.Flow{Name: total, Old: old, New: next}
	if old.Cmp(next) != 0 {
		flow.Differ = 1
	}
	return flow
}

// movement returns how far a version's last call has moved each total. A record that it cannot count has no share.
func (s *lockstep) movement(version *side) ([]big.Int, error) {
	moved := make([]big.Int, len(s.totals))
	tally := func(record []byte, op func(z, x, y *big.Int) *big.Int) error {
		if record == nil || len(s.totals) == 0 {
			return nil
		}
		if _, err := s.count(&version.counter, record); err != nil {
			return err
		}
		for i, name := range s.totals {
			op(&moved[i], &moved[i], big.NewInt(version.share(name)))
		}
		return nil
	}
	for _, c := range version.changes {
		if err := cmp.Or(tally(c.after, (*big.Int).Add), tally(c.before, (*big.Int).Sub)); err != nil {
			return nil, err
		}
	}
	return moved, nil
}

// compareRecord reports whether the next rules have left a record as the active ones have, once theirs is converted.
func (s *lockstep) compareRecord(key string) (same bool, err error) {
	old, oldStuck, oldErr := s.old.current(key)
	next, nextStuck, nextErr := s.next.current(key)
	switch {
	case oldErr != nil || nextErr != nil:
		return false, cmp.Or(oldErr, nextErr)
	case oldStuck:
		return s.mishap(key, "is stuck under the active rules")
	case nextStuck:
		return s.mishap(key, "is stuck under the next rules")
	case old == nil && next == nil:
		return true, nil
	case old == nil:
		return s.mishap(key, "exists only under the next rules")
	case next == nil:
		return s.mishap(key, "exists only under the active rules")
	}
	expected := table.Record{Key: []byte(key), Value: old, Layout: s.layout}
	result, err := s.convert(&s.upgrade, &expected)
	switch {
	case err != nil:
		return false, err
	case result.Outcome != sandbox.OK:
		return s.mishap(key, "cannot be converted as the active rules leave it: "+trouble(result))
	case bytes.Equal(expected.Value, next):
		return true, nil
	}
	s.fuel += comparingFuel * int64(len(expected.Value)+len(next))
	return false, s.fields.compare(expected.Key, expected.Value, next, s.tallies)
}

// mishap notes a difference that is not one of fields.
func (s *lockstep) mishap(key, what string) (same bool, err error) {
	if m := (plan.Mishap{Key: key, What: what}); !slices.Contains(s.found.Examples, m) {
		s.found.Examples = addMishaps(s.found.Examples, m)
	}
	return false, nil
}
