package archive

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/server/servertest"
)

// forgetful is a store in which something can happen just before the next segment is written.
type forgetful struct {
	store.Store
	before atomic.Pointer[func(segment uint64)]
}

func (f *forgetful) Create(ctx context.Context, name string, data []byte) error {
	if number, ok := parseSegmentName(name); ok {
		if before := f.before.Swap(nil); before != nil {
			(*before)(number)
		}
	}
	return f.Store.Create(ctx, name, data)
}

// awaitEnd waits until the archive can be restored as far as an index.
func awaitEnd(t *testing.T, dir string, index uint64) {
	t.Helper()
	servertest.Eventually(t, "the archive leads to the last command", func() bool {
		state, err := open(t, dir).Load(t.Context(), node.End)
		if err != nil {
			return false
		}
		defer state.Close()
		_, err = state.Advance(t.Context(), node.End, nil)
		return err == nil && state.Index() >= index
	})
}

func TestAnEarlierCopyThatIsPutBackIsFilledUp(t *testing.T) {
	t.Parallel()
	for name, writesOn := range map[string]bool{"under load": true, "before a stop": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLedger(t, "a")
			path, earlier := filepath.Join(t.TempDir(), "archive"), t.TempDir()
			mount := func(dir string) {
				must(t, os.Symlink(dir, path+".new"))
				must(t, os.Rename(path+".new", path))
			}
			mount(l.dir)
			stop := l.archive(t, folder(t, path), 1000000*time.Hour, time.Hour)
			l.addAndAwait(t)
			stop()
			must(t, os.CopyFS(earlier, os.DirFS(l.dir)))

			stop = l.archive(t, folder(t, path), 1000000*time.Hour, time.Hour)
			l.addAndAwait(t)
			index := l.addAndAwait(t)
			servertest.Eventually(t, "the archiver has nothing left to write", func() bool {
				e, err := open(t, l.dir).extent(t.Context())
				return err == nil && e.marked >= index
			})
			mount(earlier)
			if writesOn {
				index = l.addAndAwait(t)
			}
			stop()
			wantSound(t, earlier, index)
			if e, err := open(t, earlier).extent(t.Context()); err != nil || e.marked < index {
				t.Errorf("the log's end is marked at index %d, so a loss of the rest, through %d, would go unnoticed: %v", e.marked, index, err)
			}
		})
	}
}

func TestASegmentThatGoesWhileTheNextIsWrittenIsAnAlarm(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	s := &forgetful{Store: folder(t, l.dir)}
	l.archive(t, s, 1000000*time.Hour, time.Hour)
	l.addAndAwait(t)
	l.addAndAwait(t)
	lose := func(next uint64) { s.Remove(t.Context(), segmentName(next-1)) }
	s.before.Store(&lose)
	index := l.addAndAwait(t)
	l.awaitAlarm(t, "rulebook verify", true)
	awaitEnd(t, l.dir, index)
}

func TestAnArchiveThatVanishesInAQuietSpellIsAnAlarm(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	stop := l.archive(t, folder(t, l.dir), 1000000*time.Hour, time.Hour)
	index := l.addAndAwait(t)
	l.client.Close() // which would ping
	away := filepath.Join(t.TempDir(), "away")
	must(t, os.Rename(l.dir, away))
	l.awaitAlarm(t, "has vanished", true)
	must(t, os.Rename(away, l.dir))
	l.awaitAlarm(t, "archive", false)
	stop()
	wantSound(t, l.dir, index)
}

// A setback makes the keeper load its state again, which may take minutes.
func TestASegmentThatWasPrunedOrBrieflyAwayIsNoSetback(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	holding := l.logged(t, 2)
	a := open(t, l.dir)
	s := &shipper{archiver: &archiver{Config: l.configFor(t, a.store, time.Hour, time.Hour), archive: a}}
	miss := func(tail *segment) {
		s.tail, s.saved.segment, s.setBack = tail, tail.Number, false
		if there, err := s.hasTail(t.Context()); there || err != nil {
			t.Fatalf("the segment is still there, or: %v", err)
		}
	}

	must(t, s.findTail(t.Context()))
	away := filepath.Join(t.TempDir(), "away")
	must(t, os.Rename(l.dir, away))
	miss(s.tail)
	must(t, os.Rename(away, l.dir))
	if must(t, s.findTail(t.Context())); s.setBack {
		t.Error("a folder that came back whole was taken for a setback")
	}

	other := l.keeperAt(t, a, holding[1])
	other.Keep = 0
	must(t, other.save(t.Context(), a, holding[1].Number))
	miss(holding[0])
	if must(t, s.findTail(t.Context())); s.setBack {
		t.Error("another archiver's pruning was taken for a setback")
	}
}
