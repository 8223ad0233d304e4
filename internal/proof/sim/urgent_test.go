package sim

import (
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
)

func TestAnOperatorsCommandsGoBeforeABacklog(t *testing.T) {
	t.Parallel()
	t.Run("at the leader", func(t *testing.T) { goBeforeABacklog(t, func(leader int) int { return leader }) })
	t.Run("at a follower", func(t *testing.T) { goBeforeABacklog(t, func(leader int) int { return leader%7 + 1 }) })
}

func goBeforeABacklog(t *testing.T, doorFor func(leader int) int) {
	const backlog = 20_000 // three times what the leader orders at once
	atRest(t, 0, func(w *world) {
		w.jitter = 0 // which would reorder the packets of one link, as TCP never does
		door := w.machines[doorFor(w.lastLeader)].boot.replica
		w.runFor(3 * time.Second)
		before, index := door.Index(), map[string]uint64{}
		submit := func(name string, c command.Command) {
			door.Submit(c.Append(nil), func(r machine.Receipt, err error) {
				if index[name] = r.Index - before; err != nil {
					t.Errorf("%s: %v", name, err)
				}
			})
		}
		for range backlog {
			submit("a call", command.Command{Body: command.Call{Method: "nothing"}})
		}
		submit("a client's ping", command.Command{Body: command.Ping{}})
		submit("a look", command.Command{By: "operator", Body: command.Ping{}})
		submit("a decision", command.Command{By: "operator", Body: command.Revoke{Name: "mallory"}})
		w.runUntil(10*time.Second, func() bool { return index["a client's ping"] != 0 })
		look, decision := index["a look"], index["a decision"]
		if look == 0 || decision != look+1 || decision > backlog/2 || index["a client's ping"] < backlog {
			t.Errorf("they ran in the places %v", index)
		}
	})
}
