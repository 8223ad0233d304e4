// Package kafka delivers the feed to a Kafka topic, at least once.
//
// Each write is one record: its line of JSON, keyed by the first key that it touched, so that one account's
// writes stay in order in one partition. The header "id" is its history and index, and is the same on every delivery.
//
// The exporter keeps nothing on its own machine. Its cursor is the last record of a second topic, and is
// written only once Kafka has acknowledged every write up to it. So a crash repeats the last second or so, and
// skips nothing. That holds for two exporters at once too, since any cursor that either writes is true.
package kafka

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/client"
)

const (
	saveEvery = time.Second
	// After the word to stop, Kafka has this long to acknowledge what it has been sent.
	stopWithin = 5 * time.Second
	warnEvery  = 10 * time.Second

	// These bound what waits for Kafka. Beyond them, the exporter stops reading.
	mostParts, mostRecords, mostBytes = 1024, 1 << 17, 64 << 20
)

// Exporter is one run.
type Exporter struct {
	// Options say where the brokers are, and how to sign in.
	Options []kgo.Opt
	Topic   string
	// Source is client.Client.Feed, or anything like it.
	Source func(context.Context, client.FeedQuery) iter.Seq2[client.FeedPart, error]
	// Query says where to begin, unless the topic has a cursor and Reset is false.
	Query  client.FeedQuery
	Reset  bool
	Quoted bool // 64-bit integers are strings
	// OnDelivered hears of each part, in order, and how long Kafka took to acknowledge it.
	OnDelivered func(part *client.FeedPart, took time.Duration)
	Log         *slog.Logger

	kafka *kgo.Client
}

// delivery is a part on its way to Kafka.
type delivery struct {
	client.FeedPart
	began   time.Time
	left    atomic.Int64 // records
	failure atomic.Pointer[error]
	done    chan struct{}
}

// Run exports until ctx ends or the source does, and then returns nil.
// It outlasts any absence of the brokers or the replicas, but fails rather than skip a write.
func (e *Exporter) Run(ctx context.Context) (err error) {
	// The defaults are an idempotent producer that waits for all in-sync replicas, and retries for ever in order.
	if e.kafka, err = e.connect(kgo.MaxBufferedRecords(mostRecords), kgo.MaxBufferedBytes(mostBytes)); err != nil {
		return err
	}
	defer e.kafka.Close()
	saved, err := e.prepare(ctx)
	if err != nil {
		return err
	}
	query := e.Query
	if saved != nil && !e.Reset {
		query.After, query.FromNow, query.History = saved.Through, false, saved.History
		e.Log.Info("resuming from the topic's cursor", "after", saved.Through, "history", saved.History)
	}

	sending, stopSending := context.WithCancel(context.WithoutCancel(ctx))
	defer stopSending()
	group, reading := errgroup.WithContext(ctx)
	defer context.AfterFunc(reading, func() { time.AfterFunc(stopWithin, stopSending) })()
	deliveries := make(chan *delivery, mostParts)
	group.Go(func() error {
		defer close(deliveries)
		return e.read(reading, sending, query, deliveries)
	})
	group.Go(func() error { return e.acknowledge(sending, deliveries) })
	return group.Wait()
}

func (e *Exporter) connect(more ...kgo.Opt) (*kgo.Client, error) {
	return kgo.NewClient(append(append([]kgo.Opt{kgo.ClientID("rulebook")}, e.Options...), more...)...)
}

// read sends Kafka the source's parts until reading ends.
func (e *Exporter) read(reading, sending context.Context, query client.FeedQuery, deliveries chan<- *delivery) error {
	for began := false; ; {
		var failure error
		for part, err := range e.Source(reading, query) {
			if failure = err; err != nil {
				break
			}
			// Without this, a crash in the first second would lose the place that "now" stood for.
			if !began {
				if err := e.saveCursor(sending, markBefore(&part)); err != nil {
					return err
				}
			}
			d, err := e.send(sending, part)
			if err != nil {
				return err
			}
			select {
			case deliveries <- d:
			case <-reading.Done():
				return nil
			}
			began, query.After, query.FromNow, query.History = true, part.Through, false, part.History
		}
		if failure == nil || reading.Err() != nil {
			return nil
		}
		if refusal, ok := errors.AsType[*client.Error](failure); !ok || !refusal.Retryable {
			return failure
		}
		e.Log.Warn("no replica serves the feed; still trying", "after", query.After, "error", failure)
	}
}

func markBefore(part *client.FeedPart) feed.Mark {
	if len(part.Writes) == 0 {
		return part.Mark
	}
	return feed.Mark{Through: part.Writes[0].Index - 1, History: part.History}
}

func (e *Exporter) send(ctx context.Context, part client.FeedPart) (_ *delivery, err error) {
	d := &delivery{FeedPart: part, began: time.Now(), done: make(chan struct{})}
	if d.left.Store(int64(len(part.Writes))); len(part.Writes) == 0 {
		close(d.done)
	}
	const usualBytes = 320
	text := make([]byte, 0, usualBytes*len(part.Writes))
	records, headers := make([]kgo.Record, len(part.Writes)), make([]kgo.RecordHeader, len(part.Writes))
	acknowledged := d.acknowledged
	for i := range part.Writes {
		w, id := &part.Writes[i], len(text)
		text = strconv.AppendUint(append(append(text, part.History...), ':'), w.Index, 10)
		line := len(text)
		if text, err = w.AppendLine(text, e.Quoted); err != nil {
			return nil, err
		}
		headers[i] = kgo.RecordHeader{Key: "id", Value: text[id:line]}
		records[i] = kgo.Record{Topic: e.Topic, Value: text[line : len(text)-1], Headers: headers[i : i+1], Timestamp: w.Time}
		if len(w.Keys) > 0 {
			records[i].Key = w.Keys[0]
		}
		e.kafka.Produce(ctx, &records[i], acknowledged)
	}
	return d, nil
}

func (d *delivery) acknowledged(r *kgo.Record, err error) {
	if err != nil {
		d.failure.CompareAndSwap(nil, new(fmt.Errorf("the brokers did not take write %s: %w", r.Headers[0].Value, err)))
	}
	if d.left.Add(-1) == 0 {
		close(d.done)
	}
}

// acknowledge moves the cursor over each delivery that Kafka has taken whole.
func (e *Exporter) acknowledge(ctx context.Context, deliveries <-chan *delivery) error {
	var reached, saved feed.Mark
	savedAt := time.Now()
	for d := range deliveries {
		if err := e.await(ctx, d.done); err != nil {
			return err
		}
		if failure := d.failure.Load(); failure != nil {
			return *failure
		}
		e.OnDelivered(&d.FeedPart, time.Since(d.began))
		if reached = d.Mark; reached != saved && time.Since(savedAt) >= saveEvery {
			if err := e.saveCursor(ctx, reached); err != nil {
				return err
			}
			saved, savedAt = reached, time.Now()
		}
	}
	if reached == saved {
		return nil
	}
	return e.saveCursor(ctx, reached)
}

var errUnacknowledged = errors.New("it stopped before the brokers had acknowledged everything; the next run sends that again")

func (e *Exporter) await(ctx context.Context, done <-chan struct{}) error {
	for began := time.Now(); ; {
		select {
		case <-done:
			return nil
		case <-ctx.Done():
			return errUnacknowledged
		case <-time.After(warnEvery):
			e.Log.Warn("waiting for the brokers", "for", time.Since(began).Round(time.Second), "records", e.kafka.BufferedProduceRecords())
		}
	}
}
