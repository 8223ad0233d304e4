package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/client"
)

const (
	// This often, it looks whether the brokers still hold what they took, and saves the cursor.
	saveEvery = time.Second
	// This often, it looks at the topics' settings again.
	inspectEvery = time.Minute
	// After the word to stop, Kafka has this long to acknowledge what it has been sent.
	stopWithin = 5 * time.Second

	// mostParts bounds a round, and what waits for the next, and mostBytes both together. Beyond that, the exporter stops reading.
	mostParts, mostBytes = 128, 64 << 20
)

// An attempt lasts as long as the brokers make no trouble, and has a Kafka client of its own.
type attempt struct {
	*Exporter
	kafka   *kgo.Client
	admin   *kadm.Client
	room    *semaphore.Weighted // of mostBytes
	gate    gate
	running []string // the brokers that were, when it began
	routed  bool     // the client knows the topic's partitions
}

// gate holds back the brokers' replies while it is locked, and ends the round in flight when a connection fails.
// The client would otherwise send it to whichever broker comes next, which may lack the rounds before.
type gate struct {
	sync.RWMutex
	abort context.CancelCauseFunc // of the latest round
}

func (g *gate) OnBrokerConnect(b kgo.BrokerMetadata, _ time.Duration, _ net.Conn, err error) {
	g.pass(b, err)
}

func (g *gate) OnBrokerWrite(b kgo.BrokerMetadata, _ int16, _ int, _, _ time.Duration, err error) {
	g.pass(b, err)
}

func (g *gate) OnBrokerRead(b kgo.BrokerMetadata, _ int16, _ int, _, _ time.Duration, err error) {
	g.pass(b, err)
}

func (g *gate) pass(b kgo.BrokerMetadata, err error) {
	g.RLock()
	defer g.RUnlock()
	if isSeed := b.NodeID < 0; err != nil && !isSeed && g.abort != nil { // no record goes to a seed
		g.abort(fromBrokers("broker %s:%d: %w", b.Host, b.Port, err))
	}
}

func (e *Exporter) connect(more ...kgo.Opt) (*kgo.Client, error) {
	// The client's twenty tries of a request get past a seed that is down. They are quick, so that the exporter can soon say why it waits.
	options := []kgo.Opt{kgo.ClientID("rulebook"), kgo.AlwaysRetryEOF(), kgo.RetryBackoffFn(func(int) time.Duration { return leastPause })}
	return kgo.NewClient(append(append(options, e.Options...), more...)...)
}

// attempt exports from the latest cursor that is still true.
func (e *Exporter) attempt(ctx context.Context) (err error) {
	a := &attempt{Exporter: e, room: semaphore.NewWeighted(mostBytes)}
	// The producer is idempotent, and waits for all in-sync replicas, by default.
	a.kafka, err = e.connect(kgo.WithHooks(&a.gate), kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.MaxBufferedRecords(math.MaxInt32),
		kgo.RecordRetries(0), kgo.AllowIdempotentProduceCancellation(), kgo.StopProducerOnDataLossDetected())
	if err != nil {
		return err
	}
	defer a.kafka.Close()
	a.admin = kadm.NewClient(a.kafka)
	if err := a.prepare(ctx); err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	if err := e.confirmDoubt(ctx); err != nil {
		return err
	}
	e.encoding = e.at
	query := e.Query
	query.After, query.History, query.FromNow = e.at.Through, e.at.History, false
	if e.Events && len(query.Events) == 0 {
		query.Events = []string{feed.AnyEvent}
	}

	sending, stopSending := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stopSending(nil)
	group, reading := errgroup.WithContext(ctx)
	defer context.AfterFunc(reading, func() { time.AfterFunc(stopWithin, func() { stopSending(errUnacknowledged) }) })()
	deliveries := make(chan *delivery, mostParts)
	group.Go(func() error {
		defer close(deliveries)
		return a.read(reading, query, deliveries)
	})
	var undelivered error
	group.Go(func() error {
		undelivered = a.deliver(sending, deliveries)
		return undelivered
	})
	err = group.Wait()
	// The source's refusal is about what was read. If less was delivered, the next attempt asks again from there.
	if errors.Is(undelivered, errUnacknowledged) && ctx.Err() == nil {
		undelivered = fromBrokers("they have not acknowledged what follows index %d", a.at.Through)
	}
	if err = cmp.Or(undelivered, err); ctx.Err() != nil && passing(err) {
		return fmt.Errorf("%w: %v", errUnacknowledged, err)
	}
	return err
}

var errUnacknowledged = errors.New("it stopped before the brokers had acknowledged everything; the next run sends that again")

