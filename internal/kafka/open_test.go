package kafka

import (
	"testing"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/internal/proof/known"
)

// The first run is below level 5, and the second after the raise.
func TestATopicThatIsLostBeforeItIsNotedKeepsWholeLines(t *testing.T) {
	if known.Bug(t, `the line came again as 2 records`) {
		return
	}
	b := newRig(t)
	source := feedOf("h", []feed.Write{{Index: 1, Time: began, Steps: []feed.Step{{Key: []byte("ann")}, {Key: []byte("bob")}}}})
	must(t, b.runThrough(1, source))
	b.broker.Close()
	b.boot(t.TempDir())
	must(t, b.runThrough(1, source, notebook{}.use))
	if n := b.broker.PartitionInfo("charges", 0).HighWatermark; n != 1 {
		t.Errorf("the line came again as %d records", n)
	}
}

// Below level 5, only the cursor has a lift.
func TestOrderRisesThoughTheCursorIsLostWhileTimeLags(t *testing.T) {
	if known.Bug(t, `the order has gone down`) {
		return
	}
	b := newRig(t)
	later := feedOf("new", []feed.Write{write(1, 2), write(2, 3)})
	must(t, b.runThrough(1, feedOf("old", []feed.Write{write(1, 60)})))
	must(t, b.runThrough(1, later, resetTo(0)))
	must(t, b.broker.DeleteTopic("charges.cursor"))
	must(t, b.runThrough(2, later, func(e *Exporter) { e.Query.After = 1 }))
	if records := b.records(3); header(records[2], "order") < header(records[1], "order") {
		t.Error("the order has gone down")
	}
}
