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
