package machine

import (
	"math"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
)

// hoard sends a command in a name under new ids until it is refused for want of room, and returns how often it ran.
func hoard(t *testing.T, m *Machine, by string, c command.Command) (ran int) {
	t.Helper()
	return fill(t, m, by, c, math.MaxInt)
}

// fill is hoard, for at most so many calls.
func fill(t *testing.T, m *Machine, by string, c command.Command, most int) (ran int) {
	t.Helper()
	for c.By, c.Deadline = by, m.Time()+second; ran < most; ran++ {
		c.ID = command.ID{1, byte(m.Index()), byte(m.Index() >> 8)}
		if r := receiptOf(t, m, c); r.Reason == protocol.ReceiptsFull {
			return ran
		} else if r.Outcome != OK {
			t.Fatalf("%s got %+v", by, r)
		}
	}
	return ran
}

func TestOneCallerCannotFillTheReceiptsOfAll(t *testing.T) {
	const quota = 8 << 10
	m := start(t, Genesis{Voters: 1, Level: release.Mended - 1, Module: variant(t, "whole"), Limits: settings.Limits{ReceiptBytes: quota}}, Options{})
	defer m.Close()
	add := call(t, m, "add", `{"key": "a", "amount": 1}`)
	hogged := hoard(t, m, "mallory", add)
	if ran := hoard(t, m, "shop", add); ran != 0 {
		t.Errorf("at level 2 the other caller ran %d calls, and must be refused as it always was", ran)
	}
	apply(t, m, command.Command{Body: command.RaiseLevel{Level: release.Mended}})
	loaded := restore(t, save(t, m.Snapshot()), m.options)
	defer loaded.Close()
	for _, m := range []*Machine{m, loaded} {
		if ran := hoard(t, m, "mallory", add); ran != 0 {
			t.Errorf("the caller that holds the whole quota ran %d more calls", ran)
		}
		if ran := hoard(t, m, "shop", add); ran < hogged/12 {
			t.Errorf("the other caller ran %d calls, after the first had run %d", ran, hogged)
		}
		if used := m.Usage().ReceiptBytes; used > quota+quota/settings.Overdraft {
			t.Errorf("the receipts take %d bytes", used)
		}
	}
	if m.Digest() != loaded.Digest() {
		t.Error("a machine that was loaded from a snapshot judged otherwise")
	}
}

func TestARevokedNamesSequencesGiveBackTheirRoom(t *testing.T) {
	const sequences = 32
	m := start(t, Genesis{Voters: 1, Level: release.Mended - 1, Module: variant(t, "whole"), Limits: settings.Limits{LongReceiptBytes: sequences << 12}}, Options{})
	defer m.Close()
	first := call(t, m, "add", `{"key": "a", "amount": 1}`)
	first.Sequence = 1
	hoard(t, m, "mallory", first)
	apply(t, m, command.Command{By: "operator", Body: command.Revoke{Name: "mallory"}})
	ran := hoard(t, m, "shop", first)
	if ran != sequences/settings.Overdraft {
		t.Errorf("at level 2 another caller began %d sequences, and must have only the overdraft as it always had", ran)
	}
	apply(t, m, command.Command{Body: command.RaiseLevel{Level: release.Mended}})
	if used, want := m.Usage().LongReceiptBytes, uint64(sequences<<8+ran<<12); used != want {
		t.Errorf("%d bytes count against the quota, want %d", used, want)
	}
	if ran += hoard(t, m, "shop", first); ran < sequences-sequences/16 || ran > sequences {
		t.Errorf("another caller began %d sequences, in a quota of %d", ran, sequences)
	}
}
