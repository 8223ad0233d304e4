package kafka

import (
	"fmt"
	"testing"
	"time"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/api/protocol"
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

// The upgrade's steps stop every exporter of release 1.3.0 before the raise, but nothing refuses one afterwards.
func TestALineThatRelease130SentWholeGoesWholeAfterALoss(t *testing.T) {
	if known.Bug(t, `went again as h:2:2`) {
		return
	}
	b, notes := newRig(t), notebook{protocol.EarlierTopics: fmt.Sprint(began.UnixNano())}
	writes := []feed.Write{write(1, 1), {Index: 2, Time: began.Add(time.Hour), Steps: []feed.Step{{Key: []byte("ann")}, {Key: []byte("bob")}}}}
	must(t, b.runThrough(1, feedOf("h", writes), notes.use))
	synced := b.copyDisk()
	b.sendAsRelease130(part("h", writes[1]))
	b.broker.Close()
	b.boot(synced)
	must(t, b.runThrough(2, feedOf("h", writes), notes.use))
	n := b.length("charges")
	if id := header(b.records(n)[n-1], "id"); id != "h:2" {
		t.Errorf("the line went again as %s", id)
	}
}
