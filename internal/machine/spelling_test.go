package machine

import (
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/release"
)

// Protobuf libraries write out a zero that is marked as present. JSON and the Go client leave it out.
func TestAResendIsKnownHoweverItsArgumentsAreSpelt(t *testing.T) {
	m := start(t, Genesis{Voters: 1, Level: release.ChangingVoters, Module: variant(t, "whole")}, Options{})
	defer m.Close()
	plain, other := call(t, m, "add", `{"key": "a"}`), call(t, m, "add", `{"key": "b"}`)
	spelt, padded := plain, plain
	spelt.Args, padded.Args = []byte(string(plain.Args)+"\x10\x00"), []byte(string(plain.Args)+"\x10\x80\x00")
	other.Args = append(other.Args, 0x10, 0)
	send := func(id byte, c Command) Receipt {
		c.ID[0], c.Deadline = id, 60e9
		return receiptOf(t, m, c)
	}
	early := send(1, spelt)
	if r := send(1, plain); r.Reason != protocol.IDReused {
		t.Errorf("at level 2 it got %+v, and must be refused as it always has been", r)
	}
	apply(t, m, Command{Kind: RaiseLevel, Level: release.Mended})
	if r := send(1, spelt); r.Outcome != OK || r.Index != early.Index {
		t.Errorf("a resend across the raise got %+v", r)
	}
	spellings := []Command{plain, spelt, padded}
	for i, first := range spellings {
		want := send(byte(2+i), first)
		for _, again := range spellings {
			if r := send(byte(2+i), again); r.Outcome != OK || r.Index != want.Index {
				t.Errorf("after %x, %x got %+v", first.Args, again.Args, r)
			}
		}
		if r := send(byte(2+i), other); r.Reason != protocol.IDReused {
			t.Errorf("other arguments got %+v", r)
		}
	}
}
