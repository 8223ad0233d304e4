package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/internal/replica/consensus"
)

// showRemoval has a host hear from a key that claims to serve in the host's history, and shows the true order of its removal in the first era.
func (s *story) showRemoval(h *host, key string) {
	list := h.boot.replica.File.Voters().Ordered(voters.Order{Step: voters.Remove, Name: h.who.Name})
	list.Changes += 2
	list.Members[h.voter-1].Stage = voters.Removed
	h.boot.replica.Book.Hear(key, cluster.Word{Voters: &list, Serves: new(string(consensus.History{}.Pack()))})
	s.runFor(3 * time.Second)
}

// The operator did remove r3, but an override has lost that.
func TestAnOrderFromAnAbandonedHistoryStopsNobody(t *testing.T) {
	t.Parallel()
	override := []string{"crash all", "start r1 r2", `until r1 r2 say "waits for r3"`, "vouch r1 r2", "pay 3"}
	override = slices.Clip(override)
	for name, opening := range map[string][]string{
		"that has followed the override":   append(override, "start r3", `until r3 say "serving"`, "wait 1s", "crash all", "start r3"),
		"that hears of the override first": append(override, "wait 1s", "crash all", "start r1 r3", "wait 1s"),
		"that hears of the override next":  append(override, "start r3"),
	} {
		withThreeVoters(t, signed(opening...), func(s *story) {
			if s.showRemoval(s.machines[3], "stranger"); s.machines[3].disk.removed {
				t.Errorf("a voter %s has stopped for good", name)
			}
		})
	}
}

// It has no means to tell that from the truth, as in removed-voter-outlives-its-witnesses.txt.
func TestALostOrderDoesNotStopAVoterThatMissedTheOverride(t *testing.T) {
	if t.Parallel(); known.Bug(t, "r3 has stopped for good") {
		return
	}
	withThreeVoters(t, signed("crash all", "start r1 r2", `until r1 r2 say "waits for r3"`, "vouch r1 r2", "pay 3", "crash all", "start r3"), func(s *story) {
		if s.showRemoval(s.machines[3], "stranger"); s.machines[3].disk.removed {
			t.Error("r3 has stopped for good")
		}
	})
}
