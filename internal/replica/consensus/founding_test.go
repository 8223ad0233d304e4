package consensus

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// A term must never wrap around, however many overrides there have been.
func TestTheLastEraTakesNoOverride(t *testing.T) {
	term := EraOf(math.MaxUint64).firstTerm() + 5
	n := New(Config{
		Self: 1, Voters: 3, Boot: 1, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler), Send: func(Packet) {},
		Saved: Saved{HardState: HardState{Term: term, Commit: 1}, Base: Position{term, 1}, Last: 1},
	})
	if err := n.Vouch(true); err == nil {
		t.Error("it was vouched for")
	}
	if n.BeginHistory("a test"); n.Term() != term || n.campaign.term != 0 {
		t.Errorf("its term went from %d to %d, and it founds in %d", term, n.Term(), n.campaign.term)
	}
}

// A leader may hand over by its memory of an earlier boot's log. Only a founder votes for itself in an era of which it has no batch.
func TestAHandOverMakesNoCandidateOfAVoterThatMissedTheOverride(t *testing.T) {
	term := Era(0).above(1, false).firstTerm() + 3
	n := New(Config{
		Released: func() Position { return Position{} }, Name: strconv.Itoa,
		Self: 1, Voters: 3, Boot: 1, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler), Send: func(Packet) {},
		Saved: Saved{HardState: HardState{Term: 2, Commit: 5}, Base: Position{2, 5}, Last: 5},
	})
	n.Receive(Packet{From: 2, FromBoot: 20, ToBoot: 1, Standing: Proven, Term: term, Raft: &raftpb.Message{
		Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(2)), Term: &term,
	}})
	if n.foundedInVain() {
		t.Errorf("it campaigns in term %d, and passes for the founder", n.Term())
	}
}
