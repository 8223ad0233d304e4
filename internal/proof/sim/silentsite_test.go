package sim

import (
	"os"
	"slices"
	"testing"
	"time"
)

// TestStories tells this story three times. That is too few to show a split vote.
func TestASilentSiteCostsUnder250msInEveryTelling(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes hundreds of tellings")
	}
	t.Parallel()
	const file = "stories/silent-site.txt"
	text := string(must(os.ReadFile(file)))
	for seed := range uint64(400) {
		s := newStory(t, text, seed)
		if err := s.tell(file, text); err != nil {
			t.Fatalf("%s (telling %d): %v", s.place, seed, err)
		}
	}
}

// Should an election need a second round, that must still end within the promised second.
func TestASilentSiteCostsUnderASecondAndMostlyUnder250ms(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes hundreds of tellings")
	}
	t.Parallel()
	var waits []time.Duration
	for seed := range uint64(400) {
		s := newStory(t, "", seed)
		err := s.open(func() {
			for _, s.place = range []string{"drop appends from r1 to r3 r6", "send via r1", "part r1 r4 r7"} {
				s.do(s.place)
			}
			silentAt := s.now
			s.do("send via r3")
			s.do("outcome answered within 998ms") // and 2 ms have passed
			waits = append(waits, s.now-silentAt)
			s.heal(line{})
			s.audit()
		})
		if err != nil {
			t.Fatalf("telling %d: %v", seed, err)
		}
	}
	slices.Sort(waits)
	usual := waits[len(waits)*95/100-1]
	t.Logf("95%% waited at most %v, and the longest %v", usual, waits[len(waits)-1])
	if usual > 250*time.Millisecond {
		t.Error("that is over 250 ms")
	}
}
