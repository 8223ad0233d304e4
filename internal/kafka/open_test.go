package kafka

import (
	"testing"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/internal/proof/known"
)

// Any name that may read the feed can note any topic, and an exporter cannot tell it from a standby.
func TestAnotherReadersNoteLiftsNoOrder(t *testing.T) {
	if known.Bug(t, `it has booked h:1 h:1`) {
		return
	}
	b, notes, source := newRig(t), notebook{}, feedOf("h", []feed.Write{write(1, 1)})
	must(t, b.runThrough(1, source, notes.use))
	notes["charges"] += "\n" + `{"lifts":[{"after":0,"base":4000000000000000000}]}`
	must(t, b.broker.DeleteTopic("charges.cursor"))
	must(t, b.runThrough(1, source, notes.use))
	b.wantBooked("h:1")
}
