package sim

import (
	"testing"
	"time"
)

// No log is trimmed until that snapshot is written, and the disk is nearly full.
func TestASnapshotThatWasPutOffDoesNotWaitForItsTurn(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, nil, func(s *story) {
		r1 := s.machines[1]
		for range 3 { // at most one of which can meet its turn
			s.do("pay 1")
			s.runFor(100 * time.Millisecond)
			before := r1.disk.meta.Command
			r1.owesSnapshot = true
			if s.runFor(500 * time.Millisecond); r1.disk.meta.Command == before {
				t.Error("r1 has written no snapshot")
			}
		}
	})
}
