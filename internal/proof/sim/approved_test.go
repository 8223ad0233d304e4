package sim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// Each seed deals one fault. It then stops a voter that every margin calls spare, or orders a removal, which is the leader's to judge.
func TestNoApprovedStepStopsTheCluster(t *testing.T) {
	t.Parallel()
	count, stopped := uint64(90), 0
	if testing.Short() {
		count = 12
	}
	for seed := range count {
		rng := rand.New(rand.NewPCG(seed, 3))
		voters := 3 + 2*rng.IntN(3)
		s, fault := newStory(t, fmt.Sprint("voters ", voters), seed), anyFault(rng, voters)
		step := "nothing"
		err := s.open(func() {
			for _, text := range []string{"changing", fault, "wait 1s", "pay 1", "wait 3s"} {
				for line := range strings.Lines(text) {
					s.do(line)
				}
			}
			subject := s.machines[1+rng.IntN(voters)]
			if seed%2 == 0 {
				step = fmt.Sprintf("remove %s via r%d", subject.name(), s.lastLeader)
				s.do(step)
			} else if subject.boot != nil && s.mayRestart(subject) {
				step, stopped = "stop "+subject.name(), stopped+1
				s.do(step)
			}
			s.do("wait 2s")
			s.do("pay 3")
		})
		if err != nil {
			t.Errorf("seed %d, with %d voters: after %q and %q: %v", seed, voters, fault, step, err)
		}
	}
	if stopped == 0 {
		t.Error("no restart was ever approved")
	}
}

// anyFault returns the lines of a story.
func anyFault(rng *rand.Rand, voters int) string {
	order := rng.Perm(voters)
	one, other := fmt.Sprint("r", order[0]+1), fmt.Sprint("r", order[1]+1)
	var sites [3]string
	for voter := range voters {
		sites[(voter+order[0])%3] += fmt.Sprint(" r", voter+1)
	}
	const cut = "drop everything from %[1]s to %[2]s\ndrop everything from %[2]s to %[1]s"
	faults := []string{
		"stall-disk " + one + " 10m", "fail-disk " + one, "vanish " + one, "vanish" + sites[0], "part " + one, "deafen " + one,
		fmt.Sprintf(cut, one, other), fmt.Sprintf(cut, sites[0], sites[1]),
	}
	return faults[rng.IntN(len(faults))]
}
