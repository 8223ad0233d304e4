package consensus

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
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
	if n.BeginHistory("a test"); n.Term() != term || n.firstTerm != 0 {
		t.Errorf("its term went from %d to %d, and it founds in %d", term, n.Term(), n.firstTerm)
	}
}
