package kafka

import (
	"context"
	"errors"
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

type notebook map[string]string

func (n notebook) NoteTopic(_ context.Context, topic, note string) error {
	n[topic] = note
	return nil
}

func (n notebook) FindTopic(_ context.Context, topic string) (string, bool, error) {
	note, found := n[topic]
	if !found && topic == protocol.EarlierTopics {
		return "0", true, nil
	}
	return note, found, nil
}

func (n notebook) use(e *Exporter) { e.Notes = n }

func TestALossOfBothTopicsIsNotTakenForAFirstRun(t *testing.T) {
	b, notes := newRig(t), notebook{}
	now := func(e *Exporter) { e.Query.FromNow = true }
	must(t, b.runThrough(10, notes.use))
	b.broker.Close()
	b.boot(t.TempDir())
	for _, place := range []func(*Exporter){now, func(e *Exporter) { e.Query.After = 5 }} {
		if err := b.runThrough(20, notes.use, place); err == nil || !strings.Contains(err.Error(), "neither those nor a cursor") || !strings.HasSuffix(err.Error(), "is above 0") {
			t.Fatalf("it ended with %v", err)
		}
	}
	must(t, b.runThrough(20, notes.use))
	if b.wantWrites(20); header(b.records(1)[0], "reset") == "" {
		t.Error("the records have no reset's name, so a consumer that has been through an override would drop them")
	}
}

func TestAConsumerTakesWhatFollowsTheLossOfAResetsCursor(t *testing.T) {
	for name, lose := range map[string]func(*rig) error{
		"its topic is lost": func(b *rig) error { return b.broker.DeleteTopic("charges.cursor") },
		"release 1.3.0 replaces it": func(b *rig) error {
			old := &kgo.Record{Topic: "charges.cursor", Key: []byte("charges"), Value: []byte(`{"through":2,"history":"new"}`)}
			return b.client().ProduceSync(b.t.Context(), old).FirstErr()
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newRig(t)
			consumer := billing{seen: []string{""}}
			must(t, b.runThrough(3, ledger("old")))
			consumer.readAll(b)
			consumer.reverseAfter(1)
			must(t, b.runThrough(2, ledger("new"), resetTo(1)))
			must(t, lose(b))
			must(t, b.runThrough(3, ledger("new"), func(e *Exporter) { e.Query.After = 2 }))
			if consumer.readAll(b); consumer.String() != "old:1 new:2 new:3" {
				t.Errorf("it has booked %v", &consumer)
			}
		})
	}
}

// Release 1.3.0 has sent line 9 whole, and was killed before it had saved a cursor for that.
func TestALineThatWentWholeIsNotSentAgainInParts(t *testing.T) {
	b := newRig(t)
	job := feed.Write{Index: 9, Time: began, Steps: []feed.Step{{Key: []byte("ann"), Name: "job:gift"}, {Key: []byte("bob"), Name: "job:gift"}}}
	source := feedOf("h", []feed.Write{job})
	must(t, b.runThrough(8, source))
	old := &kgo.Record{Topic: "charges.cursor", Key: []byte("charges"), Value: []byte(`{"through":8,"history":"h"}`)}
	must(t, b.client().ProduceSync(t.Context(), old).FirstErr())
	must(t, b.runThrough(9, source))
	must(t, b.runThrough(9, source, resetTo(0)))
	must(t, b.broker.DeleteTopic("charges.cursor"))
	must(t, b.runThrough(9, source))
	for _, r := range b.records(3) {
		if header(r, "id") != "h:9" || !strings.Contains(string(r.Value), "bob") {
			t.Errorf("record %s holds %s", header(r, "id"), r.Value)
		}
	}
	// With no cluster to ask, a topic that looks new may have been lost whole.
	must(t, b.runThrough(9, source, func(e *Exporter) { e.Topic = "unnoted" }))
	must(t, b.runThrough(9, source, notebook{}.use, func(e *Exporter) { e.Topic = "fresh" }))
	for topic, want := range map[string]int64{"unnoted": 1, "fresh": 2} {
		if n := b.broker.PartitionInfo(topic, 0).HighWatermark; n != want {
			t.Errorf("topic %s got the line as %d records", topic, n)
		}
	}
}

// The first run is below level 5, and the second after the raise.
func TestATopicThatIsLostBeforeItIsNotedKeepsWholeLines(t *testing.T) {
	b := newRig(t)
	steps := []feed.Step{{Key: []byte("ann")}, {Key: []byte("bob")}}
	source := feedOf("h", []feed.Write{{Index: 1, Time: began, Steps: steps}, {Index: 2, Time: began.Add(time.Hour), Steps: steps}})
	must(t, b.runThrough(1, source))
	b.broker.Close()
	b.boot(t.TempDir())
	must(t, b.runThrough(2, source, notebook{protocol.EarlierTopics: fmt.Sprint(began.UnixNano())}.use))
	var ids []string
	for _, r := range b.records(int(b.broker.PartitionInfo("charges", 0).HighWatermark)) {
		ids = append(ids, header(r, "id"))
	}
	if strings.Join(ids, " ") != "h:1 h:2 h:2:2" {
		t.Errorf("the lines came as %v", ids)
	}
}

