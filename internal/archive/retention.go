package archive

import (
	"context"
	"slices"
	"time"
)

const (
	// The latest few snapshots all stay. Of the older ones, one stays for each period: the log fills in between.
	latestKept, keptEvery = 2, time.Hour
	// An unchecked snapshot that is this much older than a verified one was left by an archiver that died.
	abandonedAfter = time.Hour
	// removeAtOnce is as many names as S3 takes in one request.
	removeAtOnce = 1000
)

// reachingBack returns the place of the newest snapshot that is at least so much older than the newest
// of all, or else of the oldest. No clock has a say, so an archive that stops growing keeps what it has.
func reachingBack(snapshots []Snapshot, age time.Duration) (first int) {
	for i, s := range snapshots {
		if snapshots[len(snapshots)-1].Time.Sub(s.Time) >= age {
			first = i
		}
	}
	return first
}

// retain divides snapshots into those that stay, so that any state of the last keep can be restored, and the rest.
func retain(snapshots []Snapshot, keep time.Duration) (stay, dropped []Snapshot) {
	first := reachingBack(snapshots, keep)
	dropped = slices.Clone(snapshots[:first])
	for i := first; i < len(snapshots); i++ {
		s := snapshots[i]
		if i == first || s.Copied || i >= len(snapshots)-latestKept || s.Time.Sub(stay[len(stay)-1].Time) >= keptEvery {
			stay = append(stay, s)
		} else {
			dropped = append(dropped, s)
		}
	}
	return stay, dropped
}

// firstNeeded returns the first segment that any of the snapshots needs.
func firstNeeded(snapshots []Snapshot) uint64 {
	first := snapshots[0].Segment
	for _, s := range snapshots {
		first = min(first, s.Segment)
	}
	return first
}

// prune removes what the last keep does not need, given a snapshot that has been verified. Snapshots
// go first, and segments from the oldest on, so the archive is sound wherever it is interrupted.
func (a *Archive) prune(ctx context.Context, verified Snapshot, keep time.Duration) error {
	snapshots, _, err := a.snapshots(ctx)
	at := slices.IndexFunc(snapshots, func(s Snapshot) bool { return s.Name() == verified.Name() })
	if err != nil || at < 0 {
		return err
	}
	stay, dropped := retain(snapshots[:at+1], keep)
	for _, s := range dropped {
		if err := a.store.Remove(ctx, s.Name()); err != nil {
			return err
		}
	}
	needed := segmentName(firstNeeded(append(stay, snapshots[at+1:]...)))
	var names []string
	for name, err := range a.store.List(ctx, logFolder, "") {
		if err != nil {
			return err
		}
		if name >= needed {
			break
		}
		if _, ours := parseSegmentName(name); ours {
			names = append(names, name)
		}
	}
	for some := range slices.Chunk(names, removeAtOnce) {
		if err := a.store.Remove(ctx, some...); err != nil {
			return err
		}
	}
	return a.removeAbandoned(ctx, verified)
}

func (a *Archive) removeAbandoned(ctx context.Context, verified Snapshot) error {
	for name, err := range a.store.List(ctx, uncheckedFolder, "") {
		if s, ours := parseUncheckedName(name); ours && verified.Time.Sub(s.Time) > abandonedAfter {
			err = a.store.Remove(ctx, name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
