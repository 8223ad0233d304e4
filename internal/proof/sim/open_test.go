package sim

import (
	"os"
	"regexp"
	"testing"
	"time"

	"example.com/rulebook/internal/proof/known"
)

// Those stories end where they fail, before their audit. Whatever the history is then called, it must keep every answer.
func TestAFoundersLateReturnLosesNoAnswer(t *testing.T) {
	t.Parallel()
	lastName := regexp.MustCompile(`history (.*) 1\npay 3\n$`)
	for _, name := range []string{"is-cut-off-and-restarts", "returns-after-a-removal", "returns-in-a-long-vacancy", "returns-while-a-voter-is-away"} {
		file := "stories/founder-" + name + ".txt"
		text := lastName.ReplaceAllString(string(must(os.ReadFile(file))), "until $1 say \"serving\"\npay 3\n")
		for seed := range uint64(tellings) {
			s := newStory(t, text, seed)
			if err := s.tell(file, text); err != nil {
				t.Errorf("%s (telling %d): %v", s.place, seed, err)
			}
		}
	}
}

// A boot is known to the observers that have passed on its parcels.
func TestAnObserverThatKnowsAnothersBootCannotFailItsCalls(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the payment was not answered") {
		return
	}
	atRest(t, 2, func(w *world) {
		victim := w.observers[1]
		boot, number := w.overhearParcel(victim)
		if err := w.deny(victim, boot, number); err != nil {
			t.Errorf("the payment was not answered: %v", err)
		}
	})
}

func TestObserversKeysCannotForceAnElection(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the leader lost its term") {
		return
	}
	inFairWeather(t, 0, func(w *world) {
		leader := w.machines[w.lastLeader].boot.replica
		term := leader.Status().Term
		w.crowd()
		if w.runFor(2 * time.Second); leader.Status().Term != term {
			t.Error("the leader lost its term")
		}
	})
}
