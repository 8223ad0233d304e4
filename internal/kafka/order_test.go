package kafka

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/client"
)

// After a vouch, logged time may lag by as long as the cluster was stopped.
func TestOrderRisesAcrossAnOverrideWithASlowClock(t *testing.T) {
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

// feedOf gives the stretch of some writes that it is asked for.
func feedOf(history string, writes []feed.Write) func(*Exporter) {
	return func(e *Exporter) {
		e.Query.History = history
		e.Source = func(_ context.Context, q client.FeedQuery) iter.Seq2[client.FeedPart, error] {
			stretch := slices.DeleteFunc(slices.Clone(writes), func(w feed.Write) bool { return w.Index <= q.After || w.Index > q.Until || !q.Match(&w) })
			return func(yield func(client.FeedPart, error) bool) {
				yield(client.FeedPart{Writes: stretch, Mark: feed.Mark{Through: q.Until, History: history}}, nil)
			}
		}
	}
}

// Each override sets logged time back to that of the last write which it keeps.
// Between them, operators have old stretches sent again, and one override in four loses nothing and is reset too far back.
func TestAConsumerThatNeverSetsAMarkBackTakesEachWriteOnce(t *testing.T) {
	const partitions = 3
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			b, random := newRigOf(t, kfake.NumBrokers(1), kfake.DefaultNumPartitions(partitions)), rand.New(rand.NewPCG(seed, 0))
			ledger, made := []feed.Write{write(1, 1)}, 1
			last := func() feed.Write { return ledger[len(ledger)-1] }
			for era := range 5 {
				history := fmt.Sprint("h", era)
				after := random.Uint64N(last().Index)
				if era > 0 && random.IntN(4) > 0 {
					ledger = ledger[:1+random.IntN(len(ledger))]
					after = last().Index
				}
				if era > 0 { // It ends before the history has a write.
					must(t, b.runThrough(after, feedOf(history, ledger), resetTo(after)))
				}
				for range 20 {
					w := last()
					w.Index, w.Time = w.Index+1+random.Uint64N(2), w.Time.Add(time.Duration(random.Int64N(1e9)))
					w.Method, w.Keys = fmt.Sprint("m", made), [][]byte{fmt.Append(nil, random.IntN(6))}
					ledger, made = append(ledger, w), made+1
				}
				must(t, b.runThrough(last().Index, feedOf(history, ledger)))
				if random.IntN(2) == 0 {
					must(t, b.runThrough(last().Index, feedOf(history, ledger), resetTo(random.Uint64N(last().Index))))
				}
			}
			var held int
			for partition := range int32(partitions) {
				held += int(b.broker.PartitionInfo("charges", partition).HighWatermark)
			}
			highest, taken := map[string]string{}, map[string]int{}
			for _, r := range b.records(held) {
				if order := header(r, "order"); order > highest[string(r.Key)] {
					highest[string(r.Key)] = order
					taken[string(r.Value)]++
				}
			}
			if most := slices.Max(slices.Collect(maps.Values(taken))); len(taken) != made || most > 1 {
				t.Errorf("it took %d of %d writes, and one %d times", len(taken), made, most)
			}
		})
	}
}

// Write 2 is gone from the topic, so that the first record after the reset's index is not the first write after it.
func TestAKeptWriteKeepsItsOrderThoughRetentionHasTakenIt(t *testing.T) {
	b := newRig(t)
	must(t, b.runThrough(4, ledger("old")))
	before := b.records(4)
	must(t, b.broker.DeleteRecords("charges", 0, 2))
	must(t, b.runThrough(4, ledger("new"), resetTo(1)))
	if first, again := header(before[1], "order"), header(b.records(5)[2], "order"); first != again {
		t.Errorf("write 2 had the order %s, and now has %s", first, again)
	}
}

// A cursor of release 1.3.0 names no filter, so a write of its that is passed over shows no parting.
func TestANarrowerFilterLiftsNothingThatRelease130Sent(t *testing.T) {
	for _, history := range []string{"h", "later"} {
		t.Run(history, func(t *testing.T) {
			b, writes := newRig(t), []feed.Write{write(1, 1), write(2, 2)}
			b.sendAsRelease130(part("h", writes...))
			must(t, b.runThrough(2, feedOf(history, writes), resetTo(0), func(e *Exporter) { e.Query.History, e.Query.Methods = "", []string{writes[1].Method} }))
			if records := b.records(3); header(records[1], "order") != header(records[2], "order") {
				t.Errorf("write 2 had the order %s, and now has %s", header(records[1], "order"), header(records[2], "order"))
			}
		})
	}
}

