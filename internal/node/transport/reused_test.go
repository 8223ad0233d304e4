package transport

import (
	"testing"

	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/cluster"
)

// A voter that slept through changes still dials one that was removed, and a newcomer has that address now.
func TestAHandshakeThatFailsTakesNoWordBack(t *testing.T) {
	w := newWorld(t, 2, true)
	both, list := w.file, w.stages(1, voters.Voter, voters.Learner)
	w.file.Replicas = both.Replicas[:1]
	sleeper := w.start(1)
	w.file = w.file.Following(list)
	w.start(2).reach(sleeper, "hello")

	if c, err := sleeper.dial(t.Context(), cluster.Replica{Name: "gone", Peer: both.Replicas[1].Peer}, knockPurpose); err == nil {
		c.Close()
		t.Fatal("it took r2 for another")
	}
	if _, known := sleeper.config.Book.File().Number("r2"); !known {
		t.Error("it forgot what r2 had said")
	}
}
