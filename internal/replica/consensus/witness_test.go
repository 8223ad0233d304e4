package consensus

import (
	"log/slog"
	"math/rand/v2"
	"strconv"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// claimed is the commit of the witnesses here.
var claimed = Position{2, 3}

// restarted is voter 2 of three. Its disk has voted for voter 1 in term 3, and ends at batch 5 of term 2.
func restarted(w Witness, send func(Packet)) *Node {
	return New(Config{
		Released: func() Position { return Position{} }, Name: strconv.Itoa, Send: send,
		Self: 2, Voters: 3, Boot: 2, CacheBytes: 1 << 20, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler),
		Saved: Saved{HardState: HardState{Term: 3, Vote: 1, Commit: 5}, Base: Position{2, 5}, Last: 5, Witness: &w},
	})
}

func TestOnlyADiskThatIsNotBehindItsWitnessPasses(t *testing.T) {
	for name, c := range map[string]struct {
		Witness
		passes bool
	}{
		"the same":                   {Witness{3, 1, Position{2, 5}, claimed}, true},
		"ahead by a batch":           {Witness{3, 1, Position{2, 4}, claimed}, true},
		"ahead by a vote":            {Witness{3, 0, Position{2, 5}, claimed}, true},
		"behind by a batch":          {Witness{3, 1, Position{2, 6}, claimed}, false},
		"behind by a term":           {Witness{4, 0, Position{2, 5}, claimed}, false},
		"with another vote":          {Witness{3, 3, Position{2, 5}, claimed}, false},
		"longer, on an older branch": {Witness{3, 1, Position{3, 4}, claimed}, false},
	} {
		n, next := restarted(c.Witness, nil), Witness{}
		if c.passes {
			next = Witness{3, 1, Position{2, 5}, claimed}
		}
		if got := *n.TakeWrites()[0].Witness; n.Voice().Claim != next.Commit || got != next {
			t.Errorf("%s: it claims %v, and leaves the witness %v", name, n.Voice().Claim, got)
		}
	}
}

// Otherwise a copy without the batch would pass too.
func TestABatchFoundAheadOfTheWitnessIsNotedBeforeItIsAcknowledged(t *testing.T) {
	sent := 0
	n := restarted(Witness{3, 1, Position{2, 4}, claimed}, func(Packet) { sent++ })
	n.Receive(Packet{From: 1, FromBoot: 1, To: 2, ToBoot: 2, Standing: Proven, Raft: &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(1)), Term: new(uint64(3)), LogTerm: new(uint64(2)), Index: new(uint64(5)),
	}})
	if n.TakeWrites(); sent != 0 {
		t.Error("it answered before its witness was written")
	}
	if n.Saved(); sent != 1 {
		t.Errorf("it sent %d answers", sent)
	}
}

func TestADoubtEndsAnEarlierClaim(t *testing.T) {
	for doubted, want := range map[Position]Standing{{}: Proven, claimed: Proven, {2, 4}: Unproven, {3, 2}: Unproven} {
		q := Quorum{rolls: rolls{{Seats: []Seat{{Voter: 1, Doubted: doubted}}}}}
		if got := q.Weigh(1, Voice{Unproven, claimed}); got != want {
			t.Errorf("after a doubt at %v, a claim of %v weighs %d", doubted, claimed, got)
		}
	}
}

func TestWitnessedAcknowledgementsCountOnlyOnceARollNamesThem(t *testing.T) {
	l := newLeader(t)
	l.Propose([]byte{1})
	acknowledge := func() {
		for _, from := range []int{2, 3} {
			l.Receive(Packet{From: from, FromBoot: uint64(from), To: 1, ToBoot: 1, Standing: Unproven, Claim: Position{1, 1}, Raft: &raftpb.Message{
				Type: raftpb.MsgAppResp.Enum(), From: new(uint64(from)), Term: new(l.Term()), Index: new(l.Last()),
			}})
		}
	}
	if acknowledge(); l.Commit() != 1 {
		t.Errorf("with no roll, they committed through %d", l.Commit())
	}
	l.Tick()
	if acknowledge(); l.Commit() != l.Last() {
		t.Errorf("with a roll, they committed through %d of %d", l.Commit(), l.Last())
	}
}
