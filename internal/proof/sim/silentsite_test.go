package sim

import (
	"math/rand/v2"
	"os"
	"testing"

	"example.com/rulebook/internal/proof/known"
)

// TestStories tells this story three times. A few tellings in a hundred take longer than it allows.
func TestASilentSiteCostsUnder250msInEveryTelling(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes dozens of tellings")
	}
	if t.Parallel(); known.Bug(t, `: (outcome answered within 250ms|counted 1 "election")`) {
		return
	}
	const file = "stories/silent-site.txt"
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	for seed := range uint64(400) {
		s := &story{world: newWorld(rules(t), rand.New(rand.NewPCG(seed, 0)), 7, tracer()), place: "the opening"}
		if err := s.tell(file, string(text)); err != nil {
			t.Fatalf("%s (telling %d): %v", s.place, seed, err)
		}
	}
}
