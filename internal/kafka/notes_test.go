package kafka

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/client"
)

func using(notes Notes) func(*Exporter) { return func(e *Exporter) { e.Notes = notes } }

func (b *rig) loseBothTopics() {
	b.broker.Close()
	b.boot(b.t.TempDir())
}

func (b *rig) length(topic string) int { return int(b.broker.PartitionInfo(topic, 0).HighWatermark) }

// The first exporter can note nothing, and the second reaches a voter at level 5.
func TestATopicThatWasNeverNotedKeepsItsFormWhenItIsLost(t *testing.T) {
	job := feed.Write{Index: 1, Time: began.Add(time.Hour), Steps: []feed.Step{{Key: []byte("ann")}, {Key: []byte("bob")}}}
	source, now := feedOf("h", []feed.Write{job}), fmt.Sprint(job.Time.UnixNano())
	throughAnObserver := func(b *rig, notes notebook) { must(b.t, b.runThrough(1, source, using(observed{notes}))) }
	for name, c := range map[string]struct {
		earlierTopics string
		send          func(*rig, notebook)
	}{
		"an observer of a cluster that began at level 5": {"0", throughAnObserver},
		"an observer of a raised cluster":                {now, throughAnObserver},
		"release 1.3.0":                                  {now, func(b *rig, _ notebook) { b.sendAsRelease130(part("h", job)) }},
	} {
		for _, lost := range []string{"both topics", "the cursor"} {
			t.Run(name+", and the loss of "+lost, func(t *testing.T) {
				b, notes := newRig(t), notebook{protocol.EarlierTopics: c.earlierTopics}
				c.send(b, notes)
				first, left := b.length("charges"), 0
				if lost == "both topics" {
					b.loseBothTopics()
				} else {
					must(t, b.broker.DeleteTopic("charges.cursor"))
					left = first
				}
				must(t, b.runThrough(1, source, notes.use))
				if n := b.length("charges") - left; n != first {
					t.Errorf("the line came as %d records, and again as %d", first, n)
				}
			})
		}
	}
}

// The first exporter is held up while the brokers lose both topics, and a second begins them again at a voter.
func TestARunningExporterTakesTheFormOfATopicThatWasBegunAgain(t *testing.T) {
	b, notes := newRig(t), notebook{protocol.EarlierTopics: fmt.Sprint(began.UnixNano())}
	steps := []feed.Step{{Key: []byte("ann")}, {Key: []byte("bob")}}
	source := feedOf("h", []feed.Write{{Index: 1, Time: began, Steps: steps}, {Index: 2, Time: began.Add(time.Hour), Steps: steps}})
	meanwhile := sync.OnceValue(func() error {
		b.loseBothTopics()
		return b.runThrough(1, source, notes.use)
	})
	must(t, b.runThrough(1, source, using(observed{notes})))
	must(t, b.runThrough(2, source, using(observed{notes}), func(e *Exporter) {
		read, failed := e.Source, false
		e.Source = func(ctx context.Context, q client.FeedQuery) iter.Seq2[client.FeedPart, error] {
			if meanwhile(); failed {
				return read(ctx, q)
			}
			failed = true
			return func(yield func(client.FeedPart, error) bool) {
				yield(client.FeedPart{}, fromBrokers("the connection is lost"))
			}
		}
	}))
	must(t, meanwhile())
	if n := b.length("charges"); header(b.records(n)[n-1], "id") != "h:2:2" {
		t.Error("a line that the second exporter would split has gone whole")
	}
}

func TestNoExporterGoesBackToASplitThatRelease130HasEnded(t *testing.T) {
	b, notes := newRig(t), notebook{protocol.EarlierTopics: fmt.Sprint(began.UnixNano())}
	steps := []feed.Step{{Key: []byte("ann")}, {Key: []byte("bob")}}
	writes := []feed.Write{write(1, 1), write(2, 2), {Index: 3, Time: began.Add(time.Hour), Steps: steps}}
	source := feedOf("h", writes)
	must(t, b.runThrough(1, source, notes.use))
	b.sendAsRelease130(part("h", writes[1]))
	must(t, b.runThrough(3, source, notes.use, func(e *Exporter) {
		read, failed := e.Source, false
		e.Source = func(ctx context.Context, q client.FeedQuery) iter.Seq2[client.FeedPart, error] {
			if failed {
				return read(ctx, q)
			}
			failed = true
			return func(yield func(client.FeedPart, error) bool) {
				yield(client.FeedPart{}, fromBrokers("the connection is lost"))
			}
		}
	}))
	if n := b.length("charges"); header(b.records(n)[n-1], "id") != "h:3" {
		t.Error("a line that may have gone whole was split")
	}
}

