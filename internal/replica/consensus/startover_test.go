package consensus

import (
	"log/slog"
	"math/rand/v2"
	"strconv"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// outcast returns voter 1 of five, with the term of an override, a witness, and a log that ends at {4, 7} and is final through 6.
func outcast(term uint64) *Node {
	return New(Config{
		Self: 1, Voters: 5, Boot: 1, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler),
		Released: func() Position { return Position{} }, Name: strconv.Itoa, Send: func(Packet) {},
		ReadLog: func(lo, _, _ uint64) []*raftpb.Entry { return []*raftpb.Entry{{Term: new(uint64(4)), Index: &lo}} },
		Saved: Saved{
			HardState: HardState{Term: term, Commit: 6}, Base: Position{4, 6}, Terms: []Position{{4, 7}}, Last: 7,
			Witness: &Witness{Term: term, Last: Position{4, 7}, Commit: Position{4, 6}},
		},
	})
}

// hearMajority has voters 3 to 5 serve in another history, seven terms after its first, until n gives way. It returns n's last write.
func hearMajority(n *Node, h History) (last Write) {
	for boot := n.Boot(); n.Boot() == boot && n.Parted() == nil && n.ticks < 2*outcastTicks; {
		for voter := 3; voter <= 5; voter++ {
			n.Receive(Packet{From: voter, FromBoot: 3, Standing: Proven, Term: h.Began + 7, History: h})
		}
		n.Tick()
		for writes := n.TakeWrites(); writes != nil; writes = n.TakeWrites() {
			last = writes[len(writes)-1]
			n.Saved()
		}
	}
	return last
}

// The majority's latest term is the lowest that it may take, whatever a laggard's is: it may have voted in any before.
func TestAVoterThatStartsOverTakesTheLatestTermAndNoWitness(t *testing.T) {
	for _, laggard := range []uint64{3, 5} {
		n, h := outcast(founded(false).Began), History{Began: 2}
		n.Receive(Packet{From: 2, FromBoot: 2, Standing: Unproven, Term: laggard, History: h})
		w := hearMajority(n, h)
		if n.Parted() != nil || n.Boot() == 1 || n.Term() != 9 {
			t.Errorf("beside a laggard in term %d, it has term %d and boot %d; parted: %v", laggard, n.Term(), n.Boot(), n.Parted() != nil)
		} else if n.Voice() != (Voice{Standing: Unproven}) || *w.Witness != (Witness{}) || w.Hard.Term != 9 {
			t.Errorf("it has the voice %v, and saved %v with the witness %v", n.Voice(), w.Hard, w.Witness)
		}
	}
}

// That leader may have made an inherited batch final, which the majority has replaced. Rule 3 would not see it.
func TestAVoterThatFollowedAnOverridesLeaderDoesNotStartOver(t *testing.T) {
	h := founded(false)
	n := outcast(h.Began)
	n.Receive(Packet{From: 2, FromBoot: 2, ToBoot: 1, Term: h.Began, History: h, Raft: &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(2)), Term: &h.Began, LogTerm: new(uint64(4)), Index: new(uint64(7)), Commit: new(uint64(7)),
	}})
	if n.Commit() != 7 {
		t.Fatal("it did not follow")
	}
	rival := History{Began: h.Began - 2<<electionBits, Kept: []Span{{0, Position{5, 7}}}}
	if hearMajority(n, rival); n.Parted() == nil {
		t.Errorf("it goes on in term %d, with a batch that only the history of term %d made final", n.Term(), n.History().Began)
	}
}
