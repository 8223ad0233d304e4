package archive

import (
	"context"
	"io"
	"math"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/node"
)

// logged makes an archive with one snapshot, and returns the segments that hold each of some writes.
func (l *ledger) logged(t *testing.T, writes int) (holding []*segment) {
	indexes, last := l.archived(t, writes)
	for s, err := range open(t, l.dir).segments(t.Context(), 1, last) {
		if must(t, err); len(holding) < writes && s.Index >= indexes[len(holding)] {
			holding = append(holding, s)
		}
	}
	return holding
}

// copyOf returns a folder with the same archive.
func copyOf(t *testing.T, dir string) string {
	to := t.TempDir()
	must(t, os.CopyFS(to, os.DirFS(dir)))
	return to
}

// keeperAt returns a keeper whose state has run a segment, and which saves a snapshot only if it is told to.
func (l *ledger) keeperAt(t *testing.T, a *Archive, s *segment) *keeper {
	k := &keeper{archiver: &archiver{Config: l.configFor(t, a.store, 1000000*time.Hour, time.Hour)}}
	t.Cleanup(k.drop)
	must(t, k.advance(t.Context(), a, s.Number))
	return k
}

func atIndex(index uint64) node.Until {
	until := node.End
	until.Index = index
	return until
}

// unreadable is a store on a disk with a bad block.
type unreadable struct {
	store.Store
	name string
}

func (u *unreadable) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	if name == u.name {
		return nil, syscall.EIO
	}
	return u.Store.Open(ctx, name)
}

func TestThinningLeavesTheSnapshotBeyondAFlaw(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	l.add(t, 1)
	must(t, l.client.Backup(t.Context(), "a1", io.Discard)) // so that the oldest snapshot has a time
	log := l.logged(t, 6)
	snapshots, _, err := open(t, l.dir).snapshots(t.Context())
	must(t, err)
	oldest, early, rival := snapshots[0].Name(), log[0].name(), *log[0]
	rival.Time++

	for name, c := range map[string]struct {
		spoil func(*unreadable) error
		stay  int
	}{
		"no flaw":           {func(*unreadable) error { return nil }, 3},
		"a missing segment": {func(s *unreadable) error { return s.Remove(t.Context(), early) }, 4},
		"a damaged segment": {func(s *unreadable) error { return os.Truncate(filepath.Join(s.String(), early), 100) }, 4},
		"another archive's segment": {func(s *unreadable) error {
			return os.WriteFile(filepath.Join(s.String(), early), encoded(&rival), 0o600)
		}, 4},
		"an unreadable segment":     {func(s *unreadable) error { s.name = early; return nil }, 4},
		"a damaged oldest snapshot": {func(s *unreadable) error { return os.Truncate(filepath.Join(s.String(), oldest), 1000) }, 4},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, s := t.Context(), &unreadable{Store: folder(t, copyOf(t, l.dir))}
			a, err := Open(ctx, s)
			must(t, err)
			k := l.keeperAt(t, a, log[1])
			must(t, c.spoil(s))
			for _, next := range log[1:] {
				must(t, k.advance(ctx, a, next.Number))
				must(t, k.save(ctx, a, next.Number))
			}
			for _, next := range log[1:4] {
				state, err := a.Load(ctx, atIndex(next.Index))
				if err == nil {
					_, err = state.Advance(ctx, atIndex(next.Index), nil)
					state.Close()
				}
				if err != nil {
					t.Errorf("index %d can no longer be restored: %v", next.Index, err)
				}
			}
			if left, _, err := a.snapshots(ctx); len(left) != c.stay {
				t.Errorf("%d snapshots stay, want %d: %v", len(left), c.stay, err)
			}
			if alarm := k.report().Trouble; (alarm == "") != (name == "no flaw") {
				t.Errorf("the alarm is %q", alarm)
			}
		})
	}
}