// lagging has lost a write of second 60.
func (b *rig) lagging(notes Notes) func(*Exporter) {
	must(b.t, b.runThrough(1, feedOf("old", []feed.Write{write(1, 60)}), using(notes)))
	return feedOf("new", []feed.Write{write(1, 2), write(2, 3)})
}

func TestOrderRisesThoughBothTopicsAreLostWhileTimeLags(t *testing.T) {
	b, notes, cannotNote := newRig(t), notebook{}, observed{notebook{}}
	later := b.lagging(cannotNote)
	err := b.runThrough(1, later, resetTo(0), using(cannotNote))
	if err == nil || !strings.Contains(err.Error(), "Let the exporter reach a voter") || b.length("charges") != 1 {
		t.Fatalf("with no note of the lift, the topic has %d records, and it ended with %v", b.length("charges"), err)
	}
	must(t, b.runThrough(1, later, notes.use))
	b.wantBooked("old:1 new:1")
	before := header(b.records(2)[1], "order")
	b.loseBothTopics()
	if err := b.runThrough(2, later, using(&lateNotebook{notes, 1000})); err == nil || b.length("charges") != 0 {
		t.Fatalf("without the cluster's word, the topic has %d records, and it ended with %v", b.length("charges"), err)
	}
	must(t, b.runThrough(2, later, using(&lateNotebook{notes, mostSilences})))
	if records := b.records(2); header(records[0], "order") != before || header(records[1], "order") <= before {
		t.Errorf("after %s came %s and %s", before, header(records[0], "order"), header(records[1], "order"))
	}
}

func TestAStandbyTakesALiftThatAnotherNameHasNoted(t *testing.T) {
	b, standby, active := newRig(t), notebook{}, notebook{}
	later := b.lagging(standby)
	must(t, b.runThrough(1, later, resetTo(0), active.use))
	before := header(b.records(2)[1], "order")
	b.loseBothTopics()
	must(t, b.runThrough(2, later, notebook{"charges": standby["charges"] + "\n" + active["charges"]}.use))
	if records := b.records(2); header(records[0], "order") != before || header(records[1], "order") <= before {
		t.Errorf("after %s came %s and %s", before, header(records[0], "order"), header(records[1], "order"))
	}
}

// forgetful takes no note at first.
type forgetful struct {
	notebook
	failures int
}

func (n *forgetful) NoteTopic(ctx context.Context, topic, note string) error {
	if n.failures--; n.failures >= 0 {
		return &client.Error{Message: "no majority", Retryable: true}
	}
	return n.notebook.NoteTopic(ctx, topic, note)
}

func TestALiftWaitsForItsNote(t *testing.T) {
	b, notes := newRig(t), notebook{}
	must(t, b.runThrough(1, b.lagging(notes), resetTo(0), using(&forgetful{notes, 3})))
	if b.wantBooked("old:1 new:1"); !strings.Contains(notes["charges"], "lifts") {
		t.Errorf("the note is %s", notes["charges"])
	}
}

// Release 1.4.0 keeps the history of such a cursor in its header.
func TestALiftedCursorOfRelease140IsFollowed(t *testing.T) {
	b := newRig(t)
	later := b.lagging(nil)
	must(t, b.runThrough(1, later, resetTo(0)))
	n := b.length("charges.cursor")
	var last *kgo.Record
	for consumer := b.client(kgo.ConsumeTopics("charges.cursor")); last == nil || int(last.Offset) < n-1; {
		for last = range consumer.PollFetches(t.Context()).RecordsAll() {
		}
	}
	stored := strings.Replace(header(last, seriesHeader), "{", `{"lifted_in":"new",`, 1)
	old := &kgo.Record{Topic: last.Topic, Key: last.Key, Value: []byte(`{"through":1}`), Headers: []kgo.RecordHeader{{Key: seriesHeader, Value: []byte(stored)}}}
	must(t, b.client().ProduceSync(t.Context(), old).FirstErr())
	must(t, b.runThrough(2, later))
	b.wantBooked("old:1 new:1 new:2")
}

