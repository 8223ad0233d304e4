package sim

import (
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
)

func TestAnOperatorsCommandsGoBeforeABacklog(t *testing.T) {
	t.Parallel()
	const backlog = 20_000 // three times what the leader orders at once
	atRest(t, 0, func(w *world) {
		door := w.machines[w.lastLeader].boot.replica // so that no network changes their order
		w.runFor(3 * time.Second)
		before, index := door.Index(), map[string]uint64{}
		submit := func(name string, c machine.Command) {
			door.Submit(c.Append(nil), func(r machine.Receipt, err error) {
				if index[name] = r.Index - before; err != nil {
					t.Errorf("%s: %v", name, err)
				}
			})
		}
		for range backlog {
			submit("a call", machine.Command{Kind: machine.Call, Method: "nothing"})
		}
		submit("a client's ping", machine.Command{Kind: machine.Ping})
		submit("a look", machine.Command{Kind: machine.Ping, By: "operator"})
		submit("a decision", machine.Command{Kind: machine.Revoke, By: "operator", Name: "mallory"})
		w.runUntil(10*time.Second, func() bool { return index["a client's ping"] != 0 })
		look, decision := index["a look"], index["a decision"]
		if look == 0 || decision != look+1 || decision > backlog/2 || index["a client's ping"] < backlog {
			t.Errorf("they ran in the places %v", index)
		}
	})
}
