package kafka

import (
	"testing"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/internal/proof/known"
)

// Its first exporter reads an observer, and its second a voter.
func TestATopicThatWasNeverNotedKeepsItsFormWhenItIsLost(t *testing.T) {
	if known.Bug(t, `the line came as 1 record, and again as 2`) {
		return
	}
	b, notes := newRig(t), notebook{}
	source := feedOf("h", []feed.Write{{Index: 1, Time: began, Steps: []feed.Step{{Key: []byte("ann")}, {Key: []byte("bob")}}}})
	must(t, b.runThrough(1, source, func(e *Exporter) { e.Notes = observed{notes} }))
	first := b.broker.PartitionInfo("charges", 0).HighWatermark
	b.broker.Close()
	b.boot(t.TempDir())
	must(t, b.runThrough(1, source, notes.use))
	if n := b.broker.PartitionInfo("charges", 0).HighWatermark; n != first {
		t.Errorf("the line came as %d record, and again as %d", first, n)
	}
}

// Below level 5, only the topics know of a lift.
func TestOrderRisesThoughBothTopicsAreLostWhileTimeLags(t *testing.T) {
	if known.Bug(t, `the order went down`) {
		return
	}
	b, later := newRig(t), feedOf("new", []feed.Write{write(1, 2), write(2, 3)})
	must(t, b.runThrough(1, feedOf("old", []feed.Write{write(1, 60)})))
	must(t, b.runThrough(1, later, resetTo(0)))
	before := header(b.records(2)[1], "order")
	b.broker.Close()
	b.boot(t.TempDir())
	must(t, b.runThrough(2, later, func(e *Exporter) { e.Query.After = 1 }))
	if after := header(b.records(1)[0], "order"); after <= before {
		t.Errorf("the order went down, from %s to %s", before, after)
	}
}
