package consensus

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// Doubt says that a disk may have lost writes that it had acknowledged. It lasts
// until a boot on that disk is proven.
type Doubt struct {
	// Damaged is true if the loss is certain, and such a disk counts as blank.
	// Otherwise it may hold a mere torn write, as any power cut can leave.
	Damaged bool `json:"damaged"`
	// After is a batch up to which the log is whole.
	After uint64 `json:"after"`
	Cause string `json:"cause"`
}

func (d *Doubt) damaged() bool { return d != nil && d.Damaged }

// Doubt returns what this voter's disk may have lost, or nil once it has caught up.
func (n *Node) Doubt() *Doubt {
	if n.Standing() == Proven {
		return nil
	}
	return n.cfg.Saved.Doubt
}

// LeftWitness names another machine on which a witness of this voter may still count, or is empty (rule 18).
// The roll that proves this boot retires that witness. An override cannot, since the voters that miss it never see its roll.
func (n *Node) LeftWitness() string {
	if n.Standing() == Proven {
		return ""
	}
	return n.cfg.Saved.LeftWitness
}

// checkVouchable says why an operator's word for this disk cannot be taken, if it cannot.
func (n *Node) checkVouchable(acceptLoss bool) error {
	switch doubt := n.Doubt(); {
	case n.Standing() == Blank && !doubt.damaged():
		return errors.New("its disk was found empty, so there is nothing to vouch for")
	case doubt != nil && !acceptLoss:
		return fmt.Errorf("%s. That may lose answered commands, and the loss was not accepted", doubt.Cause)
	case n.LeftWitness() != "" && !acceptLoss:
		return fmt.Errorf("it may have left a witness on %s, with which the missing voters could carry on the old history. "+
			"Reboot that machine, or delete /dev/shm/rulebook-* there, and then use force", n.LeftWitness())
	}
	return nil
}

// resumeFromSnapshot restarts a log that no longer reaches this voter's own snapshot.
// A snapshot holds only final batches, so the answers in it need not be lost with the
// log's end, and no leader may order other batches in their place. A log that was lost
// whole took its history with it, and the snapshot has that too.
func (n *Node) resumeFromSnapshot() {
	if n.snapshot.Index <= n.hard.Commit || n.Holds(n.snapshot.Position) {
		return
	}
	if h := n.snapshot.History.Unpack(); EraOf(h.Began) > EraOf(n.history.Began) {
		if !n.join(h, n.log.position(n.hard.Commit)) {
			return
		}
		n.save(Write{History: new(n.history)})
	}
	_ = n.raft.Step(&raftpb.Message{ // neither this nor the next can fail
		Type: raftpb.MsgSnap.Enum(), From: new(uint64(n.cfg.Self)),
		Term: new(max(n.hard.Term, n.snapshot.Term, n.snapshot.Decided, n.history.Began)), Snapshot: n.log.snapshotAt(n.snapshot.Position),
	})
	_ = n.raft.ForgetLeader()
	n.drain()
}