func TestALiftEndsOnceLoggedTimeHasPassedTheLostWrites(t *testing.T) {
	b := newRig(t)
	later := feedOf("new", []feed.Write{write(1, 1), write(2, 2), write(3, 61), write(4, 62)})
	must(t, b.runThrough(2, feedOf("old", []feed.Write{write(1, 1), write(2, 60)})))
	must(t, b.runThrough(3, later, resetTo(1)))
	must(t, b.broker.DeleteTopic("charges.cursor"))
	must(t, b.runThrough(4, later, func(e *Exporter) { e.Query.After = 3 }))
	var consumer billing
	if consumer.readAll(b); consumer.String() != "old:1 old:2 new:2 new:3 new:4" {
		t.Errorf("it has booked %v", &consumer)
	}
}

func (b *rig) sendAsRelease130(p client.FeedPart) {
	if b.broker.TopicInfo("charges") == nil {
		must(b.t, b.runThrough(0, feedOf(p.History, nil)))
	}
	d, err := b.exporter().encode(p)
	must(b.t, err)
	producer := b.client()
	for _, r := range append(d.records, kgo.Record{Topic: "charges.cursor", Key: []byte("charges"), Value: p.Mark.AppendLine(nil)}) {
		must(b.t, producer.ProduceSync(b.t.Context(), &r).FirstErr())
	}
}

// wantBooked reads the topic as a consumer that never sets a mark back.
func (b *rig) wantBooked(ids string) {
	b.t.Helper()
	var consumer billing
	if consumer.readAll(b); consumer.String() != ids {
		b.t.Errorf("it has booked %v, and not %s", &consumer, ids)
	}
}

func TestOrderRisesAboveLostWritesThatWereSentOtherwise(t *testing.T) {
	old := part("old", write(8, 1), write(10, 60))
	for name, send := range map[string]func(*rig){
		"by release 1.3.0": func(b *rig) { b.sendAsRelease130(old) },
		"with other flags": func(b *rig) {
			must(b.t, b.runThrough(10, feedOf("old", old.Writes), func(e *Exporter) { e.Quoted = true }))
		},
	} {
		for _, index := range []uint64{9, 10, 11} {
			t.Run(fmt.Sprint(name, " ", index), func(t *testing.T) {
				b := newRig(t)
				send(b)
				e := b.exporter()
				resetTo(8)(e)
				e.Query.History = "new"
				e.Source = func(_ context.Context, q client.FeedQuery) iter.Seq2[client.FeedPart, error] {
					p := part("new", write(index, 2))
					if q.Until > index {
						t.Errorf("it waits for index %d", q.Until)
					} else if q.FromNow || q.Until != 0 && q.Until < index {
						p.Writes = nil
					}
					return func(yield func(client.FeedPart, error) bool) { yield(p, nil) }
				}
				must(t, e.Run(t.Context()))
				b.wantBooked(fmt.Sprint("old:8 old:10 new:", index))
			})
		}
	}
}

// Each reset goes further back than it had to, in a history that has lost nothing.
func TestNoKeptWriteThatRelease130SentIsLifted(t *testing.T) {
	kept := []feed.Write{write(1, 1), write(2, 2), write(3, 3)}
	for name, c := range map[string]struct {
		sent   []client.FeedPart
		booked string
	}{
		"the filter is wider now":        {[]client.FeedPart{part("h", kept[2])}, "h:3"},
		"an earlier override lost write": {[]client.FeedPart{part("g", write(1, 0)), part("h", kept...)}, "g:1 h:1 h:2 h:3"},
	} {
		t.Run(name, func(t *testing.T) {
			b := newRig(t)
			for _, p := range c.sent {
				b.sendAsRelease130(p)
			}
			must(t, b.runThrough(3, feedOf("later", kept), resetTo(0)))
			b.wantBooked(c.booked)
		})
	}
}

// The cluster has no note of the lift, as after an override that loses it.
func TestOrderRisesThoughTheCursorIsLostWhileTimeLags(t *testing.T) {
	later := feedOf("new", []feed.Write{write(1, 2), write(2, 3)})
	for name, goOn := range map[string]func(*rig) error{
		"its topic is lost": func(b *rig) error {
			must(b.t, b.broker.DeleteTopic("charges.cursor"))
			return b.runThrough(2, later, func(e *Exporter) { e.Query.After = 1 })
		},
		"the reset is repeated": func(b *rig) error {
			b.sendAsRelease130(client.FeedPart{Mark: feed.Mark{Through: 1, History: "old"}})
			return b.runThrough(2, later, resetTo(0))
		},
		"release 1.3.0 replaces it": func(b *rig) error {
			b.sendAsRelease130(client.FeedPart{Mark: feed.Mark{Through: 1, History: "new"}})
			return b.runThrough(2, later)
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newRig(t)
			must(t, b.runThrough(1, feedOf("old", []feed.Write{write(1, 60)})))
			must(t, b.runThrough(1, later, resetTo(0)))
			must(t, goOn(b))
			b.wantBooked("old:1 new:1 new:2")
		})
	}
}
