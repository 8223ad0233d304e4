package sim

import (
	"math"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/internal/replica"
)

func TestALearnersKeyCannotCallInAnothersName(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, withALearner, func(s *story) {
		leader, forged := s.machines[s.lastLeader], s.newCall("balance", args{From: "2"})
		before := leader.boot.replica.Status().Index
		forged.By = "back-office"
		s.impersonate(4, leader, func(p *replica.Packet) {
			p.Parcels.Term, p.Parcels.Data = p.Term, parcelOf(p.FromBoot, 1, forged.Append(nil))
		})
		if s.runFor(time.Second); leader.boot.replica.Status().Index > before {
			t.Error("the forged call was ordered")
		}
	})
}

// A learner that is some terms ahead can follow only after an election, and a thief can say that it is.
func TestALearnersKeyCannotCauseAnElection(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the leader has called an election") {
		return
	}
	withThreeVoters(t, withALearner, func(s *story) {
		s.runFor(3 * time.Second)
		leader := s.machines[s.lastLeader]
		term := leader.disk.Term
		s.impersonate(4, leader, func(p *replica.Packet) {
			p.Raft = &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Term: new(p.Term + 1)}
		})
		if s.runFor(time.Second); leader.disk.Term != term {
			t.Error("the leader has called an election")
		}
	})
}

// No election can follow the last term, so a cluster that takes it stops.
func TestARemovedVotersKeyGivesNoTermToAVoterThatMissedTheRemoval(t *testing.T) {
	if t.Parallel(); known.Bug(t, "r2 has taken the last term") {
		return
	}
	opening := []string{"admit via r1", `until r4 say "serving"`, "promote r4 via r1", "settled 4", "admit via r1", `until r5 say "serving"`, "promote r5 via r1", "settled 5",
		"part r2", "wait 1s", "remove r3 via r1", "wait 5s"}
	withThreeVoters(t, opening, func(s *story) {
		r2 := s.machines[2]
		s.impersonate(3, r2, func(p *replica.Packet) {
			p.Raft = &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Term: new(uint64(math.MaxUint64))}
		})
		if s.runFor(50 * time.Millisecond); r2.disk.Term == math.MaxUint64 {
			t.Fatal("r2 has taken the last term")
		}
	})
}
