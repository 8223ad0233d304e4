package archive

import (
	"context"
	"iter"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/node"
)

// blind is a store whose listings of some folders are well formed, and empty.
type blind struct {
	store.Store
	folders []string
}

func (b blind) List(ctx context.Context, folder, after string) iter.Seq2[string, error] {
	if slices.Contains(b.folders, folder) {
		return func(func(string, error) bool) {}
	}
	return b.Store.List(ctx, folder, after)
}

func TestTheLogsEndIsFoundWithoutAListing(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	s := blind{folder(t, l.dir), []string{logFolder, endFolder}}
	var index uint64
	for range 2 { // The second archiver must find the end too.
		stop := l.archive(t, s, time.Hour, time.Hour)
		l.addAndAwait(t)
		index = l.addAndAwait(t)
		stop()
	}
	a, err := Open(t.Context(), s)
	must(t, err)
	state, err := a.Load(t.Context(), node.End)
	must(t, err)
	defer state.Close()
	if _, err := state.Advance(t.Context(), node.End, nil); err != nil || state.Index() < index {
		t.Errorf("a restore ended at index %d of %d, with %v", state.Index(), index, err)
	}
	if v, err := a.Verify(t.Context(), 1<<62); err != nil || len(v.Flaws) > 0 || v.Stretches[0].Last.Index < index {
		t.Errorf("verify gave %+v, and %v", v, err)
	}
}