// read encodes the source's parts until ctx ends.
func (a *attempt) read(ctx context.Context, query client.FeedQuery, deliveries chan<- *delivery) error {
	for {
		var failure error
		for part, err := range a.Source(ctx, query) {
			if failure = err; err != nil {
				break
			}
			d, err := a.encode(part)
			if err != nil {
				return err
			}
			if a.room.Acquire(ctx, d.bytes) != nil {
				return nil
			}
			select {
			case deliveries <- d:
			case <-ctx.Done():
				return nil
			}
			query.After, query.History = part.Through, part.History
		}
		if failure == nil || ctx.Err() != nil {
			return nil
		}
		if !retryable(failure) {
			return failure
		}
		a.wait(noReplica, failure.Error())
	}
}

// deliver sends the deliveries until they end. It looks after the cursor and the topics meanwhile, even if none comes.
func (a *attempt) deliver(ctx context.Context, deliveries <-chan *delivery) (err error) {
	var saved cursor
	settle := func() error {
		if err := a.checkCovered(ctx); err != nil {
			return err
		}
		if err := a.checkEnds(ctx); err != nil || a.at.Mark == saved.Mark || a.began.History == "" {
			return err
		}
		saved = a.at
		return a.saveCursor(ctx)
	}
	inspecting := time.Tick(inspectEvery)
	for err == nil {
		select {
		case first, more := <-deliveries:
			if !more {
				return settle()
			}
			round := []*delivery{first}
			for range len(deliveries) {
				round = append(round, <-deliveries)
			}
			err = a.sendRound(ctx, round)
		case <-a.saving:
			err = settle()
		case <-inspecting:
			if err = a.inspect(ctx); a.unnoted.Load() {
				go a.tryNote(ctx, a.noted)
			}
		}
	}
	return err
}

// sendRound moves the exporter's place over a round once Kafka has taken it whole.
func (a *attempt) sendRound(ctx context.Context, round []*delivery) error {
	if a.at.Founds {
		if err := a.checkStillNew(ctx); err != nil {
			return err
		}
	}
	// Without a first cursor, a crash would lose the place that "now" stood for, and no loss could be made good.
	if a.began.History == "" {
		a.at.History = round[0].History
		if err := a.saveCursor(ctx); err != nil {
			return err
		}
		a.began = a.at
	}
	if lifts := round[len(round)-1].form.Lifts; len(lifts) > len(a.at.Lifts) {
		if err := a.beginLift(ctx, lifts); err != nil {
			return err
		}
	}
	a.keepNote(ctx)
	var records []*kgo.Record
	for _, d := range round {
		for i := range d.records {
			records = append(records, &d.records[i])
		}
	}
	if len(records) > 0 {
		if err := a.send(ctx, records); err != nil {
			return err
		}
	}
	for _, d := range round {
		a.OnDelivered(&d.FeedPart, time.Since(d.began))
		a.room.Release(d.bytes)
		a.at.Mark, a.at.form = d.Mark, d.form
	}
	return nil
}

func (a *attempt) send(ctx context.Context, records []*kgo.Record) error {
	if a.keptFor > 0 && time.Since(records[0].Timestamp) > a.keptFor {
		a.warnOnce(fmt.Sprintf("it sends writes that are older than the retention.ms of topic %s, so the brokers may drop them unread: raise that until the consumers have them", a.Topic))
	}
	a.chain(records)
	rest := records
	if !a.routed {
		// Until it knows the partitions, the client keeps records aside, and then queues them while it already sends.
		if err := a.produce(ctx, records[:1]); err != nil {
			return err
		}
		a.routed, rest = true, records[1:]
	}
	if err := a.produce(ctx, rest); err != nil {
		return err
	}
	return a.noteOffsets(records)
}

// produce returns once Kafka has taken all the records, or at the first failure.
func (a *attempt) produce(ctx context.Context, records []*kgo.Record) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	var left sync.WaitGroup
	answered := func(r *kgo.Record, err error) {
		if err != nil && r.Topic == a.Topic {
			abort(fromBrokers("the brokers did not take write %s: %w", header(r, "id"), err))
		} else if err != nil {
			abort(fromBrokers("saving the cursor in topic %s: %w", r.Topic, err))
		}
		left.Done()
	}
	left.Add(len(records))
	a.gate.Lock() // or a refusal could come too soon to fail the later records
	a.gate.abort = abort
	for _, r := range records {
		a.kafka.Produce(ctx, r, answered)
	}
	a.gate.Unlock()
	done := make(chan struct{})
	go func() {
		a.kafka.Flush(ctx) // which only ends the client's wait for more records
		left.Wait()
		close(done)
	}()
	for began := time.Now(); ; {
		select {
		case <-done:
			return context.Cause(ctx)
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(warnEvery):
			a.wait("waiting for the brokers", fmt.Sprintf("they have neither taken nor refused %d records in %v", a.kafka.BufferedProduceRecords(), time.Since(began).Round(time.Second)))
		}
	}
}