// stranger is the cluster, to a name that does not export the topic.
type stranger struct{}

var errStranger = &client.Error{Code: protocol.NotAnExporter, Message: "have an operator name the exporters"}

func (stranger) NoteTopic(context.Context, string, string) error { return errStranger }

func (stranger) FindTopic(context.Context, string) (string, bool, error) {
	return "", false, errStranger
}

func TestAStrangerFollowsTheCursorButNeitherLiftsNorBeginsATopic(t *testing.T) {
	b := newRig(t)
	later := b.lagging(notebook{})
	must(t, b.runThrough(2, feedOf("old", []feed.Write{write(2, 61)}), using(stranger{})))
	if err := b.runThrough(1, later, resetTo(0), using(stranger{})); !isStranger(err) {
		t.Errorf("before a lift, it ended with %v", err)
	}
	must(t, b.broker.DeleteTopic("charges.cursor"))
	if err := b.runThrough(1, later, resetTo(0), using(stranger{})); !isStranger(err) {
		t.Errorf("with no cursor, it ended with %v", err)
	}
	b.wantBooked("old:1 old:2")
}

func TestOrderRisesThoughTheCursorIsLostBeforeTheReset(t *testing.T) {
	for name, c := range map[string]struct {
		after  uint64
		later  []feed.Write
		booked string
	}{
		"the same index":        {8, []feed.Write{write(8, 1), write(10, 2)}, "old:8 old:10 new:10"},
		"a lower index":         {8, []feed.Write{write(8, 1), write(9, 2), write(10, 3)}, "old:8 old:10 new:9 new:10"},
		"nothing has been lost": {0, []feed.Write{write(8, 1), write(10, 60)}, "old:8 old:10"},
	} {
		t.Run(name, func(t *testing.T) {
			b := newRig(t)
			must(t, b.runThrough(10, feedOf("old", []feed.Write{write(8, 1), write(10, 60)})))
			must(t, b.broker.DeleteTopic("charges.cursor"))
			must(t, b.runThrough(10, feedOf("new", c.later), resetTo(c.after)))
			b.wantBooked(c.booked)
		})
	}
}

// Both exporters found the topic new. The first has sent nothing yet, and the second died before it saw that its cursor was void.
func TestCompactionKeepsAFirstCursorBesideAVoidOne(t *testing.T) {
	b := newRig(t)
	must(t, b.runThrough(0, feedOf("h", nil)))
	first := b.client(kgo.ConsumeTopics("charges.cursor")).PollFetches(t.Context()).Records()[0]
	if void := (cursor{Founds: true, form: form{Reset: newResetName()}}); string(void.key("charges")) == string(first.Key) {
		t.Errorf("both have the key %s", first.Key)
	}
}

// The brokers go back to before the lost write, so the exporter meets the change of history again, and has nothing to lift above.
func TestAConsumerThatRepeatsItsStepsOutlastsBrokersThatForgetALift(t *testing.T) {
	b, notes, kept := newRig(t), notebook{}, write(1, 1)
	old, later := feedOf("old", []feed.Write{kept, write(2, 60)}), feedOf("new", []feed.Write{kept, write(2, 2), write(3, 3)})
	var consumer billing
	must(t, b.runThrough(1, old, notes.use))
	early := b.copyDisk()
	must(t, b.runThrough(2, old, notes.use))
	consumer.readAll(b)
	consumer.reverseAfter(1)
	must(t, b.runThrough(2, later, resetTo(1), notes.use))
	consumer.readAll(b)
	b.broker.Close()
	b.boot(early)
	consumer.reverseAfter(1)
	must(t, b.runThrough(3, later, resetTo(1), notes.use))
	if consumer.readAll(b); consumer.String() != "old:1 new:2 new:3" {
		t.Errorf("it has booked %v", &consumer)
	}
}
