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
//
// Two archivers each name a snapshot before they list them, so at least one sees the other's. If that is the
// one with the newer snapshot, it removes the older or keeps its log. Otherwise the other removes its own, if the log may be gone.
func (a *Archive) prune(ctx context.Context, verified Snapshot, keep time.Duration) error {
	snapshots, _, err := a.snapshots(ctx)
	at := slices.IndexFunc(snapshots, func(s Snapshot) bool { return s.Name() == verified.Name() })
	if err != nil || at < 0 {
		return err
	}
	if at < reachingBack(snapshots, keep) {
		return a.store.Remove(ctx, verified.Name())
	}
	stay, dropped := retain(snapshots[:at+1], keep)
	for _, s := range dropped {
		if err := a.store.Remove(ctx, s.Name()); err != nil {
			return err
		}
	}
	// Until a snapshot reaches back that far, another archiver may be about to name an earlier one.
	if verified.Time.Sub(stay[0].Time) >= keep {
		isSegment := func(name string) bool { _, ok := parseSegmentName(name); return ok }
		if err := a.removeBefore(ctx, logFolder, segmentName(firstNeeded(append(stay, snapshots[at+1:]...))), isSegment); err != nil {
			return err
		}
	}
	// Each archiver that stops leaves a mark.
	if err := a.removeBefore(ctx, endFolder, endName(verified.Index), func(name string) bool { return len(name) == len(endName(0)) }); err != nil {
		return err
	}
	return a.removeAbandoned(ctx, verified)
}

func (a *Archive) removeBefore(ctx context.Context, folder, needed string, ours func(name string) bool) error {
	var names []string
	for name, err := range a.store.List(ctx, folder, "") {
		if err != nil {
			return err
		}
		if name >= needed {
			break
		}
		if ours(name) {
			names = append(names, name)
		}
	}
	for some := range slices.Chunk(names, removeAtOnce) {
		if err := a.store.Remove(ctx, some...); err != nil {
			return err
		}
	}
	return nil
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
