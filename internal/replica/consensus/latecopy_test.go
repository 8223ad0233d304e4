package consensus

import (
	"log/slog"
	"testing"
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
