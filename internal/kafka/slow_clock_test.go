package kafka

import (
	"testing"

	"example.com/rulebook/internal/proof/known"
)

// After a vouch, logged time may lag by as long as the cluster was stopped.
func TestOrderRisesAcrossAnOverrideWithASlowClock(t *testing.T) {
	if known.Bug(t, `the new write's order is not above`) {
		return
	}
	for _, index := range []uint64{10, 9} { // The lost history had a read at 9.
		records := export(t, part("old", write(8, 1), write(10, 60)), part("new", write(index, 2)))
		if lost, later := string(records[1].Headers[1].Value), string(records[2].Headers[1].Value); later <= lost {
			t.Errorf("the new write's order is not above the lost one's: %s, after %s", later, lost)
		}
	}
}
