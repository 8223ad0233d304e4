package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/internal/node"
)

func TestADamagedLastSegmentIsAnAlarmAndBringsASnapshot(t *testing.T) {
	t.Parallel()
	l, ctx := newLedger(t, "a"), t.Context()
	_, last := l.archived(t, 2)
	a := &archiver{Config: l.configFor(t, folder(t, l.dir), 1000000*time.Hour, time.Hour), archive: open(t, l.dir)}
	s, k := &shipper{archiver: a}, &keeper{archiver: a}
	defer k.drop()
	must(t, s.findTail(ctx))
	must(t, k.advance(ctx, a.archive, last))
	must(t, os.Truncate(filepath.Join(l.dir, segmentName(last)), 100))

	s.tailAt = s.tailAt.Add(-staleAfter)
	for range 3 {
		s.draft = s.tail.next()
		must(t, s.save(ctx))
		must(t, k.advance(ctx, a.archive, s.tail.Number))
	}
	a.troubled(shipping, nil) // as the shipper's loop does after a save, however slow
	if trouble := a.report().Trouble; !strings.Contains(trouble, segmentName(last)+" is damaged") {
		t.Errorf("its trouble is %q", trouble)
	}
	if _, err := stateAt(t, l.dir, node.End); err != nil {
		t.Errorf("a restore ends with: %v", err)
	}
	if snapshots, _, err := a.archive.snapshots(ctx); len(snapshots) != 2 {
		t.Errorf("there are %d snapshots: %v", len(snapshots), err)
	}
}

// An archiver that is told to stop goes on until it is based.
func TestAnArchiverThatStopsWaitsForTheSnapshotBeyondADamagedSegment(t *testing.T) {
	t.Parallel()
	l, ctx := newLedger(t, "a"), t.Context()
	_, last := l.archived(t, 2)
	a := &archiver{Config: l.configFor(t, folder(t, l.dir), 1000000*time.Hour, time.Hour), archive: open(t, l.dir)}
	s, k := &shipper{archiver: a}, &keeper{archiver: a}
	defer k.drop()
	must(t, s.findTail(ctx))
	must(t, k.advance(ctx, a.archive, last))
	must(t, os.Truncate(filepath.Join(l.dir, segmentName(last)), 100))

	s.draft, s.tailAt = s.tail.next(), s.tailAt.Add(-staleAfter)
	must(t, s.save(ctx))
	if a.isBased() {
		t.Error("it would stop, though no snapshot leads to its last segment")
	}
	must(t, k.advance(ctx, a.archive, s.tail.Number))
	if !a.isBased() {
		t.Error("it would not stop, though it has saved a snapshot")
	}
}
