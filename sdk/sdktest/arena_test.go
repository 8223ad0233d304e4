package sdktest

import (
	"bytes"
	"strings"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/release"
)

type size struct{ Lists int64 }

// startAtLevel2 starts the rules in testdata/nested at that level, and returns a function that raises it.
func startAtLevel2(t *testing.T) (b *Book, raise func()) {
	b = Start(t, "testdata/nested")
	genesis := machine.Genesis{Voters: 1, Level: release.ChangingVoters, Module: b.machine.Catalog().Module(1)}
	m, err := machine.New(genesis, machine.Options{Loader: loader{}})
	b.must(err)
	t.Cleanup(m.Close)
	b.machine = m
	return b, func() { b.apply(command.Command{Body: command.RaiseLevel{Level: release.Mended}}) }
}

func expect(t *testing.T, a Answer, outcome, reason string) {
	t.Helper()
	if a.Outcome != outcome || a.Reason != reason {
		t.Errorf("got %s %s, want %s %s", a.Outcome, a.Reason, outcome, reason)
	}
}

// Level 2 stores records that it cannot read. Level 3 reads most of those, and stores no others.
func TestLevel3StoresOnlyWhatItCanRead(t *testing.T) {
	const tooMany, many = 50_000, 32_000
	b, raise := startAtLevel2(t)
	for _, lists := range []int64{tooMany, many} {
		expect(t, b.Call("make", size{lists}), "ok", "")
		expect(t, b.Call("count", nil), "failed", "out_of_memory")
	}
	raise()
	b.Call("count", nil).OK(size{many})
	expect(t, b.Call("make", size{tooMany}), "failed", protocol.RecordTooLarge)
	expect(t, b.Call("make", size{30_000}), "ok", "")
	b.Call("count", nil).OK(size{30_000})
}

// From level 3 on, a call is refused if its arguments do not fit in the arena, or leave no room for a record.
func TestBulkyArgumentsAreNoFailureOfTheRules(t *testing.T) {
	lists := func(n int) string { return `{"lists": [{}` + strings.Repeat(",{}", n-1) + "]}" }
	const nearlyAll, tooMany = 1900, 2000 // each takes 536 bytes
	b, raise := startAtLevel2(t)
	expect(t, b.Call("make", size{2000}), "ok", "")
	expect(t, b.Call("count", lists(tooMany)), "failed", "out_of_memory")
	raise()
	expect(t, b.Call("count", lists(tooMany)), "refused", protocol.BadArguments)
	expect(t, b.Call("count", lists(nearlyAll)), "refused", protocol.BadArguments)
	expect(t, b.Call("make", size{1}), "ok", "")
	b.Call("count", lists(nearlyAll)).OK(size{1})
}

// A plain refusal would hold up its sequence for ever. So there a bulky call is skipped, and still does not count against a probation.
func TestBulkyArgumentsHoldUpNoSequence(t *testing.T) {
	b := Start(t, "testdata/nested")
	first := b.machine.Catalog().Active()
	b.apply(command.Command{Body: command.Stage{Module: first.Module, Size: first.Size}})
	b.apply(command.Command{Body: command.Ready{Module: first.Module, Voter: 1}})
	b.apply(command.Command{Body: command.Activate{Module: first.Module, Replaces: 1, Probation: protocol.UsualTerms}})
	call := command.Command{ID: command.ID{1}, Deadline: b.now.UnixNano(), Sequence: 1}
	call.Body = command.Call{Method: "count", Args: bytes.Repeat([]byte{1<<3 | 2, 0}, 2000)}
	if r := b.apply(call); r.Outcome != machine.Refused || r.Reason != protocol.Skipped {
		t.Errorf("the bulky call got %+v", r)
	}
	call.Body, call.Sequence = command.Call{Method: "count"}, 2
	if r := b.apply(call); r.Outcome != machine.OK {
		t.Errorf("the next call got %+v", r)
	}
	if tally := b.machine.Usage().Probation; tally != (protocol.Tally{Calls: 1}) {
		t.Errorf("the probation has counted %+v", tally)
	}

	var saved bytes.Buffer
	_, err := b.machine.Snapshot().WriteTo(&saved)
	b.must(err)
	b.machine, err = machine.Restore(&saved, machine.Options{Loader: loader{}})
	b.must(err)
	t.Cleanup(b.machine.Close)
	at, err := machine.ParsePosition(b.apply(command.Command{ID: call.ID, Sequence: 1, Body: command.Ping{}}).Reply)
	if b.must(err); at != (machine.Position{Ran: 2, Skipped: 1}) {
		t.Errorf("after a snapshot, the sequence is at %+v", at)
	}
}

// Promise 57. A bulky call must be no failure, since any caller could undo an upgrade if it counted.
func TestEveryFailureOfASequenceCountsAgainstAProbation(t *testing.T) {
	b := Start(t, "testdata/nested")
	first := b.machine.Catalog().Active()
	b.apply(command.Command{Body: command.Stage{Module: first.Module, Size: first.Size}})
	b.apply(command.Command{Body: command.Ready{Module: first.Module, Voter: 1}})
	b.apply(command.Command{Body: command.Activate{Module: first.Module, Replaces: 1, Probation: protocol.UsualTerms}})
	call := command.Command{ID: command.ID{1}, Deadline: b.now.UnixNano(), Body: command.Call{Method: "count", Args: bytes.Repeat([]byte{1<<3 | 2, 0}, 2000)}}
	for range 101 {
		if call.Sequence++; b.apply(call).Outcome != machine.Failed {
			return
		}
	}
	if v := b.machine.Catalog().Active(); v.Probation.Verdict == protocol.ProbationRunning {
		t.Errorf("101 calls failed, and version %d is still active, on probation", v.Number)
	}
}
