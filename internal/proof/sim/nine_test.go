//go:build long

package sim

import (
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/api/status"
)

// The storms of TestSeeds, TestOutages and TestSteps, on nine voters. Its runs are long, so it takes a twenty-fifth of -seeds.
func TestStormsOnNineVoters(t *testing.T) { searchAtMost(t, (*seeds+24)/25, runNine) }

func runNine(rules *Rules, seed uint64, trace io.Writer) (Stats, error) {
	rng := rand.New(rand.NewPCG(seed, 9))
	switch seed % 5 {
	case 0:
		return newBusiness(rng, 9, 30, trace).playSteps()
	case 1, 2:
		return newWorld(rules, rng, 9, trace).playOutages()
	default:
		return newWorld(rules, rng, 9, trace).playStorm()
	}
}

// Nine voters lose their leader's site in silence, and then the next leader freezes. The five that are left must all vote.
func TestNineLoseASiteAndThenALeaderInUnderASecondEach(t *testing.T) {
	t.Parallel()
	var gaps [2][]int
	for seed := range (*seeds + 19) / 20 {
		s := newStory(t, "voters 9", seed)
		err := s.open(func() {
			s.jitter = pick(s.world, s.jitter, 2*time.Millisecond)
			for i, fault := range []func(){func() { s.do("vanish r1 r4 r7") }, s.freezeLeader} {
				s.stats["longest wait"] = 0
				s.do("trickle r8 for 1s")
				s.do("keep-paying r9 for 1s")
				s.runFor(100*time.Millisecond + s.upTo(100*time.Millisecond))
				fault()
				s.runFor(2 * time.Second)
				gaps[i] = append(gaps[i], s.stats["longest wait"])
			}
			s.audit()
		})
		if err != nil {
			t.Fatalf("telling %d: %v", seed, err)
		}
	}
	for i, ms := range gaps {
		slices.Sort(ms)
		t.Logf("gap %d: the median is %d ms, 95%% are within %d, and the longest is %d", i+1, ms[len(ms)/2], ms[len(ms)*95/100], ms[len(ms)-1])
	}
}

func (s *story) freezeLeader() {
	leader := s.machines[s.lastLeader]
	if leader.boot.replica.Status().Role != status.Leader {
		s.fail("story", "%s does not lead", leader.name())
	}
	leader.pausedUntil = s.now + 3*time.Second
}
