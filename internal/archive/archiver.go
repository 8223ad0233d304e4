package archive

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/release"
)

const (
	// stopWithin is how long an archiver that is told to stop goes on saving what is left.
	stopWithin = 10 * time.Second
	// retryAfter is the pause after a failure of the store or of the cluster.
	retryAfter = 250 * time.Millisecond
	// It is an alarm if the keeper trails the log by so many times SnapshotEvery, or leastPeriod if that is longer.
	latePeriods, leastPeriod = 3, 10 * time.Minute
)

// Config says what an archiver copies, and where to.
type Config struct {
	Cluster client.Config // its replicas must have their own names
	Store   store.Store
	// SnapshotEvery and Keep are in logged time. While that stands still, snapshots go by the archiver's own clock.
	// Keep must have passed by the store's clock too.
	SnapshotEvery, Keep time.Duration
	// SnapshotRate bounds the bytes a second of a snapshot, so that segments and commands get past it. 0 is no bound.
	SnapshotRate int64
	// SnapshotWithin, unless it is 0, raises that rate for a state that would take longer to move.
	SnapshotWithin time.Duration
	// PingAfter is how long the log may stand still. Only a later command shows that a state is the last before some time. 0 is no bound.
	PingAfter time.Duration
	// AlarmAfter is the lag at which the replicas raise an alarm.
	AlarmAfter time.Duration
	Log        *slog.Logger
	// Ready is called once, when the archive can be restored and has caught up with the cluster.
	Ready func(index uint64)
}

// An archiver has three parts, which share only its progress. The shipper copies the log to the store,
// the keeper replays it from there to make snapshots, and the sources tell every replica how far that has got.
type archiver struct {
	Config
	sources  *sources
	obtained atomic.Bool // the keeper has had a state

	mu       sync.Mutex
	archive  *Archive // nil until it has been claimed
	saved    progress
	troubles [2]error   // of the shipper, and of the keeper
	told     [2]warning // the last that each has logged
	flaw     string     // the latest that either has met. It stays an alarm until a restart
	spoilt   uint64     // the last segment in which the shipper has met one, or 0
	caughtUp bool
	setBack  bool // the store has lost segments, and the keeper has yet to forget what it made of them
	// A snapshot and the log after it are known to lead to reached. They must lead to
	// the segment owed, which is that with which the shipper caught up, or a later one that follows a gap or a spoilt one.
	reached progress
	owed    uint64
	setOut  time.Time     // when the keeper last knew where the log ends, or zero while it waits there
	grown   chan struct{} // holds a token once saved has changed
}

// progress says what the store holds.
type progress struct {
	segment, batch, index uint64
	time                  int64 // by which nothing later had been released
}

type warning struct {
	cause string
	at    time.Time
}

// The places in archiver.troubles.
const shipping, keeping = 0, 1

// Run archives a cluster until ctx ends, and then saves what the cluster has released by then. It outlasts
// any failure of the store or of the cluster, and gives up only if the store is no place for this cluster's log.
func Run(ctx context.Context, cfg Config) error {
	a := &archiver{Config: cfg, grown: make(chan struct{}, 1)}
	a.sources = &sources{config: cfg.Cluster, report: a.report, byName: map[string]*source{}}
	work, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	context.AfterFunc(ctx, func() { time.AfterFunc(stopWithin, stop) })

	group, work := errgroup.WithContext(work)
	group.Go(func() error { return a.sources.watch(work) })
	group.Go(func() error { a.keepNoted(work); return nil })
	group.Go(func() error { (&keeper{archiver: a}).run(work); return nil })
	group.Go(func() error {
		defer stop()
		err := (&shipper{archiver: a}).run(work, ctx)
		for err == nil && !a.isBased() && sleep(work, 10*time.Millisecond) == nil {
			// Until its first snapshot is there, the log is of no use.
		}
		return err
	})
	return group.Wait()
}

// report returns what the replicas are told. That none of them serves is their own alarm, and stale by the time
// that one can hear of it. So it is told only to explain a lag that is an alarm anyway.
func (a *archiver) report() client.ArchiveReport {
	a.mu.Lock()
	defer a.mu.Unlock()
	behind := a.saved.time != 0 && time.Since(time.Unix(0, a.saved.time)) > a.AlarmAfter
	var trouble string
	for _, err := range a.troubles {
		if err != nil && (behind || !errors.Is(err, errNoneServes)) {
			trouble = cmp.Or(trouble, err.Error())
		}
	}
	if !a.setOut.IsZero() && time.Since(a.setOut)/latePeriods > max(a.SnapshotEvery, leastPeriod) {
		trouble = cmp.Or(trouble, "its snapshots are far behind its log, so a restore will be slow. Raise --snapshot-rate, or give the archiver a faster machine or store")
	}
	var id string
	if a.archive != nil {
		id = cmp.Or(a.archive.id, "none") // To a replica, an empty id may stand for any.
	}
	return client.ArchiveReport{
		Name: a.Store.String(), ID: id, Level: release.Highest, Batch: a.saved.batch, Index: a.saved.index, Time: a.saved.time,
		AlarmAfter: a.AlarmAfter, Trouble: cmp.Or(trouble, a.flaw),
	}
}

// update changes the archiver's progress, and acts on that.
func (a *archiver) update(change func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if change(); a.based() && a.caughtUp && a.Ready != nil {
		a.Ready(a.reached.index)
		a.Ready = nil
	}
	select {
	case a.grown <- struct{}{}:
	default:
	}
}

// head returns the archive and its last segment, once it has any.
func (a *archiver) head() (*Archive, uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.archive, a.saved.segment
}

func (a *archiver) isBased() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.based()
}

func (a *archiver) based() bool { return !a.setBack && a.reached.segment >= max(a.owed, 1) }

// troubled notes how one part's latest attempt went, and logs a change. A new cause is logged at most once in slowAfter.
func (a *archiver) troubled(part int, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if errors.Is(err, context.Canceled) {
		return
	}
	switch task := [...]string{"saving the log", "keeping snapshots"}[part]; {
	case err == nil && a.troubles[part] != nil:
		a.Log.Info(task + " works again")
	case err != nil && (a.troubles[part] == nil || err.Error() != a.told[part].cause && time.Since(a.told[part].at) >= slowAfter):
		a.Log.Warn(task+" failed, and will be tried again", "error", err)
		a.told[part] = warning{err.Error(), time.Now()}
	}
	a.troubles[part] = err
}
