package archive

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/server/servertest"
)

// A segment that holds only an election takes no index, so a snapshot beyond it may have the index that the log has before it.
func TestVerifyGoesOnFromASnapshotBeyondAFlawThatTakesNoIndex(t *testing.T) {
	t.Parallel()
	l, ctx := newLedger(t, "a"), t.Context()
	_, last := l.archived(t, 2)
	a := &archiver{Config: l.configFor(t, folder(t, l.dir), 1000000*time.Hour, time.Hour), archive: open(t, l.dir)}
	s, k := &shipper{archiver: a}, &keeper{archiver: a}
	defer k.drop()
	must(t, s.findTail(ctx))
	for range 2 {
		s.draft = s.tail.next()
		must(t, s.save(ctx))
	}
	must(t, k.advance(ctx, a.archive, last+2))
	must(t, k.save(ctx, a.archive, last+2))
	indexes, _ := l.archived(t, 1)
	if v := wantSound(t, l.dir, indexes[0]); v.Compared != 1 {
		t.Errorf("before the damage, verify found %+v, want one snapshot compared", v)
	}

	must(t, os.Truncate(filepath.Join(l.dir, segmentName(last+1)), 100))
	state, err := stateAt(t, l.dir, node.End)
	must(t, err)
	v, end := verify(t, l.dir), PointOf(state.Replay)
	if len(v.Flaws) != 1 || len(v.Stretches) != 2 || v.Stretches[1].First.Index != s.tail.Index || v.Stretches[1].Last != end {
		t.Errorf("it can be restored from index %d to %d, and verify found %+v", s.tail.Index, end.Index, v)
	}
}

// A last segment that has vanished is written again with the keeper's ping in it, so that ping brings no later segment.
func TestTheKeeperPingsAgainIfItsPingEndsUpInARewrittenSegment(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	_, last := l.archived(t, 2)
	l.client.Close() // which would ping too
	a := &archiver{Config: l.configFor(t, folder(t, l.dir), 1000000*time.Hour, time.Hour), archive: open(t, l.dir), grown: make(chan struct{}, 1)}
	a.sources = &sources{config: a.Cluster, report: a.report, byName: map[string]*source{}}
	ctx, stop := context.WithCancel(t.Context())
	var parts sync.WaitGroup
	defer func() { stop(); parts.Wait() }()

	s := &shipper{archiver: a}
	must(t, s.findTail(ctx))
	must(t, os.Remove(filepath.Join(l.dir, segmentName(last))))
	before := l.Replicas[0].Node.Status().Index
	parts.Go(func() { a.sources.watch(ctx) })
	parts.Go(func() { (&keeper{archiver: a}).run(ctx) })
	servertest.Eventually(t, "the keeper has met the flaw, and pinged", func() bool {
		return a.report().Trouble != "" && l.Replicas[0].Node.Status().Index > before
	})

	s.tailAt = s.tailAt.Add(-staleAfter)
	parts.Go(func() { s.run(ctx, ctx) })
	servertest.Eventually(t, "the keeper has a state again", a.isBased)
	wantSound(t, l.dir, before+1)
}

func TestVerifyComparesTheSnapshotsAfterOneThatNamesALaterSegment(t *testing.T) {
	t.Parallel()
	l, ctx := newLedger(t, "a"), t.Context()
	a := &archiver{Config: l.configFor(t, folder(t, l.dir), 1000000*time.Hour, time.Hour)}
	for range 2 {
		_, last := l.archived(t, 2)
		a.archive = open(t, l.dir)
		k := &keeper{archiver: a}
		must(t, k.advance(ctx, a.archive, last))
		must(t, k.save(ctx, a.archive, last))
		k.drop()
	}
	l.archived(t, 2)
	before := verify(t, l.dir)
	snapshots, _, err := a.archive.snapshots(ctx)
	must(t, err)
	right := snapshots[len(snapshots)-2]
	wrong := right
	wrong.Segment = snapshots[len(snapshots)-1].Segment
	must(t, os.Rename(filepath.Join(l.dir, right.Name()), filepath.Join(l.dir, wrong.Name())))
	if v := verify(t, l.dir); before.Compared < 2 || v.Compared < before.Compared-1 || len(v.Stretches) != 1 {
		t.Errorf("verify found %+v, and before the renaming %+v", v, before)
	}
}

func TestAnArchiverGetsPastWhatItsDiskCannotRead(t *testing.T) {
	for _, object := range []string{"segment", "snapshot"} {
		t.Run(object, func(t *testing.T) {
			t.Parallel()
			l := newLedger(t, "a")
			log := l.logged(t, 2)
			snapshots, _, err := open(t, l.dir).snapshots(t.Context())
			must(t, err)
			s := &unreadable{folder(t, l.dir), map[string]string{"segment": log[0].name(), "snapshot": snapshots[0].Name()}[object]}
			stop := l.archive(t, s, 1000000*time.Hour, time.Hour)
			l.awaitAlarm(t, s.name+" is damaged", true)
			stop()
			a, err := Open(t.Context(), s)
			must(t, err)
			state, err := a.Load(t.Context(), node.End)
			must(t, err)
			defer state.Close()
			if _, err := state.Advance(t.Context(), node.End, nil); err != nil || state.Index() < log[1].Index {
				t.Errorf("a restore ended at index %d, with %v", state.Index(), err)
			}
		})
	}
}
