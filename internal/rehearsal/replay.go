package rehearsal

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/rehearsal/past"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/schema"
)

// A replay ends with the call that reaches any of these.
const (
	mostCalls       = 50_000
	replayFuel      = 1_000_000_000
	replayBytes     = 64 << 20
	interpretedFuel = 20_000_000 // the interpreter is some thirty times slower
)

const (
	examplesEach = 2 // of a method's new failures, of its new declines, and of its other differences
	exampleBytes = 2 << 10
	mostExamples = 64
	mostMoves    = 8 // of a method
)

// A take is one version's answers to the first calls of a stretch.
type take struct {
	answers []answer
	took    time.Duration
}

// replay runs the stretch under both versions.
func (j *job) replay() error {
	stretch := j.scene.After(j.request.Since)
	calls, found := stretch.Calls[:min(len(stretch.Calls), mostCalls)], &j.plan.Commands
	found.Methods, found.Remembered = []plan.Method{}, len(stretch.Calls)
	shortened := j.request.Since > j.scene.Since // by another replica's memory, and then the cause is that replica's to give
	found.Forgotten = j.scene.Forgotten || shortened
	found.Swamped = j.scene.Swamped && !shortened
	if len(calls) == 0 {
		found.Writes = &plan.Writes{Fields: []plan.Field{}, Examples: []plan.Mishap{}}
		return nil
	}
	if err := j.suppose(calls[0].Time); err != nil {
		return err
	}
	old, err := j.take(j.active, false, stretch, calls, replayFuel)
	if err != nil {
		return err
	}
	next, err := j.take(j.next, true, stretch, calls[:len(old.answers)], replayFuel)
	if err != nil {
		return err
	}
	calls = calls[:len(next.answers)]
	if err := j.compare(calls, old.answers, next.answers); err != nil {
		return err
	}
	if err := j.compareWrites(stretch, calls); err != nil {
		return err
	}

	found.Unreached = unreached(stretch.Calls, len(calls))
	found.Uncalled = j.uncalled(stretch.Calls)
	found.PerSecond = presentRate(stretch.Calls, j.scene.Time())
	found.Old, found.New = old.cost(len(calls)), next.cost(len(calls))
	found.Load = found.PerSecond * j.busyFor(found.New.Microseconds/1e6)
	if j.interpreted == nil {
		return nil
	}
	again, err := j.take(j.interpreted, true, stretch, calls, interpretedFuel)
	j.checked.Commands = len(again.answers)
	for i, a := range slices.Backward(again.answers) {
		if a.hash != next.answers[i].hash {
			j.checked.Differs = fmt.Sprint("the command at index ", calls[i].Index)
		}
	}
	return err
}

// unreached returns the methods whose first call comes after those that were replayed.
func unreached(calls []past.Call, replayed int) (methods []string) {
	seen := map[string]bool{}
	for i, c := range calls {
		if i >= replayed && !seen[c.Method] {
			methods = append(methods, c.Method)
		}
		seen[c.Method] = true
	}
	return methods
}

// uncalled returns the methods that may have changed, and that no call names.
func (j *job) uncalled(calls []past.Call) (methods []string) {
	for _, m := range j.next.Description().Methods {
		if j.changesCode() && !slices.ContainsFunc(calls, func(c past.Call) bool { return c.Method == m.Name }) {
			methods = append(methods, m.Name)
		}
	}
	return methods
}

// presentRate is the highest rate of calls from any moment until now, so that a quiet spell before them does not hide them.
func presentRate(calls []past.Call, now int64) float64 {
	over := func(n int, since int64, least time.Duration) float64 {
		return float64(n) / max(time.Duration(now-since), least).Seconds()
	}
	// A few calls in one instant are no rate. Only if they are all that is remembered may they span less than a burst does.
	rate := over(len(calls), calls[0].Time, 10*time.Millisecond)
	for i := 1; i < len(calls); i++ {
		if since := calls[i-1].Time; since < calls[i].Time {
			rate = max(rate, over(len(calls)-i, since, 250*time.Millisecond))
		}
	}
	return rate
}

func (j *job) take(rules *sandbox.Program, next bool, stretch *past.Stretch, calls []past.Call, fuel int64) (t take, err error) {
	w := j.newWorld(rules, next, stretch)
	defer w.close()
	if err := w.open(); err != nil {
		return t, err
	}
	t.answers = make([]answer, 0, len(calls))
	t.took = processorTime(func() {
		for i := 0; i < len(calls) && err == nil && w.fuel < fuel && w.bytes < replayBytes; i++ {
			var a answer
			a, err = w.call(&calls[i])
			t.answers = append(t.answers, a)
		}
	})
	return t, err
}

// cost is that of the first n calls.
func (t *take) cost(n int) plan.Cost {
	var fuel int64
	for _, a := range t.answers[:n] {
		fuel += a.fuel
	}
	return plan.Cost{Fuel: fuel / int64(n), Microseconds: t.took.Seconds() * 1e6 / float64(len(t.answers))}
}

