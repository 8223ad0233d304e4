package sim

import (
	"testing"
	"time"

	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/internal/replica"
)

const farVoter, farOneWay = 3, 100 * time.Millisecond

// keepFar is a censor.
func (s *shortage) keepFar(p *replica.Packet) bool {
	if p.From != farVoter && p.To != farVoter {
		return true
	}
	delayed := *p
	s.after(farOneWay, func() { s.deliver(delayed) })
	return false
}

// loseNearFollower has three voters go on with the far one, after some quick answers.
func (s *shortage) loseNearFollower(t *testing.T) {
	const calls, size = 200, 16000
	s.censor = s.keepFar
	s.machines[farVoter].stop()
	s.runFor(2 * time.Second)
	leader := s.machines[s.lastLeader]
	s.machines[farVoter].start()
	s.client("shop", leader, 1, func() *request { return s.large(size) }, func() {})
	s.runFor(3 * time.Second)
	s.machines[farVoter-leader.voter].stop()
	s.client("bulk", leader, calls, func() *request { return s.large(size) }, func() { s.bulk++ })
	s.runFor(5 * time.Second)
	s.bulk = 0
	// Raft sends a voter 1 MiB in each round trip, which makes about 330 calls in five.
	if s.runFor(10 * farOneWay); s.bulk < 300 {
		t.Errorf("only %d calls were answered in five round trips, with %d always offered", s.bulk, calls)
	}
}

func TestLargeCallsKeepTheirRateWhenTheMajorityNeedsAFarSite(t *testing.T) {
	t.Parallel()
	s := newShortage(t, 0)
	s.censor = s.keepFar
	s.run(t, replica.DefaultSizes(), func(s *shortage) { s.loseNearFollower(t) })
}

func TestLargeCallsKeepTheirRateWhenARouteGrowsLong(t *testing.T) {
	if known.Bug(t, `only \d+ calls were answered in five round trips`) {
		return
	}
	inShortage(t, 0, replica.DefaultSizes(), func(s *shortage) { s.loseNearFollower(t) })
}
