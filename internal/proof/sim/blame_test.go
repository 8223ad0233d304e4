package sim

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAPauseIsNotBlamedOnTheDisk(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, nil, func(s *story) {
		s.do("stall-disk r3 50ms") // so that a save is under way
		s.do("flood r1 1 of 100 bytes")
		s.runFor(30 * time.Millisecond)
		s.do("pause r3 1s")
		s.runFor(1500 * time.Millisecond)
		alarms := s.machines[3].boot.replica.Status().Alarms
		if slices.ContainsFunc(alarms, func(alarm string) bool { return strings.Contains(alarm, "slow to sync") }) {
			t.Errorf("its alarms are %q", alarms)
		}
	})
}
