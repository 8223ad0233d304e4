package machine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/settings"
)

// A whole history goes in at once, so blocks are as long as they can be, and cross batches.
func TestWorkersChangeNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(seeds()) {
		history := compose(t, 200+seed)
		wantFailures, wantTrace := replayAtOnce(t, history, 200+seed, 1)
		for _, workers := range []int{2, 7} {
			failures, trace := replayAtOnce(t, history, 200+seed, workers)
			if len(failures) == 0 || !reflect.DeepEqual(failures, wantFailures) || !reflect.DeepEqual(trace, wantTrace) {
				t.Errorf("%d workers left another trace, or reported the failures\n%q\nand not\n%q", workers, failures, wantFailures)
			}
		}
	}
}

func replayAtOnce(t *testing.T, history []moment, seed uint64, workers int) (failures []string, trace []Step) {
	m := start(t, genesis(t, seed), Options{Workers: workers, Grain: 1, OnFailure: func(index uint64, method, reason string, _ []byte) {
		failures = append(failures, fmt.Sprint(index, method, reason))
	}})
	defer m.Close()
	var batches []Batch
	for _, now := range history[1:] {
		batches = append(batches, Batch{}, Batch{
			Time: now.time, Commands: [][]byte{now.command},
			Emit: func(_ int, r *Receipt) {
				if got := text(r); got != now.receipt {
					t.Fatalf("on %d workers, index %d answered\n%s\nand should have answered\n%s", workers, m.Index(), got, now.receipt)
				}
			},
			Done: func() { expect(t, m, history) },
		})
	}
	if err := m.ApplyAll(batches); err != nil || m.Index() != uint64(len(history)-1) {
		t.Fatalf("got %v at index %d", err, m.Index())
	}
	trace = m.Trace(0, m.Index())
	for index := m.Index(); index > 0; index -= min(index, 7) {
		m.Rewind(index)
		expect(t, m, history)
	}
	return failures, trace
}

// Each group has room for its own records, and only all of them together fill the state.
func TestWorkersCannotOverfillTheState(t *testing.T) {
	var states []outside
	for _, workers := range []int{1, 4} {
		m := start(t, Genesis{Voters: 1, Module: variant(t, "whole"), Limits: settings.Limits{StateBytes: 2000}}, Options{Workers: workers, Grain: 1})
		defer m.Close()
		if err := m.Apply(0, adds(t, m, "k", 100), nil); err != nil || m.Usage().Records == 100 {
			t.Fatalf("got %v, with %+v", err, m.Usage())
		}
		states = append(states, observe(m))
	}
	if states[0] != states[1] {
		t.Errorf("one worker and four came to %+v", states)
	}
}

// The workers have executed the calls after the one that halts. None of that may remain.
func TestAHaltInABlock(t *testing.T) {
	var states []outside
	for _, workers := range []int{1, 4} {
		m := start(t, Genesis{Voters: 1, Module: variant(t, "whole")}, Options{Workers: workers, Grain: 1})
		defer m.Close()
		apply(t, m, call(t, m, "add", `{"key": "old0", "amount": 1}`))
		upgrade(t, m, variant(t, "tenths"))
		upgrade(t, m, variant(t, "fixed"))
		m.options.Loader = &loader{map[protocol.Hash]bool{protocol.HashOf(variant(t, "tenths")): true}} // the converter
		before := m.Index()
		err := m.ApplyAll([]Batch{{Commands: adds(t, m, "a", 50)}, {Time: 1e9, Commands: append(adds(t, m, "old", 1), adds(t, m, "b", 50)...)}})
		if halt, ok := errors.AsType[*Halt](err); !ok || halt.Index != before+51 || m.Usage().Records != 51 {
			t.Fatalf("got %v, with %+v", err, m.Usage())
		}
		states = append(states, observe(m))
	}
	if states[0] != states[1] {
		t.Errorf("one worker and four came to %+v", states)
	}
}

func adds(t *testing.T, m *Machine, prefix string, n int) (commands [][]byte) {
	for i := range n {
		c := call(t, m, "add", `{"key": "%s%d", "amount": 1}`, prefix, i)
		commands = append(commands, c.Append(nil))
	}
	return commands
}

// What was prepared for one conversion must not be adopted under another, after a rewind or a repair.
func TestPreparedWorkEndsWithItsConverter(t *testing.T) {
	var states []outside
	for _, prepare := range []func(*Machine){func(*Machine) {}, convertAhead} {
		m := start(t, Genesis{Voters: 1, Module: variant(t, "whole")}, Options{PartitionBits: 2})
		defer m.Close()
		for i := range 60 {
			apply(t, m, call(t, m, "set", `{"key": "k%d", "note": %q}`, i, []string{"panic", "fine", "fine"}[i%3]))
		}
		a := &author{Rand: rand.New(rand.NewPCG(1, 1)), t: t, m: m}
		fixed, before := variant(t, "fixed"), m.Index()
		var unsettled [][]byte
		for _, c := range append(chunksOf(fixed), command.Command{Body: command.Ready{Module: protocol.HashOf(fixed), Voter: 1}}, command.Command{Body: command.Activate{Module: protocol.HashOf(fixed), Replaces: 1}}) {
			unsettled = append(unsettled, c.Append(nil))
		}
		if err := m.Apply(0, unsettled, nil); err != nil || m.Catalog().Migration == nil {
			t.Fatalf("no migration began: %v", err)
		}
		prepare(m)
		m.Rewind(before)
		a.upgrade("tenths", false)
		a.apply(command.Command{Body: command.Sweep{Records: 10}})
		prepare(m)
		a.apply(command.Command{Body: command.Sweep{Records: 30}})
		if m.Catalog().Migration.Stuck == 0 {
			t.Fatal("no record got stuck")
		}
		a.upgrade("fixed", true)
		a.apply(command.Command{Body: command.Sweep{}})
		if states = append(states, observe(m)); m.Catalog().Migration != nil {
			t.Fatalf("the repair left %+v", m.Catalog().Migration)
		}
	}
	if states[0] != states[1] {
		t.Errorf("without and with work ahead, the machine came to %+v", states)
	}
}

func TestWorkersHoldFewLargeReplies(t *testing.T) {
	var states []outside
	for _, workers := range []int{1, 2} {
		m := start(t, Genesis{Voters: 1, Module: variant(t, "whole")}, Options{Workers: workers, Grain: 1})
		defer m.Close()
		apply(t, m, call(t, m, "set", `{"key": "k", "note": %q}`, strings.Repeat("x", 50_000)))
		get, add := call(t, m, "get", `{"key": "k"}`), call(t, m, "add", `{"key": "k", "amount": 1}`)
		err := m.Apply(0, slices.Repeat([][]byte{get.Append(nil), add.Append(nil)}, 100), func(i int, _ *Receipt) {
			if held := m.latest().executed; held && i > mostHeld/50_000+1 {
				t.Fatalf("a worker held the reply of call %d", i)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
		states = append(states, observe(m))
	}
	if states[0] != states[1] {
		t.Errorf("one worker and two came to %+v", states)
	}
}
