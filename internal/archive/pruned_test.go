package archive

import (
	"context"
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
