package consensus

import (
	"log/slog"
	"math/rand/v2"
	"reflect"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// founded returns a history that begins on a log with term 2 at indexes 2 to 5, term 4 at 6 and 7, and 4 committed.
func founded(doubted bool) History {
	term := Era(0).next(rand.New(rand.NewPCG(1, 1)), doubted).firstTerm() + 6
	l := &log{base: Position{1, 1}, terms: []Position{{2, 2}, {4, 6}, {term, 8}}, last: 8}
	return History{}.branch(term, l, 4)
}

func TestWhatAHistoryKeeps(t *testing.T) {
	h := founded(false)
	for p, want := range map[Position]bool{
		{1, 1}: true, {2, 5}: true, {4, 7}: true, {h.Began + 3, 90}: true,
		{2, 6}: false, // an earlier term and a lower index than the founder's last, as in Raft's figure 8
		{3, 6}: false, {4, 8}: false, {5, 7}: false,
		{(EraOf(h.Began) + 2).firstTerm(), 3}: false, // a rival override's
	} {
		if h.Keeps(p) != want {
			t.Errorf("Keeps(%v) is not %v", p, want)
		}
	}
	encoded := h.Append(nil)
	if got, rest, ok := ParseHistory(encoded); !ok || len(rest) > 0 || !reflect.DeepEqual(got, h) {
		t.Errorf("%v came back as %v", h, got)
	}
	if _, _, ok := ParseHistory(encoded[:len(encoded)-1]); ok {
		t.Error("a history that was cut short was accepted")
	}
}

func TestTheEndOfALogGivesWayUnlessADiskWasInDoubt(t *testing.T) {
	for _, doubted := range []bool{false, true} {
		var dropped []uint64
		n := New(Config{
			Self: 2, Voters: 3, Boot: 1, Log: slog.New(slog.DiscardHandler),
			Saved:    Saved{HardState: HardState{Term: 4, Commit: 7}, Base: Position{4, 7}, Terms: []Position{{4, 8}}, Last: 9},
			Send:     func(Packet) {},
			Name:     func(int) string { return "" },
			Released: func() Position { return Position{} },
			Dropped:  func(b Batch) { dropped = append(dropped, b.Index) },
			ReadLog: func(lo, _, _ uint64) []*raftpb.Entry {
				return []*raftpb.Entry{{Term: new(uint64(4)), Index: &lo}}
			},
		})
		h := founded(doubted)
		n.Receive(Packet{From: 1, To: 2, FromBoot: 3, ToBoot: 1, Term: h.Began, History: h, Raft: &raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(1)), To: new(uint64(2)), Term: &h.Began,
		}})
		if parted, wrote := n.Parted() != nil, n.TakeWrites() != nil; parted != doubted || wrote == doubted || (len(dropped) == 2) == doubted {
			t.Errorf("in doubt: %v; parted: %v; wrote: %v; dropped %v", doubted, parted, wrote, dropped)
		}
	}
}

// The founder may have been paused while the others went on in later terms of its era. A voter that comes
// back on an old copy has forgotten that, and vouching for it again must begin another history.
func TestOnlyTheBootsThatElectedAFounderCanAcceptItsRoll(t *testing.T) {
	for boot, counts := range map[uint64]bool{2: true, 22: false} {
		n := New(Config{
			Self: 1, Voters: 3, Boot: 1, CacheBytes: 1 << 20, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler),
			Saved:    Saved{HardState: HardState{Term: 1, Commit: 1}, Base: Position{1, 1}, Last: 1},
			Send:     func(Packet) {},
			Name:     func(int) string { return "" },
			Released: func() Position { return Position{} },
		})
		settle := func() {
			for n.TakeWrites() != nil {
				n.Saved()
			}
		}
		hear := func(boot uint64, m *raftpb.Message) {
			if m != nil {
				m.From, m.Term = new(uint64(2)), new(n.Term())
			}
			n.Receive(Packet{From: 2, FromBoot: boot, To: 1, ToBoot: 1, Standing: Vouched, Term: n.Term(), History: n.History(), Raft: m})
			settle()
		}
		if err := n.Vouch(false); err != nil {
			t.Fatal(err)
		}
		n.BeginHistory("a test")
		settle()
		if hear(2, &raftpb.Message{Type: raftpb.MsgVoteResp.Enum()}); !n.Leads() {
			t.Fatal("two vouched voters of three elected no founder")
		}
		hear(boot, nil)
		n.Tick() // which calls the roll
		settle()
		if hear(boot, &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Index: new(n.Last())}); (n.Commit() == n.Last()) != counts {
			t.Errorf("boot 2 voted and boot %d saved the roll, which committed through %d of %d", boot, n.Commit(), n.Last())
		}
	}
}

// Otherwise a disk from before the last override would halt, although it holds nothing that was lost.
func TestAFounderThatLostItsLogKeepsWhatEarlierHistoriesKept(t *testing.T) {
	earlier := founded(false)
	n := New(Config{
		Self: 1, Voters: 3, Boot: 1, CacheBytes: 1 << 20, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler),
		Saved:    Saved{Blank: true, Doubt: &Doubt{Damaged: true}},
		Send:     func(Packet) {},
		Name:     func(int) string { return "" },
		Released: func() Position { return Position{} },
	})
	settle := func() {
		for n.TakeWrites() != nil {
			n.Saved()
		}
	}
	n.SetSnapshot(SnapshotMeta{Position: Position{earlier.Began, 20}, History: earlier.Pack()})
	if err := n.Vouch(true); err != nil {
		t.Fatal(err)
	}
	settle()
	n.BeginHistory("a test")
	settle()
	n.Receive(Packet{From: 2, FromBoot: 2, To: 1, ToBoot: 1, Standing: Vouched, Term: n.Term(), Raft: &raftpb.Message{
		Type: raftpb.MsgVoteResp.Enum(), From: new(uint64(2)), Term: new(n.Term()),
	}})
	if settle(); !n.Leads() {
		t.Fatal("it was not elected")
	}
	for p, want := range map[Position]bool{{2, 5}: true, {earlier.Began, 20}: true, {2, 6}: false, {earlier.Began, 21}: false} {
		if n.History().Keeps(p) != want {
			t.Errorf("Keeps(%v) is not %v", p, want)
		}
	}
}
