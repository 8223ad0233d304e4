package drill

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/proof/drill/history"
	"example.com/rulebook/internal/proof/drill/report"
	"example.com/rulebook/internal/proof/drill/watch"
	"example.com/rulebook/internal/proof/rig/clock"
)

// Whoever runs the machines may run an archiver too. The drill then reports its lag. They may also destroy
// the cluster under load and restore it from the archive. The drill then checks the new cluster's accounts.

const (
	lookEvery = 100 * time.Millisecond
	// restoreWithin is far beyond the target.
	restoreWithin = time.Hour
)

// errDestroyed ends what was under way in a cluster that is gone. The restored one carries on any migration.
var errDestroyed = errors.New("the cluster has been destroyed")

// followArchive samples the lag that the replicas report, for as long as the load runs and any of them serves.
func (d *drill) followArchive(ctx context.Context) {
	var lags []float64
	for since := d.start; d.now() < d.result.Duration && clock.Wait(ctx, lookEvery) == nil; {
		lag := math.Inf(1)
		for _, s := range d.watch.View() {
			if s.Serving(since) && len(s.Archives) > 0 {
				lag = min(lag, s.Archives[0].LagSeconds) // one that has not heard from the archiver knows no better
			}
		}
		if !math.IsInf(lag, 1) {
			lags, since = append(lags, lag), time.Now()
		}
	}
	if slices.Sort(lags); len(lags) > 0 {
		at := func(percent int) report.Seconds {
			return report.Seconds(lags[(len(lags)-1)*percent/100] * float64(time.Second))
		}
		d.result.Archive = &report.Archive{LagP50: at(50), LagP99: at(99), LagMax: at(100)}
	}
}

// awaitDestruction lets any upgrade go on until no replica has served for a second, since the operator may be waiting for it.
func (d *drill) awaitDestruction(ctx context.Context) error {
	ctx, cancel := d.patiently(ctx)
	defer cancel()
	if _, err := d.watch.Await(ctx, func(v watch.View) bool {
		return v.All(func(s watch.Sighting) bool { return !s.Serving(time.Now().Add(-time.Second)) })
	}); err != nil {
		return fmt.Errorf("a restore is expected, but the cluster was never destroyed: %w", err)
	}
	return nil
}

// restoration says which commands of the history a restored cluster may hold.
type restoration struct {
	Index uint64    `json:"index"`
	Time  time.Time `json:"time"`
	// A command that was sent after this had no chance of an index so low.
	horizon time.Duration
}

func (r *restoration) holds(record *history.Record) bool {
	if record.Fate.Answered() {
		return record.Index <= r.Index
	}
	return record.Sent <= r.horizon
}

// only confines a visitor to those commands. If there was no restore, r is nil, and that is all of them.
func (r *restoration) only(visit func(*history.Record)) func(*history.Record) {
	if r == nil {
		return visit
	}
	return func(record *history.Record) {
		if r.holds(record) {
			visit(record)
		}
	}
}

// turnToRestored waits for the restored cluster to serve, and makes it the one that is checked.
func (d *drill) turnToRestored(ctx context.Context) error {
	d.watch.Stop()
	d.sayf("Waiting for the cluster that is restored in %s.", d.restoredIn)
	ctx, cancel := context.WithTimeout(ctx, restoreWithin)
	defer cancel()
	text, err := os.ReadFile(filepath.Join(d.restoredIn, cluster.RestoredFile))
	for errors.Is(err, fs.ErrNotExist) && clock.Wait(ctx, lookEvery) == nil {
		text, err = os.ReadFile(filepath.Join(d.restoredIn, cluster.RestoredFile))
	}
	d.restored = new(restoration)
	if err == nil {
		err = json.Unmarshal(text, d.restored)
	}
	if err != nil {
		return err
	}
	site := d.direct.Site
	if d.direct, err = client.Load(filepath.Join(d.restoredIn, string(cluster.Operator))); err != nil {
		return err
	}
	d.direct.Site, d.observers, d.readElsewhere = site, nil, nil // the load's machines have the old credentials
	if err := d.awaitMajority(ctx); err != nil {
		return fmt.Errorf("the restored cluster does not serve: %w", err)
	}
	d.eventf("a majority of the restored cluster serves")
	return d.countLoss(ctx, d.now())
}

func (d *drill) awaitMajority(ctx context.Context) error {
	c, err := client.New(d.direct)
	if err != nil {
		return err
	}
	defer c.Close()
	for ; err == nil; err = clock.Wait(ctx, lookEvery) {
		serving := 0
		for _, r := range d.direct.Replicas {
			brief, cancel := context.WithTimeout(ctx, time.Second)
			if own, err := c.Status(brief, r.Name); err == nil && own.State == status.Serving {
				serving++
			}
			cancel()
		}
		if serving > len(d.direct.Replicas)/2 {
			break
		}
	}
	return err
}

// countLoss works out what the restored cluster lacks, and when the old one gave its last answer.
func (d *drill) countLoss(ctx context.Context, servingAt report.Seconds) error {
	loss := &report.Restore{Index: d.restored.Index}
	firstLost, last := time.Duration(math.MaxInt64), time.Duration(0)
	err := d.history.Scan(ctx, func(r *history.Record) {
		if r.Fate.Answered() {
			last = max(last, r.Done)
		}
		if r.Fate.Answered() && !d.restored.holds(r) {
			firstLost = min(firstLost, r.Done)
			loss.Commands, loss.Missing = loss.Commands+1, max(loss.Missing, report.Seconds(time.Unix(0, r.Time).Sub(d.restored.Time)))
		}
	})
	// If the horizon were too early, a write would be missed by the model, and show as a violation.
	d.restored.horizon = min(firstLost, last) + 2*slices.Max(d.doubts)
	loss.Outage, d.result.Restore = servingAt-report.Seconds(last), loss
	return err
}

// checkRestored is check for a restored cluster, whose replicas the drill has not watched.
func (d *drill) checkRestored(ctx context.Context) error {
	c, err := client.New(d.direct)
	if err != nil {
		return err
	}
	defer c.Close()
	versions, err := c.Versions(ctx)
	if err != nil {
		return err
	}
	return d.checkUnder(ctx, versions)
}
