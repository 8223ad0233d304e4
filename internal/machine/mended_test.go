package machine

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/release"
)

// startAt is startBank at a format level.
func startAt(t *testing.T, level int) *Machine {
	m := start(t, Genesis{Voters: 1, Level: level, Module: variant(t, "whole")}, Options{})
	t.Cleanup(m.Close)
	return m
}

// receiptOf applies one command, whatever becomes of it.
func receiptOf(t *testing.T, m *Machine, c command.Command) (receipt Receipt) {
	t.Helper()
	err := m.Apply(m.Time(), [][]byte{c.Append(nil)}, func(_ int, r *Receipt) {
		receipt = *r
		receipt.Reply = bytes.Clone(r.Reply)
	})
	if err != nil {
		t.Fatal(err)
	}
	m.Settle(m.Index())
	return receipt
}

func TestARollbackPassesOverARepeatedUpgrade(t *testing.T) {
	for level, want := range map[int]uint32{release.ChangingVoters: 2, release.Mended: 1} {
		m := startAt(t, level)
		upgrade(t, m, variant(t, "dearer"))
		upgrade(t, m, variant(t, "dearer"))
		if r := receiptOf(t, m, command.Command{Body: command.Rollback{Replaces: 3}}); m.Catalog().Active().Restores != want {
			t.Errorf("at level %d, the rollback got %+v and restores version %d; want %d", level, r, m.Catalog().Active().Restores, want)
		}
	}
}

// Two commands whose fingerprints share their low half are told apart from level 3 on. An older receipt still answers its resend.
func TestAReusedKeyIsToldFromAResend(t *testing.T) {
	m := startAt(t, release.ChangingVoters)
	var first, second command.Command
	for seen, amount := map[uint32]command.Command{}, 1; first.Body == nil; amount++ {
		second = call(t, m, "add", `{"key": "a", "amount": %d}`, amount)
		low := uint32(xxh3.HashSeed(second.Append(nil)[1:], m.seed+uint64(command.KindCall)))
		first, seen[low] = seen[low], second
	}
	send := func(c command.Command, id byte) Receipt {
		c.ID[0], c.Deadline = id, 60e9
		return receiptOf(t, m, c)
	}
	narrow := send(first, 1)
	if r := send(second, 1); r.Index != narrow.Index {
		t.Errorf("at level 2 the other command got %+v, and must get the first one's receipt as it always has", r)
	}
	apply(t, m, command.Command{Body: command.RaiseLevel{Level: release.Mended}})
	wide := send(first, 2)
	m = restore(t, save(t, m.Snapshot()), m.options)
	defer m.Close()
	if r := send(second, 2); r.Reason != protocol.IDReused {
		t.Errorf("at level 3 the other command got %+v", r)
	}
	for i, want := range []Receipt{narrow, wide} {
		if r := send(first, byte(i+1)); !reflect.DeepEqual(r, want) {
			t.Errorf("a resend got %+v, want %+v", r, want)
		}
	}
}

// From level 3 on, a stuck record can be replaced or deleted, before or after the sweep has counted it.
func TestAStuckRecordCanBeRemoved(t *testing.T) {
	m := startAt(t, release.ChangingVoters)
	for _, key := range []string{"a", "b", "c", "d"} {
		apply(t, m, call(t, m, "set", `{"key": %q, "note": "panic"}`, key))
	}
	upgrade(t, m, variant(t, "tenths"))
	expect := func(method, key, reason string, stuck ...string) {
		t.Helper()
		r, g := receiptOf(t, m, call(t, m, method, `{"key": %q}`, key)), m.Catalog().Migration
		if r.Reason != reason || int(g.Stuck) != len(stuck) || !slices.Equal(slices.Sorted(slices.Values(g.StuckKeys)), stuck) || g.Swept() != (len(stuck) > 0) {
			t.Fatalf("%s %s got %q, and left %+v; want %q and %q", method, key, r.Reason, g, reason, stuck)
		}
	}
	expect("remove", "a", protocol.RecordStuck)
	apply(t, m, command.Command{Body: command.RaiseLevel{Level: release.Mended}})
	expect("remove", "a", "")
	apply(t, m, command.Command{Body: command.Sweep{}})
	expect("add", "b", protocol.RecordStuck, "b", "c", "d")
	expect("set", "b", "", "c", "d")
	expect("add", "b", "", "c", "d")
	expect("remove", "d", "", "c")
	if apply(t, m, call(t, m, "remove", `{"key": "c"}`)); m.Catalog().Migration != nil {
		t.Errorf("the migration goes on: %+v", m.Catalog().Migration)
	}
}
