package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"time"

	"example.com/rulebook/internal/archive/store"
)

const (
	// The latest few snapshots all stay. Of the older ones, one stays for each period: the log fills in between.
	latestKept, keptEvery = 2, time.Hour
	// An unchecked snapshot that is this much older than a verified one was left by an archiver that died.
	abandonedAfter = time.Hour
	// Logged time that is this far ahead of a snapshot's date may have jumped, and then stands still.
	farAhead = time.Hour
	// listTries is how often snapshots are listed, while another archiver removes some from under the list.
	listTries = 100
	// removeAtOnce is as many names as S3 takes in one request.
	removeAtOnce = 1000
)

// since returns how much older another snapshot is. Logged time and their dates must
// both say so, since either may have jumped. While logged time stands still, the dates alone count.
func (s Snapshot) since(older Snapshot) time.Duration {
	logged, stored := s.Time.Sub(older.Time), max(s.written.Sub(older.written), 0)
	switch {
	case s.written.IsZero():
		return logged
	case logged == 0 && s.Time.Sub(s.written) > farAhead:
		return stored
	}
	return min(logged, stored)
}

// dated lists the snapshots with the times at which they were written. The newest takes the latest
// of those times, so that an archiver which lists more snapshots than another finds none of them younger.
func (a *Archive) dated(ctx context.Context) ([]Snapshot, error) {
	for tries := 1; ; tries++ {
		if snapshots, err := a.tryDated(ctx); !errors.Is(err, fs.ErrNotExist) || tries == listTries {
			return snapshots, err
		}
	}
}

func (a *Archive) tryDated(ctx context.Context) ([]Snapshot, error) {
	snapshots, _, err := a.snapshots(ctx)
	var latest time.Time
	for i := 0; i < len(snapshots) && err == nil; i++ {
		s := &snapshots[i]
		if s.written, err = a.dateOf(ctx, *s); s.written.After(latest) {
			latest = s.written
		}
	}
	if len(snapshots) > 0 {
		snapshots[len(snapshots)-1].written = latest
	}
	return snapshots, err
}

var isDateName = regexp.MustCompile(`^` + dateFolder + `/\d{12}_\d+$`)

func dateName(segment, index uint64) string {
	return fmt.Sprintf("%s/%012d_%d", dateFolder, segment, index)
}

// dateOf goes by the store's clock for a snapshot that has no legible date, as release 1.1.0 leaves them.
func (a *Archive) dateOf(ctx context.Context, s Snapshot) (date time.Time, err error) {
	text, err := store.Read(ctx, a.store, dateName(s.Segment, s.Index))
	if errors.Is(err, fs.ErrNotExist) || err == nil && date.UnmarshalText(text) != nil {
		return a.store.Written(ctx, s.Name())
	}
	return date, err
}

// setDate dates a snapshot, unless another archiver has.
func (a *Archive) setDate(ctx context.Context, s Snapshot, date time.Time) error {
	err := a.store.Create(ctx, dateName(s.Segment, s.Index), date.UTC().AppendFormat(nil, time.RFC3339Nano))
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// A calendar goes on from the date of an archive's newest snapshot, by the monotonic clock. So it
// never jumps, even if every clock in the cluster and the store does. It stands still while no archiver runs.
type calendar struct{ from, at time.Time }

func (a *Archive) calendar(ctx context.Context) (calendar, error) {
	snapshots, err := a.dated(ctx)
	if err != nil {
		return calendar{}, err
	}
	now := time.Now()
	if len(snapshots) == 0 {
		return calendar{now, now}, nil
	}
	return calendar{snapshots[len(snapshots)-1].written, now}, nil
}

func (c calendar) today() time.Time { return c.from.Add(time.Since(c.at)) }

// reachingBack returns the place of the newest snapshot that is at least so much older than the newest
// of all, or else of the oldest. The present time has no say, so an archive that stops growing keeps what it has.
func reachingBack(snapshots []Snapshot, age time.Duration) (first int) {
	for i, s := range snapshots {
		if snapshots[len(snapshots)-1].since(s) >= age {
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
		apart := func(last Snapshot) bool { return max(s.Time.Sub(last.Time), s.since(last)) >= keptEvery }
		if i == first || s.Copied || i >= len(snapshots)-latestKept || apart(stay[len(stay)-1]) {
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

// ErrPruned means that the archive has no flaw there, and that a reader should begin again.
var ErrPruned = errors.New("an archiver has meanwhile removed what was being read, since that is older than its --keep")

// unlessPruned returns ErrPruned for a flaw that may come from an archiver's pruning, and otherwise the same error.
// It takes the segment at which the reader began.
func (a *Archive) unlessPruned(ctx context.Context, began uint64, failure error) error {
	f, flawed := errors.AsType[*Flaw](failure)
	if !flawed {
		return failure
	}
	left, _, err := a.snapshots(ctx)
	if err != nil || len(left) == 0 {
		return cmp.Or(err, failure)
	}
	number, inLog := parseSegmentName(f.Object)
	listed := slices.ContainsFunc(left, func(s Snapshot) bool { return s.Name() == f.Object })
	if first := firstNeeded(left); inLog && began < first && number <= first || !inLog && !listed {
		return ErrPruned
	}
	return failure
}

// prune removes what lies before the last keep, given a snapshot that has been verified. Snapshots
// go first, and segments from the oldest on, so the archive is sound wherever it is interrupted.
// The snapshot that is to become the oldest must pass check, or the one before it stays too.
//
// Two archivers each name a snapshot before they list them, so at least one sees the other's. If that is the
// one with the newer snapshot, it removes the older or keeps its log. Otherwise the other removes its own, if the log may be gone.
func (a *Archive) prune(ctx context.Context, verified Snapshot, keep time.Duration, check func(Snapshot) error) error {
	snapshots, err := a.dated(ctx)
	at := slices.IndexFunc(snapshots, func(s Snapshot) bool { return s.Name() == verified.Name() })
	if err != nil || at < 0 {
		return err
	}
	if at < reachingBack(snapshots, keep) {
		return a.store.Remove(ctx, verified.Name())
	}
	first := reachingBack(snapshots[:at+1], keep)
	for first > 0 && first != at && check(snapshots[first]) != nil {
		first--
	}
	for _, s := range snapshots[:first] {
		if err := a.store.Remove(ctx, s.Name()); err != nil {
			return err
		}
	}
	// Until a snapshot reaches back that far, another archiver may be about to name an earlier one.
	if snapshots[at].since(snapshots[first]) >= keep {
		isSegment := func(name string) bool { _, ok := parseSegmentName(name); return ok }
		needed := firstNeeded(snapshots[first:])
		if err := a.removeBefore(ctx, logFolder, segmentName(needed), isSegment); err != nil {
			return err
		}
		if err := a.removeBefore(ctx, dateFolder, dateName(needed, 0), isDateName.MatchString); err != nil {
			return err
		}
		if err := a.removeBefore(ctx, signatureFolder, signatureName(needed, 0, ""), isSignatureName.MatchString); err != nil {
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
