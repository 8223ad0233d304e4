package machine

import (
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
)

// The grace counts towards no limit, and every copy is told the same time, whatever it asks for.
func TestAReceiptOutlastsItsStatedTimeByItsGrace(t *testing.T) {
	for life, limits := range map[time.Duration]settings.Limits{6 * time.Minute: {LongReceiptBytes: 1}, 25 * time.Hour: {ReceiptBytes: 1}} {
		m := start(t, Genesis{Voters: 1, Module: variant(t, "whole"), Limits: limits, Level: release.Mended}, Options{})
		defer m.Close()
		add := call(t, m, "add", `{"key": "a", "amount": 1}`)
		send := func(id byte, now int64, grace bool) (got Receipt) {
			add.ID, add.Deadline, add.Life, add.Grace = command.ID{id}, now+second, int64(life), grace
			if err := m.Apply(now, [][]byte{add.Append(nil)}, func(_ int, r *Receipt) { got = *r }); err != nil || got.Outcome != OK {
				t.Fatalf("a life of %v: %+v, %v", life, got, err)
			}
			return got
		}
		first := send(1, 0, true)
		send(2, 0, true) // which the other quota has no room for
		end := first.KeptUntil + int64(protocol.Grace)
		if again := send(1, end-1, false); again.Index != first.Index || again.KeptUntil != first.KeptUntil {
			t.Errorf("%+v became %+v", first, again)
		}
		if later := send(1, end, true); later.Index == first.Index {
			t.Errorf("a life of %v: the receipt outlasted its grace", life)
		}
	}
}

func TestBeforeLevel3ALifeWithGraceIsTooLong(t *testing.T) {
	m := start(t, Genesis{Voters: 1, Module: variant(t, "whole"), Level: release.Mended - 1}, Options{})
	defer m.Close()
	add := call(t, m, "add", `{"key": "a", "amount": 1}`)
	add.ID, add.Deadline, add.Life, add.Grace = command.ID{1}, second, second, true
	err := m.Apply(0, [][]byte{add.Append(nil)}, func(_ int, r *Receipt) {
		if r.Reason != protocol.DeadlineTooFar {
			t.Errorf("got %+v", *r)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

// A receipt of level 2 has no grace, and outlasts the raise. The last copy that its sender is told to send may wait that long.
func TestAReceiptOfLevel2OutlastsWhatAResendIsTold(t *testing.T) {
	m := start(t, Genesis{Voters: 1, Module: variant(t, "whole"), Level: release.ChangingVoters}, Options{})
	defer m.Close()
	add := call(t, m, "add", `{"key": "a", "amount": 1}`)
	send := func(now int64) (got Receipt) {
		add.ID, add.Deadline, add.Life, add.Grace = command.ID{1}, now+second, 300*second, release.ReceiptGrace.At(m.Catalog().Level)
		if err := m.Apply(now, [][]byte{add.Append(nil)}, func(_ int, r *Receipt) { got = *r }); err != nil || got.Outcome != OK {
			t.Fatalf("%+v, %v", got, err)
		}
		return got
	}
	first := send(0)
	apply(t, m, command.Command{Body: command.RaiseLevel{Level: release.LowestServed}})
	again := send(second)
	if told := again.SendUntil(); told != first.KeptUntil-int64(protocol.Grace) {
		t.Errorf("the receipt ends at %d, and a resend is told %d", first.KeptUntil, told)
	}
	if last := send(again.SendUntil() + int64(protocol.Grace) - 1); last.Index != first.Index {
		t.Errorf("it ran at %d, and again at %d", first.Index, last.Index)
	}
}
