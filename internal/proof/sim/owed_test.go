package sim

import (
	"testing"

	"example.com/rulebook/internal/replica"
)

// r2 and r3 are given a name to revoke, and begin a history while they cannot yet load their state. r1 was away, and leads next.
func TestAVoterThatMissedAnOverrideRevokesItsNamesFirst(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, []string{"pay 3", "wait 1s", "stop r1", "crash r2 r3", "slow-machine r2 r3 1h", "start r2 r3", `until r2 r3 say "waits for r1"`}, func(s *story) {
		for _, h := range s.machines[2:] {
			if err := h.boot.replica.Owe(replica.Owed{"shop": "operator"}); err != nil {
				t.Fatal(err)
			}
		}
		for _, s.place = range []string{
			"vouch r2 r3", `until r2 r3 say "led by r2"`, "start r1", `until r1 say "led by r2"`, "wait 1s",
			"stop r2", "slow-machine r2 0s", "nominate r1 to all", `until r1 say "led by r1"`, "start r2", "pay 1",
		} {
			s.do(s.place)
		}
		revoked, paid := s.machines[1].boot.replica.Catalog().Revoked["shop"], s.requests[len(s.requests)-1].receipt.Index
		if revoked.Name == "" || revoked.Index > paid {
			t.Errorf("a payment has index %d, and the revocation is %+v", paid, revoked)
		}
	})
}
