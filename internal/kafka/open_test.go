package kafka

import (
	"fmt"
	"testing"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/known"
)

// After a vouch, logged time may lag by as long as the cluster was stopped.
func TestOrderRisesAcrossAnOverrideWithASlowClock(t *testing.T) {
	if known.Bug(t, `the new write's order is not above`) {
		return
	}
	for _, index := range []uint64{10, 9} { // The lost history had a read at 9.
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			b := newRig(t)
			for i, p := range []client.FeedPart{part("old", write(8, 1), write(10, 60)), part("new", write(index, 2))} {
				e := b.exporter()
				e.Source, e.Reset, e.Query = historyOf(p), i > 0, client.FeedQuery{After: p.Writes[0].Index - 1, History: p.History}
				must(t, e.Run(t.Context()))
			}
			records := b.records(3)
			if lost, later := header(records[1], "order"), header(records[2], "order"); later <= lost {
				t.Errorf("the new write's order is not above the lost one's: %s, after %s", later, lost)
			}
		})
	}
}
