package archive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"syscall"
	"testing"
	"time"

	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/node"
)

// The archiver's own advice for a damaged last segment is to move it away.
func TestALastSegmentThatASnapshotNamesIsWrittenAgain(t *testing.T) {
	for _, keep := range []time.Duration{time.Hour, 0} { // with none, the segment before has been pruned
		t.Run(fmt.Sprint("keeping ", keep), func(t *testing.T) {
			t.Parallel()
			l, ctx := newLedger(t, "a"), t.Context()
			_, last := l.archived(t, 3)
			a := open(t, l.dir)
			state, err := stateAt(t, l.dir, node.End)
			must(t, err)
			k := &keeper{archiver: &archiver{Config: l.configFor(t, a.store, 0, keep)}, state: state}
			must(t, k.save(ctx, a, last))
			must(t, a.store.Remove(ctx, segmentName(last)))

			meanwhile := l.add(t, 1)[0].Index
			stop := l.archive(t, a.store, 1000000*time.Hour, keep)
			end := l.addAndAwait(t)
			stop()
			wantSound(t, l.dir, end)
			_, err = stateAt(t, l.dir, node.Until{Index: meanwhile, Time: node.End.Time, Version: node.End.Version})
			must(t, err)
		})
	}
}

// cramped has room for one upload.
type cramped struct{ store.Store }

func (c cramped) Upload(ctx context.Context, name string, content io.Reader) error {
	for range c.List(ctx, uncheckedFolder, "") {
		return syscall.ENOSPC
	}
	return c.Store.Upload(ctx, name, content)
}

func TestWhatAKilledArchiverLeftDoesNotStopTheNextSnapshot(t *testing.T) {
	t.Parallel()
	l, ctx := newLedger(t, "a"), t.Context()
	_, last := l.archived(t, 1)
	a := open(t, l.dir)
	snapshots, _, err := a.snapshots(ctx)
	must(t, err)
	must(t, a.store.Create(ctx, snapshots[0].uncheckedName(), nil))
	state, err := stateAt(t, l.dir, node.End)
	must(t, err)
	k := &keeper{archiver: &archiver{Config: Config{Store: cramped{a.store}, Log: slog.New(slog.DiscardHandler)}}, state: state}
	must(t, k.begin(ctx, a))
	if k.save(ctx, a, last) == nil {
		t.Fatal("there was room at once")
	}
	must(t, k.save(ctx, a, last))

	// Another archiver is reading this one back.
	others := snapshots[0].uncheckedName()
	must(t, a.store.Create(ctx, others, nil))
	if k.save(ctx, a, last) == nil {
		t.Fatal("there was room for two")
	}
	if there, err := a.store.Has(ctx, others); !there {
		t.Errorf("it removed an upload that came after it began: %v", err)
	}
}

// One archiver has written the last segment again, while another had nothing to do.
func TestAnIdleArchiverFollowsALastSegmentThatWasWrittenAgain(t *testing.T) {
	t.Parallel()
	l, ctx := newLedger(t, "a"), t.Context()
	a, err := claim(ctx, folder(t, l.dir), l.File.ID)
	must(t, err)
	tail := &segment{header: header{Cluster: a.cluster, Number: 1}}
	must(t, a.store.Create(ctx, tail.name(), encoded(tail)))
	again := *tail
	again.Time++
	must(t, a.store.Upload(ctx, again.name(), bytes.NewReader(encoded(&again))))

	s := &shipper{archiver: &archiver{Config: l.configFor(t, a.store, 0, 0), archive: a}, tail: tail, tailAt: time.Now().Add(-staleAfter), draft: tail.next()}
	must(t, s.save(ctx))
	if _, err := a.segment(ctx, 2); !isMissing(err) || s.tail != nil {
		t.Errorf("it went on from the segment that was replaced: %v", err)
	}
}

func TestARunningArchiverGoesOnPastADamagedLastSegment(t *testing.T) {
	t.Parallel()
	l, ctx := newLedger(t, "a"), t.Context()
	a, err := claim(ctx, folder(t, l.dir), l.File.ID)
	must(t, err)
	tail := &segment{header: header{Cluster: a.cluster, Number: 1}}
	must(t, a.store.Create(ctx, tail.name(), encoded(tail)[1:]))

	s := &shipper{archiver: &archiver{Config: l.configFor(t, a.store, 0, 0), archive: a}, tail: tail, tailAt: time.Now().Add(-staleAfter), draft: tail.next()}
	must(t, s.save(ctx))
	_, err = a.segment(ctx, 2)
	must(t, err)
}

// leaving goes away once it has taken an upload.
type leaving struct{ store.Store }

func (leaving) Move(context.Context, string, string) error { return syscall.EIO }
func (leaving) Remove(context.Context, ...string) error    { return syscall.EIO }

func TestAnArchiversOwnAbandonedUploadDoesNotStopTheNextSnapshot(t *testing.T) {
	t.Parallel()
	l, ctx := newLedger(t, "a"), t.Context()
	_, last := l.archived(t, 1)
	a := open(t, l.dir)
	state, err := stateAt(t, l.dir, node.End)
	must(t, err)
	k := &keeper{archiver: &archiver{Config: Config{Log: slog.New(slog.DiscardHandler)}}, state: state}
	for _, k.Store = range []store.Store{leaving{a.store}, cramped{a.store}} {
		if k.save(ctx, a, last) == nil {
			t.Fatalf("it saved a snapshot in %T", k.Store)
		}
	}
	must(t, k.save(ctx, a, last))
}
