package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// An archive has a snapshot and a segment for each of days 0 to 9, and keeps three days.
// One wrong clock, the cluster's or the store's, must neither shorten that, nor stop the pruning.
func TestRetentionWithstandsAWrongClock(t *testing.T) {
	right := func(n int) int { return n }
	for name, c := range map[string]struct {
		logged, stored func(n int) int // what each clock shows on a day
	}{
		"both are right":                             {right, right},
		"logged time jumps a year":                   {func(n int) int { return n + n/9*365 }, right},
		"logged time jumps two days":                 {func(n int) int { return n + n/9*2 }, right},
		"logged time has stood still":                {func(n int) int { return min(n, 1) * 365 }, right},
		"the store's clock jumps a year":             {right, func(n int) int { return n + n/9*365 }},
		"the store's clock was years behind":         {right, func(n int) int { return n - (1-n/9)*3650 }},
		"the store's clock is set, but stays behind": {right, func(n int) int { return n - 1 - (1-n/9)*3650 }},
	} {
		t.Run(name, func(t *testing.T) {
			wantThreeDays(t, c.logged, c.stored, false)
			wantThreeDays(t, c.logged, c.stored, true)
		})
	}
}

// The voters and the store may take their time from one bad server.
func TestRetentionWithstandsAJumpOfEveryClock(t *testing.T) {
	jumps := func(n int) int { return n + n/9*365 }
	wantThreeDays(t, jumps, jumps, true)
}

func TestAnArchiverDatesItsSnapshotsByItsOwnCount(t *testing.T) {
	t.Parallel()
	l, ctx, began := newLedger(t, "a"), t.Context(), time.Now()
	l.archive(t, folder(t, l.dir), 1000000*time.Hour, time.Hour) // for the log, and the first snapshot
	var snapshots []Snapshot
	for restart := 1; len(snapshots) < 3; restart++ {
		l.addAndAwait(t)
		a := open(t, l.dir)
		head, err := a.lastSegment(ctx, nil)
		must(t, err)
		k := &keeper{archiver: &archiver{Config: l.configFor(t, a.store, time.Nanosecond, time.Hour)}}
		must(t, k.advance(ctx, a, head))
		k.drop()
		snapshots, _, err = a.snapshots(ctx)
		must(t, err)
		must(t, os.Chtimes(filepath.Join(l.dir, snapshots[len(snapshots)-1].Name()), time.Time{}, began.AddDate(restart, 0, 0)))
	}
	snapshots, err := open(t, l.dir).dated(ctx)
	must(t, err)
	if age, most := snapshots[len(snapshots)-1].written.Sub(snapshots[0].written), time.Since(began); age <= 0 || age > most {
		t.Errorf("its snapshots are dated %v apart, after %v", age, most)
	}
}

// Unless counted, the snapshots have no dates, like those of release 1.1.0. Otherwise each is by a new archiver, after a day's work.
func wantThreeDays(t *testing.T, logged, stored func(n int) int, counted bool) {
	const day = 24 * time.Hour
	dir, ctx := t.TempDir(), t.Context()
	a, err := claim(ctx, folder(t, dir), "c")
	must(t, err)
	on := func(n int) time.Time { return time.Unix(1e9, 0).UTC().Add(time.Duration(n) * day) }
	var all []Snapshot
	for n := range 10 {
		s := Snapshot{Segment: uint64(n + 1), Index: uint64(n), Time: on(logged(n)), Digest: strings.Repeat("0", 32), cluster: a.tag()}
		if counted {
			c, err := a.calendar(ctx)
			must(t, err)
			if n == 0 {
				c.from = on(0)
			}
			c.at = c.at.Add(-day)
			must(t, a.setDate(ctx, s, c.today()))
		}
		must(t, a.store.Create(ctx, segmentName(s.Segment), nil))
		must(t, a.store.Create(ctx, s.Name(), nil))
		must(t, os.Chtimes(filepath.Join(dir, s.Name()), time.Time{}, on(stored(n))))
		all = append(all, s)
	}
	must(t, a.prune(ctx, all[9], 3*day, func(Snapshot) error { return nil }))
	for n, s := range all {
		names := []string{s.Name(), segmentName(s.Segment)}
		if counted {
			names = append(names, dateName(s.Segment, s.Index))
		}
		for _, name := range names {
			if there, err := a.store.Has(ctx, name); there != (n >= 6) || err != nil {
				t.Errorf("of day %d, it has %s: %v, %v", n, name, there, err)
			}
		}
	}
}