// Thinning may read an hour of log, and until the keeper has caught up the archiver can neither be ready nor stop.
func TestThinningWaitsUntilTheKeeperHasCaughtUp(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	l.add(t, 1)
	must(t, l.client.Backup(t.Context(), "a1", io.Discard)) // so that the oldest snapshot has a time
	log, a := l.logged(t, 3), open(t, l.dir)
	k := l.keeperAt(t, a, log[0])
	k.owed = log[2].Number + 1
	for _, next := range log {
		must(t, k.advance(t.Context(), a, next.Number))
		must(t, k.save(t.Context(), a, next.Number))
	}
	snapshots, _, err := a.snapshots(t.Context())
	if len(snapshots) != 4 {
		t.Fatalf("%d snapshots stay while the keeper is behind, want 4: %v", len(snapshots), err)
	}
	k.owed = log[2].Number
	must(t, k.thin(t.Context(), a, snapshots[3]))
	if left, _, err := a.snapshots(t.Context()); len(left) != 3 {
		t.Errorf("%d snapshots stay once it has caught up, want 3: %v", len(left), err)
	}
}

// keeperOf returns a keeper that has saved a snapshot after each of some segments, and has removed none.
func (l *ledger) keeperOf(t *testing.T, a *Archive, log []*segment) (*keeper, []Snapshot) {
	k := l.keeperAt(t, a, log[0])
	k.owed = math.MaxUint64
	for _, next := range log {
		must(t, k.advance(t.Context(), a, next.Number))
		must(t, k.save(t.Context(), a, next.Number))
	}
	k.owed = 0
	snapshots, err := a.dated(t.Context())
	must(t, err)
	return k, snapshots
}

// thinnedOut is a store that loses a snapshot once it has been opened to be read whole, which follows the look at its header.
type thinnedOut struct {
	store.Store
	name   string
	opened int
}

func (s *thinnedOut) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	if name == s.name {
		if s.opened++; s.opened == 2 {
			defer s.Remove(ctx, name)
		}
	}
	return s.Store.Open(ctx, name)
}

func TestNoSnapshotGoesOnTheWordOfADamagedOne(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	l.add(t, 1)
	must(t, l.client.Backup(t.Context(), "a1", io.Discard)) // so that the oldest snapshot has a time
	log := l.logged(t, 4)
	spoil := func(t *testing.T, a *Archive, name string) {
		must(t, os.Truncate(filepath.Join(a.store.String(), name), 1000))
	}
	wantIndex := func(t *testing.T, a *Archive, index uint64) {
		if _, err := stateAt(t, a.store.String(), atIndex(index)); err != nil {
			t.Errorf("index %d can no longer be restored: %v", index, err)
		}
	}
	for name, damaged := range map[string]bool{"pruning to a sound one": false, "pruning to a damaged one": true} {
		t.Run(name, func(t *testing.T) {
			a := open(t, copyOf(t, l.dir))
			k, all := l.keeperOf(t, a, log)
			oldest := all[2]
			if damaged {
				spoil(t, a, all[2].Name())
				oldest = all[1]
			}
			must(t, a.prune(t.Context(), all[4], all[4].since(all[2]), k.checker(t.Context(), a)))
			wantIndex(t, a, all[2].Index)
			if begins, err := a.Begins(t.Context()); begins != oldest.Index {
				t.Errorf("it begins at index %d, want %d: %v", begins, oldest.Index, err)
			}
		})
	}
	t.Run("pruning to one that another archiver thins out as it is read", func(t *testing.T) {
		a := open(t, copyOf(t, l.dir))
		k, all := l.keeperOf(t, a, log)
		a, err := Open(t.Context(), &thinnedOut{Store: a.store, name: all[2].Name()})
		must(t, err)
		must(t, a.prune(t.Context(), all[4], all[4].since(all[2]), k.checker(t.Context(), a)))
		wantIndex(t, a, all[2].Index)
	})
	t.Run("thinning from a damaged one that lies beyond a flaw", func(t *testing.T) {
		a := open(t, copyOf(t, l.dir))
		k, all := l.keeperOf(t, a, log)
		must(t, a.store.Remove(t.Context(), segmentName(all[0].Segment)))
		spoil(t, a, all[1].Name())
		must(t, k.thin(t.Context(), a, all[4]))
		wantIndex(t, a, all[2].Index)
	})
}
