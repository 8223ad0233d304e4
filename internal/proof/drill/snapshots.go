package drill

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/drill/report"
	"example.com/rulebook/internal/proof/drill/watch"
)

// The headline figure counts only if a snapshot falls among its windows. The replicas' own schedule
// gets the first chance, and the drill asks for one shortly before the last of those windows ends.

// snapshotAskedAt returns when to ask, for a rewrite that has ended at some time, or not yet.
func snapshotAskedAt(submitted, migrated, length time.Duration) time.Duration {
	end := min(min(migrated, length)+aftermath, length)
	return end - min(aftermath, end-submitted)/2
}

// ensureSnapshot follows a rewrite from its submission, and asks two voters for a snapshot if none has taken one in time.
func (d *drill) ensureSnapshot(ctx context.Context, operator *client.Client, layout uint32, submitted report.Seconds) {
	if submitted >= d.result.Duration {
		return
	}
	index := d.watch.Frontier(d.start.Add(time.Duration(submitted)))
	taken := func(v watch.View) bool {
		return slices.ContainsFunc(v[:len(d.direct.Replicas)], func(s watch.Sighting) bool { return s.Snapshot != nil && s.Snapshot.Index > index })
	}
	migrated := report.Never
	view, err := d.watch.Await(ctx, func(v watch.View) bool {
		if migrated == report.Never && d.holdOnly(v, layout) {
			migrated = d.now()
		}
		return taken(v) || time.Since(d.start) >= snapshotAskedAt(time.Duration(submitted), time.Duration(migrated), d.File.Duration.Duration())
	})
	if err != nil || taken(view) {
		return
	}
	var all sync.WaitGroup
	for _, name := range d.snapshotTakers(view) {
		all.Go(func() { d.askForSnapshot(ctx, operator, name) })
	}
	all.Wait()
}

// snapshotTakers picks the leader, for which every command waits, and the last of the other healthy voters.
func (d *drill) snapshotTakers(v watch.View) (names []string) {
	leader, _ := v.Leader(time.Time{})
	for i, s := range slices.Backward(v[:len(d.direct.Replicas)]) {
		switch {
		case d.excused(i) || !s.Serving(time.Time{}):
		case i == leader:
			names = slices.Insert(names, 0, s.Name)
		default:
			names = append(names, s.Name)
		}
	}
	return names[:min(2, len(names))]
}

// askForSnapshot asks for a backup, and hangs up once the snapshot is on the voter's disk, since copying it would add load.
func (d *drill) askForSnapshot(ctx context.Context, operator *client.Client, name string) {
	d.eventf("asking %s for a snapshot, since the rewrite has met none", name)
	d.mu.Lock()
	d.result.SnapshotsAsked = append(d.result.SnapshotsAsked, report.Asked{Voter: name, At: d.now()})
	d.mu.Unlock()
	if err := operator.Backup(ctx, name, declining{}); !errors.Is(err, errDeclined) {
		d.notef("%s did not write the snapshot that the drill asked for: %v", name, err)
	}
}

var errDeclined = errors.New("the file is not wanted")

type declining struct{}

func (declining) Write([]byte) (int, error) { return 0, errDeclined }
