package kafka

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"example.com/rulebook/api"
	"example.com/rulebook/api/feed"
	"example.com/rulebook/client"
)

// billing is a consumer of one key that does what docs/kafka.md says.
type billing struct {
	booked []*kgo.Record
	seen   []string          // resets
	ends   map[string]uint64 // the last index that counts, of those that have one
}

func indexOf(r *kgo.Record) uint64 {
	var line struct{ Index uint64 }
	json.Unmarshal(r.Value, &line)
	return line.Index
}

// readAll reads the topic from its start, as after any lost offset.
func (c *billing) readAll(b *rig) {
	for _, r := range b.records(int(b.broker.PartitionInfo("charges", 0).HighWatermark)) {
		c.seen = append(c.seen, header(r, "reset"))
		end, ended := c.ends[header(r, "reset")]
		if (!ended || indexOf(r) <= end) && (len(c.booked) == 0 || header(r, "order") > header(c.booked[len(c.booked)-1], "order")) {
			c.booked = append(c.booked, r)
		}
	}
}

func (c *billing) String() string {
	var ids []string
	for _, r := range c.booked {
		ids = append(ids, header(r, "id"))
	}
	return strings.Join(ids, " ")
}

func (c *billing) reverseAfter(n uint64) {
	c.booked, c.ends = slices.DeleteFunc(c.booked, func(r *kgo.Record) bool { return indexOf(r) > n }), map[string]uint64{}
	for _, reset := range c.seen {
		c.ends[reset] = n
	}
}

// ledger is a feed with a write at every index, logged in that second.
func ledger(history string) func(*Exporter) {
	return func(e *Exporter) {
		e.Query.History = history
		e.Source = func(_ context.Context, q client.FeedQuery) iter.Seq2[client.FeedPart, error] {
			p := client.FeedPart{Mark: feed.Mark{Through: q.Until, History: history}}
			for index := q.After + 1; index <= q.Until; index++ {
				p.Writes = append(p.Writes, write(index, time.Duration(index)))
			}
			return func(yield func(client.FeedPart, error) bool) { yield(p, nil) }
		}
	}
}

func TestTheStepsAfterASalvageLeaveAConsumerEqualToTheLedger(t *testing.T) {
	const final, last = 4, 6
	for _, own := range []uint64{2, final, 5, last, 9} {
		t.Run(fmt.Sprint("from ", own), func(t *testing.T) {
			b := newRig(t)
			var consumer billing
			must(t, b.runThrough(own, ledger("old")))
			consumer.readAll(b)
			consumer.reverseAfter(final)
			must(t, b.runThrough(last, ledger("old"), resetTo(final)))
			must(t, b.runThrough(last+1, ledger("new"), resetTo(last)))
			consumer.readAll(b)
			consumer.readAll(b)
			if consumer.String() != "old:1 old:2 old:3 old:4 old:5 old:6 new:7" {
				t.Errorf("it has booked %v", &consumer)
			}
		})
	}
}

// The history ends while the brokers leave a request unanswered.
func TestARefusalNamesOnlyAnIndexThatWasDelivered(t *testing.T) {
	b := newRig(t)
	must(t, b.runThrough(3))
	b.broker.ControlKey(int16(kmsg.Produce), func(kmsg.Request) (kmsg.Response, error, bool) { return nil, nil, true })
	err := b.runThrough(10, func(e *Exporter) {
		e.Source = func(ctx context.Context, q client.FeedQuery) iter.Seq2[client.FeedPart, error] {
			return func(yield func(client.FeedPart, error) bool) {
				for p := range b.source(ctx, q) {
					if !yield(p, nil) {
						return
					}
				}
				yield(client.FeedPart{}, &client.Error{Code: api.CodeOtherHistory, Message: "index 10 counts in another history"})
			}
		}
	})
	if err == nil || !strings.Contains(err.Error(), "index 10") || b.through.Load() != 10 {
		t.Fatalf("it delivered through %d, and ended with %v", b.through.Load(), err)
	}
	b.wantWrites(10)
}

// The first exporter is held up just before it saves its last cursor.
func TestAnExporterThatStopsLateUndoesNoReset(t *testing.T) {
	b := newRig(t)
	stopping, stop := context.WithCancel(t.Context())
	late := b.exporter()
	late.OnDelivered = func(*client.FeedPart, time.Duration) {
		if stopping.Err() == nil {
			if err := b.runThrough(4, ledger("new"), resetTo(4)); err != nil {
				t.Error(err)
			}
		}
		stop()
	}
	ledger("old")(late)
	late.Query.Until = 6
	late.Run(stopping)
	b.broker.Compact()

	var asked client.FeedQuery
	must(t, b.runThrough(7, func(e *Exporter) {
		e.Source = func(_ context.Context, q client.FeedQuery) iter.Seq2[client.FeedPart, error] {
			return func(func(client.FeedPart, error) bool) { asked = q }
		}
	}))
	if asked.After != 4 || asked.History != "new" {
		t.Errorf("the next run began after index %d of history %s", asked.After, asked.History)
	}
}

func TestARunningExporterFollowsAnothersReset(t *testing.T) {
	b := newRig(t)
	b.start(b.exporter())
	b.deliver(5)
	must(t, b.runThrough(6, resetTo(2)))
	b.await("it saw the reset", func() bool {
		b.latest.Add(1)
		return b.said("another exporter has reset the topic")
	})
	last := b.latest.Load() + 1
	b.deliver(last)
	b.wantWrites(last)
	records := b.records(int(b.broker.PartitionInfo("charges", 0).HighWatermark))
	if header(records[len(records)-1], "reset") == "" {
		t.Error("its records lack the reset's name")
	}
}
