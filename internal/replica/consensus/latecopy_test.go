package consensus

import (
	"log/slog"
	"strconv"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// A snapshot and a log that belong to different histories must not be used together, by a voter or by an observer.
func TestASnapshotThatContradictsTheLogPartsTheReplica(t *testing.T) {
	began := Era(0).above(1, false).firstTerm() + 3
	later := History{Began: began, Kept: []Span{{Last: Position{2, 5}}}}
	shared := Saved{HardState: HardState{Term: 2, Commit: 5}, Base: Position{2, 4}, Terms: []Position{{2, 5}}, Last: 5}
	lost := Saved{HardState: HardState{Term: 2, Commit: 9}, Base: Position{2, 4}, Terms: []Position{{2, 5}}, Last: 9}
	kept := Saved{HardState: HardState{Term: began, Commit: 9}, History: later, Base: Position{2, 4}, Terms: []Position{{2, 5}, {began, 6}}, Last: 9}
	for name, c := range map[string]struct {
		saved    Saved
		snapshot SnapshotMeta
		parts    bool
	}{
		"a lost snapshot within the new log": {kept, SnapshotMeta{Position: Position{2, 7}}, true},
		"a kept snapshot within the new log": {kept, SnapshotMeta{Position: Position{2, 5}}, false},
		"a new snapshot within a lost log":   {lost, SnapshotMeta{Position: Position{2, 5}, Decided: began, History: later.Pack()}, true},
		"a new snapshot within a kept log":   {shared, SnapshotMeta{Position: Position{2, 5}, Decided: began, History: later.Pack()}, false},
	} {
		cfg := Config{Self: 1, Voters: 3, Boot: 1, Saved: c.saved, Log: slog.New(slog.DiscardHandler)}
		voter, observer := New(cfg), NewFollower(cfg)
		voter.SetSnapshot(c.snapshot)
		observer.SetSnapshot(c.snapshot)
		if (voter.Parted() != nil) != c.parts || (observer.Parted() != nil) != c.parts {
			t.Errorf("with %s, a voter parts from %v, and an observer from %v", name, voter.Parted(), observer.Parted())
		}
	}
}

// A snapshot of a higher era may only be ahead of the log. If it is a rival's, the log's next final batch shows that.
func TestARivalsSnapshotPartsTheReplicaOnceItsLogGoesOn(t *testing.T) {
	kept := []Span{{Last: Position{2, 5}}}
	ours, rival := History{Began: Era(0).above(1, false).firstTerm() + 3, Kept: kept}, History{Began: Era(0).above(2, false).firstTerm() + 3, Kept: kept}
	snapshot := SnapshotMeta{Position: Position{rival.Began, 6}, Decided: rival.Began, History: rival.Pack()}
	cfg := Config{
		Self: 1, Voters: 3, Boot: 1, Log: slog.New(slog.DiscardHandler), Name: strconv.Itoa, Send: func(Packet) {}, Released: func() Position { return Position{} },
		Saved: Saved{HardState: HardState{Term: ours.Began, Commit: 5}, History: ours, Base: Position{2, 5}, Last: 5},
	}

	observer := NewFollower(cfg)
	observer.SetSnapshot(snapshot)
	if observer.Append([]Batch{{Position: Position{ours.Began, 7}}}); observer.Parted() == nil || observer.Last() != 6 {
		t.Errorf("the observer's log goes on to %d, and it parts from %v", observer.Last(), observer.Parted())
	}

	voter := New(cfg)
	voter.SetSnapshot(snapshot)
	voter.Receive(Packet{From: 2, FromBoot: 2, ToBoot: 1, Term: ours.Began, History: ours, Raft: &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(2)), Term: &ours.Began, LogTerm: new(uint64(2)), Index: new(uint64(5)),
		Entries: []*raftpb.Entry{{Term: &ours.Began, Index: new(uint64(6))}}, Commit: new(uint64(6)),
	}})
	if voter.Tick(); voter.Parted() == nil {
		t.Errorf("the voter has committed through %d, and goes on", voter.Commit())
	}
}