func (j *job) compare(calls []past.Call, old, next []answer) error {
	found, methods, examples := &j.plan.Commands, map[string]*comparison{}, 0
	found.Replayed, found.FirstIndex, found.LastIndex = len(calls), calls[0].Index, calls[len(calls)-1].Index
	for i := range calls {
		if err := context.Cause(j.ctx); err != nil {
			return err
		}
		call, a, b := &calls[i], &old[i], &next[i]
		j.digest.Write(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, a.hash), b.hash))
		m := methods[call.Method]
		if m == nil {
			m = j.newComparison(call.Method)
			methods[call.Method] = m
		}
		if like := m.count(a, b); like > 0 && like <= examplesEach && examples < mostExamples {
			m.Examples = append(m.Examples, plan.Example{Index: call.Index, Arguments: asJSON(m.old.Args, call.Args), Old: a.show(m.old), New: b.show(m.next)})
			examples++
		}
	}
	for _, name := range slices.Sorted(maps.Keys(methods)) {
		found.Methods = append(found.Methods, methods[name].report())
	}
	return nil
}

// A comparison is of the answers to one method.
type comparison struct {
	plan.Method
	old, next schema.Method // zero if that version lacks it
	sameReply bool
	moves     map[plan.Move]int // the keys count no calls
}

// report lists the commonest moves first.
func (m *comparison) report() plan.Method {
	for move, calls := range m.moves {
		move.Calls = calls
		m.Moves = append(m.Moves, move)
	}
	slices.SortFunc(m.Moves, func(a, b plan.Move) int {
		return cmp.Or(cmp.Compare(b.Calls, a.Calls), cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To), cmp.Compare(a.Reason, b.Reason))
	})
	m.Moves = m.Moves[:min(len(m.Moves), mostMoves)]
	return m.Method
}

func (j *job) newComparison(name string) *comparison {
	m := &comparison{Method: plan.Method{Name: name, Examples: []plan.Example{}}, old: methodOf(j.active, name), next: methodOf(j.next, name)}
	m.moves = map[plan.Move]int{}
	m.sameReply = m.old.Reply != nil && m.next.Reply != nil && schema.SameRecord(m.old.Reply, m.next.Reply) == nil
	return m
}

func methodOf(p *sandbox.Program, name string) schema.Method {
	if m := p.Description().Find(name); m != nil {
		return *m
	}
	return schema.Method{}
}

// count counts a call. If its answers differ, it returns how many have differed in that way.
func (m *comparison) count(old, next *answer) int {
	m.Calls++
	if old.outcome == machine.OK {
		m.WereOK++
	}
	if old.outcome == machine.OK && next.outcome == machine.OK {
		m.StayOK++
	}
	if m.same(old, next) {
		return 0
	}
	m.Differ++
	if old.outcome != next.outcome || old.reason != next.reason {
		m.moves[plan.Move{From: old.outcome.String(), To: next.outcome.String(), Reason: firstLine([]byte(next.reason))}]++
	}
	switch {
	case old.answered() && !next.answered():
		m.NewFailures++
		return m.NewFailures
	case old.outcome == machine.OK && next.outcome == machine.Declined:
		m.NewDeclines++
		return m.NewDeclines
	}
	return m.Differ - m.NewFailures - m.NewDeclines
}

func (m *comparison) same(old, next *answer) bool {
	switch {
	case old.outcome != next.outcome || old.reason != next.reason:
		return false
	case !old.answered():
		return true
	case m.sameReply:
		return bytes.Equal(old.reply, next.reply)
	}
	// The reply has another type, and so may say the same in other bytes.
	return sameFields(m.old.Reply, m.next.Reply, old.reply, next.reply)
}

// sameFields reports whether a caller would find every field of the old reply unchanged in the new.
// Replies that are too long to show count as different.
func sameFields(oldType, nextType *schema.Type, old, next []byte) bool {
	var before, after map[string]json.RawMessage
	if json.Unmarshal(asJSON(oldType, old), &before) != nil || json.Unmarshal(asJSON(nextType, next), &after) != nil {
		return false
	}
	for name, value := range before {
		if !bytes.Equal(value, after[name]) {
			return false
		}
	}
	return true
}

func (a *answer) answered() bool { return a.outcome == machine.OK || a.outcome == machine.Declined }

func (a *answer) show(m schema.Method) plan.Answer {
	shown := plan.Answer{Outcome: a.outcome.String(), Reason: a.reason, Printed: a.printed}
	if a.answered() {
		shown.Reply = asJSON(m.Reply, a.reply)
	}
	return shown
}

// asJSON returns a value, or a string that says that it is too long to show.
func asJSON(t *schema.Type, wire []byte) json.RawMessage {
	if t != nil && len(wire) <= exampleBytes {
		if text, err := t.ToJSON(nil, wire); err == nil && len(text) <= 2*exampleBytes {
			return text
		}
	}
	return fmt.Appendf(nil, `"%d bytes, not shown"`, len(wire))
}
