package archive

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"testing"

	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/node"
)

// cued is a store at which something happens before an object is opened.
type cued struct {
	store.Store
	before func(name string)
}

func (c cued) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	c.before(name)
	return c.Store.Open(ctx, name)
}

func TestALoadListsAgainIfItsSnapshotIsPruned(t *testing.T) {
	t.Parallel()
	l, ctx := newLedger(t, "a"), t.Context()
	last, own := l.logged(t, 3)[2], open(t, l.dir)
	k := l.keeperAt(t, own, last)
	k.Keep = 0
	prune := sync.OnceFunc(func() { must(t, k.save(ctx, own, last.Number)) })
	a, err := Open(ctx, cued{own.store, func(name string) {
		if strings.HasPrefix(name, snapshotFolder) {
			prune()
		}
	}})
	must(t, err)
	state, err := a.Load(ctx, node.End)
	must(t, err)
	defer state.Close()
	if state.Index() != last.Index || len(state.Passed) > 0 {
		t.Errorf("it passed %v and gave index %d, want %d", state.Passed, state.Index(), last.Index)
	}
}

// A store that is full has no room for another.
func TestAShorterKeepPrunesWithoutANewSnapshot(t *testing.T) {
	t.Parallel()
	l, ctx := newLedger(t, "a"), t.Context()
	last, a := l.logged(t, 3)[2], open(t, l.dir)
	k := l.keeperAt(t, a, last)
	must(t, k.save(ctx, a, last.Number))
	k.drop()
	k.Keep = 0
	must(t, k.advance(ctx, a, last.Number))
	if left, _, err := a.snapshots(ctx); err != nil || len(left) != 1 || left[0].Index != last.Index {
		t.Errorf("the snapshots are %v: %v", left, err)
	}
	wantSound(t, l.dir, 1)
}

// A reader takes a flaw for the archive's end, so one that is overtaken must be told something else.
func TestNoReaderTakesPruningForAFlaw(t *testing.T) {
	t.Parallel()
	l, ctx := newLedger(t, "a"), t.Context()
	logged, a := l.logged(t, 4), open(t, l.dir)
	load := func() *State {
		state, err := a.Load(ctx, node.End)
		must(t, err)
		t.Cleanup(state.Close)
		return state
	}
	advancing, salvaged := load(), load()
	flaw := &Flaw{Object: segmentName(1)}
	rest, err := a.Beyond(ctx, flaw, logged[0].History, salvaged.Position(), salvaged.Position())
	must(t, err)

	k := l.keeperAt(t, a, logged[3])
	k.Keep = 0
	must(t, k.save(ctx, a, logged[3].Number))

	ended := map[string]error{}
	_, ended["Advance"] = advancing.Advance(ctx, node.End, nil)
	_, ended["Beyond"] = a.Beyond(ctx, flaw, logged[0].History, salvaged.Position(), salvaged.Position())
	_, ended["Run"] = rest.Run(ctx, salvaged.Replay, nil)
	for reader, err := range ended {
		if !errors.Is(err, ErrPruned) || isFlaw(err) {
			t.Errorf("%s ended with %v, and a flaw: %v", reader, err, isFlaw(err))
		}
	}
}
