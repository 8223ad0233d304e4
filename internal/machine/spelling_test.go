package machine

import (
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/release"
)

// Protobuf libraries write out a zero that is marked as present. JSON and the Go client leave it out.
func TestAResendIsKnownHoweverItsArgumentsAreSpelt(t *testing.T) {
	m := start(t, Genesis{Voters: 1, Level: release.ChangingVoters, Module: variant(t, "whole")}, Options{})
	defer m.Close()
	plain, other := call(t, m, "add", `{"key": "a"}`), call(t, m, "add", `{"key": "b"}`)
	respelt := func(c command.Command, more string) command.Command {
		amend(&c, func(call *command.Call) { call.Args = []byte(string(call.Args) + more) })
		return c
	}
	spelt, padded, other := respelt(plain, "\x10\x00"), respelt(plain, "\x10\x80\x00"), respelt(other, "\x10\x00")
	send := func(id byte, c command.Command) Receipt {
		c.ID[0], c.Deadline = id, 60e9
		return receiptOf(t, m, c)
	}
	early := send(1, spelt)
	if r := send(1, plain); r.Reason != protocol.IDReused {
		t.Errorf("at level 2 it got %+v, and must be refused as it always has been", r)
	}
	apply(t, m, command.Command{Body: command.RaiseLevel{Level: release.Mended}})
	if r := send(1, spelt); r.Outcome != OK || r.Index != early.Index {
		t.Errorf("a resend across the raise got %+v", r)
	}
	spellings := []command.Command{plain, spelt, padded}
	for i, first := range spellings {
		want := send(byte(2+i), first)
		for _, again := range spellings {
			if r := send(byte(2+i), again); r.Outcome != OK || r.Index != want.Index {
				t.Errorf("after %x, %x got %+v", argsOf(first), argsOf(again), r)
			}
		}
		if r := send(byte(2+i), other); r.Reason != protocol.IDReused {
			t.Errorf("other arguments got %+v", r)
		}
	}
}
