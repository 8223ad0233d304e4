package consensus

import (
	"log/slog"
	"reflect"
	"strconv"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// twinsAfter returns two histories that keep a log through batch 5 of term 2, and drew the same era.
func twinsAfter(era Era) (a, b History) {
	h := History{Began: era.above(1, false).firstTerm() + 3, Kept: []Span{{Last: Position{2, 5}}}}
	return h.marked(11), h.marked(22)
}

func voterOn(saved Saved) Config {
	return Config{
		Self: 1, Voters: 3, Boot: 1, Saved: saved, Log: slog.New(slog.DiscardHandler), Name: strconv.Itoa,
		Send: func(Packet) {}, Released: func() Position { return Position{} }, Dropped: func(Batch) {},
		ReadLog: func(lo, _, _ uint64) []*raftpb.Entry { return []*raftpb.Entry{{Term: &saved.Term, Index: &lo}} },
	}
}

func TestMarksSurviveTheirEncoding(t *testing.T) {
	h, _ := twinsAfter(0)
	if got := h.Pack().Unpack(); !reflect.DeepEqual(got, h) {
		t.Errorf("%v came back as %v", h, got)
	}
}

func TestATwinsSnapshotPartsTheReplica(t *testing.T) {
	ours, twin := twinsAfter(0)
	cfg := voterOn(Saved{HardState: HardState{Term: ours.Began, Commit: 6}, History: ours, Base: Position{ours.Began, 6}, Last: 6})
	snapshot := SnapshotMeta{Position: Position{twin.Began, 6}, Decided: twin.Began, History: twin.Pack()}
	voter, observer := New(cfg), NewFollower(cfg)
	voter.SetSnapshot(snapshot)
	observer.SetSnapshot(snapshot)
	if voter.Parted() == nil || observer.Parted() == nil {
		t.Errorf("a voter parts from %v, and an observer from %v", voter.Parted(), observer.Parted())
	}
}

func TestADiskThatLostItsLogKnowsTheTwinOfItsSnapshot(t *testing.T) {
	ours, twin := twinsAfter(0)
	n := New(voterOn(Saved{Blank: true}))
	n.SetSnapshot(SnapshotMeta{Position: Position{ours.Began, 6}, Decided: ours.Began, History: ours.Pack()})
	if n.MeetTwin(Packet{From: 2, History: ours}) || !n.MeetTwin(Packet{From: 3, History: twin}) || n.Parted() != nil {
		t.Errorf("it takes %v for twins, and parts from %v", n.twins, n.Parted())
	}
	if n.MeetTwin(Packet{From: 2, History: twin}); n.Parted() == nil {
		t.Error("a majority follows the twin, and it goes on")
	}
}

// A voter joins a history before that replaces the end of its log. Raft would take that end for the twin's batches.
func TestAVoterKnowsTheTwinOfAHistoryThatItHasLeft(t *testing.T) {
	ours, twin := twinsAfter(0)
	later, _ := twinsAfter(EraOf(ours.Began))
	n := New(voterOn(Saved{HardState: HardState{Term: ours.Began, Commit: 5}, History: ours, Base: Position{2, 5}, Terms: []Position{{ours.Began, 6}}, Last: 6}))
	n.Receive(Packet{From: 2, FromBoot: 2, ToBoot: 1, Term: later.Began, History: later, Raft: &raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(2)), Term: &later.Began,
	}})
	saved := n.TakeWrites()[0].History
	if saved.Began != later.Began || !Twins(*saved, twin) {
		t.Errorf("it saves the history %v", saved)
	}
	if Twins(*saved, later.with(twin.Marks...)) {
		t.Error("it shuns a voter of its own history, which has left the twin")
	}
}
