package machine

import (
	"encoding/binary"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
)

// Real traffic has all of these all the time, beside a revoked name, a migration, a probation and a schedule.
func TestOrdinaryCommandsGetNoTurn(t *testing.T) {
	const each = 20
	m := start(t, Genesis{Voters: 1, Level: 3, Module: variant(t, "whole")}, Options{Workers: 4, Grain: 1, Patience: -1})
	defer m.Close()
	named := func(c command.Command, kind, i int) command.Command {
		binary.LittleEndian.PutUint32(c.ID[:], uint32(kind<<16|i))
		c.Deadline = 60 * second
		return c
	}
	add := func(key string, i, amount int) command.Command {
		return call(t, m, "add", `{"key": "%s%d", "amount": %d}`, key, i, amount)
	}
	for i := range each {
		apply(t, m, named(add("old", i, 1), 1, i), add("gone", i, 1), add("left", i, 1))
	}
	apply(t, m, command.Command{By: "operator", Body: command.Revoke{Name: "mallory"}})
	for i, c := range []command.Activate{{Probation: protocol.UsualTerms}, {At: 3600 * second}} {
		chunks := chunksOf(variant(t, []string{"tenths", "fixed"}[i]))
		c.Module, c.Replaces = moduleOf(chunks), uint32(1+i)
		apply(t, m, append(chunks, command.Command{Body: command.Ready{Module: c.Module, Voter: 1}}, command.Command{Body: c})...)
	}

	var commands [][]byte
	var want []Outcome
	for i := range each {
		keyed, revoked, late := named(add("keyed", i, 1), 2, i), add("revoked", i, 1), named(add("late", i, 1), 3, i)
		keyed.Life, keyed.Grace, revoked.By, late.Deadline = 300*second, true, "mallory", 0
		for outcome, some := range [][]command.Command{
			OK:       {add("new", i, 1), add("old", i, 1), call(t, m, "remove", `{"key": "gone%d"}`, i), {Body: command.Ping{}}, keyed, named(add("old", i, 1), 1, i)},
			Declined: {add("poor", i, -1)},
			Refused:  {revoked, {Body: command.Call{Method: "unknown"}}, named(add("reused", i, 1), 1, i)},
			Expired:  {late},
		} {
			for _, c := range some {
				commands, want = append(commands, c.Append(nil)), append(want, Outcome(outcome))
			}
		}
		relayed := add("relayed", i, 1)
		commands, want = append(commands, relayed.Append(command.AppendStamp(nil, "observer"))), append(want, OK)
	}
	before := m.Turns()
	err := m.Apply(second, commands, func(i int, r *Receipt) {
		if r.Outcome != want[i] {
			t.Errorf("command %d came to %+v, want %v", i, r, want[i])
		}
	})
	if turns, u := m.Turns()-before, m.Usage(); err != nil || turns != 0 || u.Probation.Calls != 6*each || u.Unconverted != each || !m.Catalog().Schedule.Pending() {
		t.Errorf("got %v; %d of %d commands had a turn, and left %+v", err, turns, len(commands), u)
	}
}

// Had a worker executed the copy, the later calls would have read its write, and each would need a turn.
func TestAResendWithinABlockIsItsOnlySuspect(t *testing.T) {
	m := start(t, Genesis{Voters: 1, Module: variant(t, "whole")}, Options{Workers: 2, Grain: 1, Patience: -1})
	defer m.Close()
	add := call(t, m, "add", `{"key": "busy", "amount": 1}`)
	var commands [][]byte
	for _, id := range []byte{1, 2, 1, 3, 4, 5} {
		add.ID[0] = id
		commands = append(commands, add.Append(nil))
	}
	if err := m.Apply(0, commands, nil); err != nil || m.Turns() != 1 || m.Usage().Receipts != 5 {
		t.Errorf("got %v, %d turns and %+v", err, m.Turns(), m.Usage())
	}
}
