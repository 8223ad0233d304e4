package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/drill/check"
	"example.com/rulebook/internal/proof/drill/feedcheck"
	"example.com/rulebook/internal/proof/drill/report"
	"example.com/rulebook/internal/proof/drill/workload"
)

// feedReader follows the feed from before the load until after it.
type feedReader struct {
	client    *client.Client
	recording *feedcheck.Recording
	until     atomic.Uint64 // is set once the load has ended
	stop      context.CancelFunc
	reading   sync.WaitGroup
	sources   []string // in turn; guarded by the drill's lock
}

func (d *drill) wantsFeed() bool {
	return d.Feed || d.File.HasSteps() || slices.ContainsFunc(d.File.Events, func(e workload.Event) bool { return e.Target == workload.FeedSource })
}

// followFeed starts the reader, which lasts until endFeed.
func (d *drill) followFeed(ctx context.Context) (err error) {
	f := new(feedReader)
	if f.client, err = client.New(d.operator); err != nil {
		return err
	}
	context.AfterFunc(ctx, f.client.Close)
	var query client.FeedQuery
	if query.After, err = f.client.LatestIndex(ctx); err != nil {
		return err
	}
	if f.recording, err = feedcheck.Record(d.Dir, query.After, &d.violations); err != nil {
		return err
	}
	if d.File.HasSteps() {
		f.recording.Steps = feedcheck.NewSteps(d.File.Population())
	}
	context.AfterFunc(ctx, func() { f.reading.Wait(); f.recording.Close() })
	ctx, f.stop = context.WithCancel(ctx)
	d.feed = f
	f.reading.Go(func() {
		for !d.readFeed(ctx, &query) {
		}
	})
	return nil
}

// readFeed reports false if it should be called again, as after a long outage.
func (d *drill) readFeed(ctx context.Context, query *client.FeedQuery) (ended bool) {
	f := d.feed
	for part, err := range f.client.Feed(ctx, *query) {
		if failure, ok := errors.AsType[*client.Error](err); ok {
			if !failure.Retryable && ctx.Err() == nil {
				d.violations.Addf("feed", "the reader was stopped after index %d: %v", query.After, err)
			}
			return !failure.Retryable || ctx.Err() != nil
		}
		d.mu.Lock()
		if part.Replica != d.feedSource() {
			f.sources = append(f.sources, part.Replica)
			d.sayf("The feed comes from %s, after index %s.", part.Replica, report.Count(query.After))
		}
		d.mu.Unlock()
		f.recording.Add(&part)
		query.After, query.History = part.Through, part.History
		if until := f.until.Load(); until > 0 && part.Through >= until {
			break
		}
	}
	return true
}

// feedSource names the replica that the reader last heard from. The caller holds the lock.
func (d *drill) feedSource() string {
	if n := len(d.feed.sources); n > 0 {
		return d.feed.sources[n-1]
	}
	return ""
}

// endFeed waits for the reader to get every command so far.
func (d *drill) endFeed(ctx context.Context) error {
	f := d.feed
	ctx, cancel := d.patiently(ctx)
	defer cancel()
	defer context.AfterFunc(ctx, f.stop)()
	last, err := d.lastToFeed(ctx)
	if f.until.Store(last); err != nil {
		f.stop()
	}
	if f.reading.Wait(); err != nil || ctx.Err() != nil {
		return fmt.Errorf("the feed's reader never reached the end: %w", cmp.Or(err, context.Cause(ctx)))
	}
	return nil
}

// lastToFeed returns the index at which the reader can stop. It first chooses the logged time at which steps stop counting,
// and waits for the background to run all those, so that reading the final accounts cannot do its work for it.
func (d *drill) lastToFeed(ctx context.Context) (uint64, error) {
	f := d.feed
	if f.recording.Steps == nil {
		return f.client.LatestIndex(ctx)
	}
	now, err := f.client.Call(ctx, "balance", nil, nil)
	if err != nil {
		return 0, err
	}
	f.recording.Steps.EndAt(now.Time)
	if err := d.awaitTimers(ctx); err != nil {
		return 0, err
	}
	after, err := f.client.Call(ctx, "balance", nil, nil)
	return after.Index, err
}

// fedTrails returns nil unless the feed had steps to collect.
func (d *drill) fedTrails() *check.Trails {
	if d.feed == nil || d.feed.recording.Steps == nil || d.restored != nil {
		return nil
	}
	return d.feed.recording.Steps.Trails
}

func (d *drill) checkFeed(ctx context.Context) error {
	f := d.feed
	rules, _, err := f.client.Describe(ctx, 0)
	if err != nil {
		return err
	}
	matched, err := f.recording.Check(ctx, d.history, d.File.Population(), rules)
	lag := &f.recording.Lag
	d.result.Feed = &report.Feed{
		Writes: lag.Count(), Matched: matched, Sources: f.sources,
		LagP50: report.Millis(lag.Percentile(50)), LagP99: report.Millis(lag.Percentile(99)), LagMax: report.Millis(lag.Max()),
	}
	if steps := f.recording.Steps; steps != nil {
		d.result.Feed.Steps, d.result.Feed.Events = steps.Counts()
	}
	return err
}