// One exporter finds the topic new, and is held up. Another begins it meanwhile.
func TestExportersThatBothFindATopicNewSendItAlike(t *testing.T) {
	steps := []feed.Step{{Key: []byte("ann")}, {Key: []byte("bob")}}
	source := feedOf("h", []feed.Write{{Index: 1, Time: began, Steps: steps}, {Index: 2, Time: began, Steps: steps}})
	for name, quoted := range map[string]bool{"the same flags": false, "other flags": true} {
		t.Run(name, func(t *testing.T) {
			b := newRig(t)
			meanwhile := sync.OnceValue(func() error { return b.runThrough(1, source, notebook{}.use) })
			err := b.runThrough(2, source, func(e *Exporter) {
				read := e.Source
				e.Quoted, e.Source = quoted, func(ctx context.Context, q client.FeedQuery) iter.Seq2[client.FeedPart, error] {
					meanwhile()
					return read(ctx, q)
				}
			})
			must(t, meanwhile())
			if n := b.broker.PartitionInfo("charges", 0).HighWatermark; quoted && (err == nil || n != 2) || !quoted && (err != nil || n != 4) {
				t.Errorf("the topic has %d records, and the late exporter ended with %v", n, err)
			} else if last := header(b.records(int(n))[n-1], "id"); !quoted && last != "h:2:2" {
				t.Errorf("the last record is %s", last)
			}
		})
	}
}

// Its exporter died before it saw that it had come second.
func TestAFirstCursorThatCameSecondIsPassedOver(t *testing.T) {
	b := newRig(t)
	must(t, b.runThrough(3))
	second := &kgo.Record{Topic: "charges.cursor", Key: []byte("charges"), Value: []byte(`{"through":5,"history":"h"}`),
		Headers: []kgo.RecordHeader{{Key: seriesHeader, Value: []byte(`{"founds":true}`)}}}
	must(t, b.client().ProduceSync(t.Context(), second).FirstErr())
	b.setBackWrites(1)
	must(t, b.runThrough(6))
	b.wantBooked("h:1 h:2 h:3 h:4 h:5 h:6")
}

// lateNotebook cannot be reached at first.
type lateNotebook struct {
	notebook
	failures int
}

func (n *lateNotebook) FindTopic(ctx context.Context, topic string) (string, bool, error) {
	if n.failures--; n.failures >= 0 {
		return "", false, &client.Error{Message: "no majority", Retryable: true}
	}
	return n.notebook.FindTopic(ctx, topic)
}

func TestATopicThatHasLostItsCursorWaitsForItsNote(t *testing.T) {
	b, notes := newRig(t), notebook{}
	source := feedOf("h", []feed.Write{{Index: 1, Time: began, Steps: []feed.Step{{Key: []byte("ann")}, {Key: []byte("bob")}}}})
	must(t, b.runThrough(1, source, notes.use))
	noted := notes["charges"]
	must(t, b.broker.DeleteTopic("charges.cursor"))
	must(t, b.runThrough(1, source, func(e *Exporter) { e.Notes = &lateNotebook{notes, 3} }))
	if n := b.broker.PartitionInfo("charges", 0).HighWatermark; n != 4 || notes["charges"] != noted {
		t.Errorf("the topic has %d records, and its note %s has become %s", n, noted, notes["charges"])
	}
}

// Whole lines would pass for repeats of their first parts.
func TestAJobsLineWaitsUntilTheClusterSaysHowALostTopicHadIt(t *testing.T) {
	b, notes := newRig(t), notebook{}
	source := feedOf("h", []feed.Write{write(1, 1), {Index: 2, Time: began.Add(time.Minute), Steps: []feed.Step{{Key: []byte("ann")}, {Key: []byte("bob")}}}})
	must(t, b.runThrough(2, source, notes.use))
	b.broker.Close()
	b.boot(t.TempDir())
	must(t, b.runThrough(1, source, resetTo(0), func(e *Exporter) { e.Notes = &lateNotebook{notes, 1000} }))
	must(t, b.runThrough(2, source, func(e *Exporter) { e.Notes = &lateNotebook{notes, 3} }))
	if n := b.broker.PartitionInfo("charges", 0).HighWatermark; n != 3 {
		t.Errorf("the topic has %d records", n)
	}
}

// observed is a notebook as an observer gives it.
type observed struct{ notebook }

func (observed) NoteTopic(context.Context, string, string) error {
	return errors.New("only a voter takes that")
}

func TestATopicThatCannotBeNotedKeepsWholeLines(t *testing.T) {
	b := newRig(t)
	source := feedOf("h", []feed.Write{{Index: 1, Time: began, Steps: []feed.Step{{Key: []byte("ann")}, {Key: []byte("bob")}}}})
	must(t, b.runThrough(1, source, func(e *Exporter) { e.Notes = observed{notebook{protocol.EarlierTopics: "1"}} }))
	if n := b.broker.PartitionInfo("charges", 0).HighWatermark; n != 1 {
		t.Errorf("the line came as %d records", n)
	}
}
