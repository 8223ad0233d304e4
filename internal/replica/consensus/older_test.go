package consensus

import (
	"math/rand/v2"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// The library tracks a leader's own acknowledgements too, and panics if it is prompted to send to itself.
func TestALeaderSendsWhatItHasFetchedOnlyToOthers(t *testing.T) {
	cfg := voterOn(Saved{HardState: HardState{Term: 4, Commit: 7}, Base: Position{4, 7}, Last: 7})
	cfg.Rand = rand.New(rand.NewPCG(1, 1))
	n := New(cfg)
	n.step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(2)), Term: new(uint64(4))})
	for _, from := range []uint64{2, 3} {
		n.step(&raftpb.Message{Type: raftpb.MsgVoteResp.Enum(), From: &from, Term: new(uint64(5))})
	}
	if n.Fetched(8, n.log.cached(8, 9, 0)); !n.Leads() {
		t.Error("it does not lead")
	}
}
