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

// Every clock is right. An override loses the write at second 2, and the operator later goes back to the history that has it.
func TestOrderRisesOnAReturnToAnAbandonedHistory(t *testing.T) {
	if known.Bug(t, `the returning write's order is not above`) {
		return
	}
	records := export(t, part("old", write(9, 2)), part("new", write(9, 60)), part("old", write(9, 2)))
	if lost, back := string(records[1].Headers[1].Value), string(records[2].Headers[1].Value); back <= lost {
		t.Errorf("the returning write's order is not above the lost one's: %s, after %s", back, lost)
	}
}
