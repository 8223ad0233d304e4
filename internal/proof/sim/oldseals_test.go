package sim

import "testing"

func TestANewObserverHoldsNoLostSealAgainstANewHistorysSnapshot(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, []string{"back-up all"}, func(s *story) {
		s.addObservers(1, "A")
		o := s.observers[0]
		hostVerbs["hold-copy"](s, o, line{})
		s.do("wait 500ms")
		s.do("pay 20")
		o.frozen = true // so it asks no parent, and hears of no new history
		for _, s.place = range []string{"write-off 20", "crash all", "roll-back r1 r2", "vouch r1 r2", "pay 3", "snapshot r1 r2"} {
			s.do(s.place)
		}
		hostVerbs["land-copy"](s, o, line{})
		s.do("wait 500ms")
		if got := o.boot.replica.Status(); got.Snapshot == nil || got.Forks != 0 {
			t.Fatalf("it has the snapshot %v, and has seen %d forks", got.Snapshot, got.Forks)
		}
		o.frozen = false
		s.settleObservers()
	})
}
