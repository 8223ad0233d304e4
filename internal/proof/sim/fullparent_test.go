package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
)

// An observer that takes no more of the log has nothing for its children, however few batches it has missed.
func TestObserversLeaveAParentWithAHungDisk(t *testing.T) {
	t.Parallel()
	atRest(t, 0, func(w *world) {
		for _, name := range []string{"parent", "child"} {
			h := &host{w: w, home: 2, disk: image{blank: true}, sizes: w.machines[2].sizes, who: cluster.Replica{Name: name, Site: "D"}}
			w.observers, w.byName[name] = append(w.observers, h), h
			h.start()
			w.settleObservers()
		}
		parent, child, leader := w.observers[0], w.observers[1], w.machines[w.lastLeader]
		if path := child.boot.replica.Status().FedBy; path[len(path)-1] != "parent" {
			t.Fatalf("the child is fed by %v", path)
		}
		parent.mayHalt, parent.diskStalledUntil = true, year
		random, cmd := rand.NewChaCha8([32]byte{}), command.Call{Method: "nothing", Args: make([]byte, 64<<10)}
		for range 1100 {
			random.Read(cmd.Args)
			leader.boot.replica.Submit(command.Encode(cmd), func(machine.Receipt, error) {})
			w.runFor(10 * time.Millisecond)
		}
		w.runFor(3 * time.Second)
		w.mustAnswer(child)
		parent.crash()
	})
}
