package machine

import (
	"bytes"
	"reflect"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/release"
)

// toldOf applies a command without settling it, and returns what its sender is told.
func toldOf(t *testing.T, m *Machine, time int64, c command.Command) (told Receipt) {
	t.Helper()
	err := m.Apply(time, [][]byte{c.Append(nil)}, func(_ int, r *Receipt) {
		if first := m.Recalled(); first != nil {
			r = first
		}
		told = *r
		told.Reply = bytes.Clone(r.Reply)
	})
	if err != nil {
		t.Fatal(err)
	}
	return told
}

func numbered(c command.Command, id byte, number uint64) command.Command {
	c.ID, c.Sequence, c.Deadline = command.ID{id}, number, 1e6*second
	return c
}

func TestOnlyACopyFromItsSenderGetsASequencesAnswer(t *testing.T) {
	genesis := Genesis{Voters: 1, Module: variant(t, "whole")}
	m, forgetful := start(t, genesis, Options{RecallBytes: 1 << 20}), start(t, genesis, Options{})
	defer m.Close()
	defer forgetful.Close()
	ask := func(c command.Command) Receipt {
		toldOf(t, forgetful, 0, c)
		return toldOf(t, m, 0, c)
	}
	add := numbered(call(t, m, "add", `{"key": "a", "amount": 1}`), 1, 1)
	decline := numbered(call(t, m, "add", `{"key": "a", "amount": -9}`), 1, 2)
	stranger := decline
	stranger.By = "mallory"
	added, declined := ask(add), ask(decline)
	if a, d := ask(add), ask(decline); !reflect.DeepEqual(a, added) || !reflect.DeepEqual(d, declined) {
		t.Errorf("the copies got %+v and %+v, after %+v and %+v", a, d, added, declined)
	}
	m.recall.owners[0].byUse.Front().Value.(*recollection).answers[0][9] ^= 1
	for name, c := range map[string]command.Command{"another call": numbered(add, 1, 2), "another name": stranger, "spoilt memory": add} {
		if r := ask(c); r.Reason != protocol.OutOfSequence {
			t.Errorf("%s got %+v", name, r)
		}
	}
	if m.Chain() != forgetful.Chain() || m.Digest() != forgetful.Digest() {
		t.Error("what a machine remembers has changed its hashes")
	}
}

// The sequence expires and begins again in batches that are then undone.
func TestAnAnswerThatWasUndoneIsNotRecalled(t *testing.T) {
	const later = 40 * 24 * 3600 * second
	m := start(t, Genesis{Voters: 1, Module: variant(t, "whole")}, Options{RecallBytes: 1 << 20})
	defer m.Close()
	add := numbered(call(t, m, "add", `{"key": "a", "amount": 1}`), 1, 1)
	add.Deadline = later
	first := toldOf(t, m, 0, add)
	if again := toldOf(t, m, later, add); again.Index == first.Index {
		t.Fatal("the sequence has not expired")
	}
	m.Rewind(first.Index)
	if r := toldOf(t, m, 0, add); r.Outcome != Refused && !reflect.DeepEqual(r, first) {
		t.Errorf("the copy got %+v, after %+v", r, first)
	}
}

func TestRecalledAnswersStayWithinTheirRoom(t *testing.T) {
	const room = 16 << 10
	m := start(t, Genesis{Voters: 1, Module: variant(t, "whole")}, Options{RecallBytes: room})
	defer m.Close()
	add := call(t, m, "add", `{"key": "a", "amount": 1}`)
	recalled := func(id byte, number uint64) bool { return toldOf(t, m, 0, numbered(add, id, number)).Outcome == OK }
	apply(t, m, numbered(add, 1, 1))
	for number := range uint64(1000) {
		apply(t, m, numbered(add, 2, number+1))
	}
	if !recalled(1, 1) || !recalled(2, 1000) || recalled(2, 1) {
		t.Error("a long sequence must give up its own oldest answers")
	}
	for id := range byte(200) {
		apply(t, m, numbered(add, id+3, 1))
	}
	if recalled(1, 1) || !recalled(202, 1) || m.recall.used > room {
		t.Errorf("idle sequences must give way, and %d bytes are used", m.recall.used)
	}
}

func TestOneCallersSequencesPushOutNoOthersAnswers(t *testing.T) {
	m := start(t, Genesis{Voters: 1, Module: variant(t, "whole")}, Options{RecallBytes: 16 << 10})
	defer m.Close()
	add := call(t, m, "add", `{"key": "a", "amount": 1}`)
	flood := add
	add.By, flood.By = "shop", "mallory"
	apply(t, m, numbered(add, 1, 1))
	for id := range byte(200) {
		apply(t, m, numbered(flood, id+1, 1))
	}
	if r := toldOf(t, m, 0, numbered(add, 1, 1)); r.Outcome != OK {
		t.Errorf("the copy got %s", r.Reason)
	}
}

func TestASequencesAnswerOutlastsASnapshot(t *testing.T) {
	m := start(t, Genesis{Voters: 1, Level: release.Highest, Module: variant(t, "whole")}, Options{RecallBytes: 1 << 20})
	defer m.Close()
	add := call(t, m, "add", `{"key": "a", "amount": 1}`)
	first := []Receipt{toldOf(t, m, 0, numbered(add, 1, 1)), toldOf(t, m, 0, numbered(add, 1, 2))}
	loaded := restore(t, save(t, m.Snapshot()), m.options)
	defer loaded.Close()
	for i, want := range first {
		if got := toldOf(t, loaded, 0, numbered(add, 1, uint64(i+1))); got.Outcome != OK || got.Index != want.Index || !bytes.Equal(got.Reply, want.Reply) {
			t.Errorf("the copy got %+v, and the call %+v", got, want)
		}
	}
}

// Below level 5, a snapshot holds how far a sequence has got, and not its answers. So a copy is refused, and the call has run once.
func TestASequencesCallRunsOnceThoughASnapshotForgetsItsAnswer(t *testing.T) {
	m := start(t, Genesis{Voters: 1, Level: 4, Module: variant(t, "whole")}, Options{RecallBytes: 1 << 20})
	defer m.Close()
	add := call(t, m, "add", `{"key": "a", "amount": 1}`)
	apply(t, m, numbered(add, 1, 1))
	loaded := restore(t, save(t, m.Snapshot()), m.options)
	defer loaded.Close()
	if r := toldOf(t, loaded, 0, numbered(add, 1, 1)); r.Outcome != Refused || r.Reason != protocol.OutOfSequence {
		t.Errorf("the copy got %+v", r)
	}
	got, want := toldOf(t, loaded, 0, numbered(add, 1, 2)), toldOf(t, m, 0, numbered(add, 1, 2))
	if got.Outcome != OK || !bytes.Equal(got.Reply, want.Reply) {
		t.Errorf("the next call got %+v, and with no copy before it %+v", got, want)
	}
}
