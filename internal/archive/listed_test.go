package archive

import (
	"context"
	"io"
	"io/fs"
	"sync/atomic"
	"testing"
	"time"

	"example.com/rulebook/internal/archive/store"
)

// denying lists an object, and yet says some times that it is missing.
type denying struct {
	store.Store
	name  string
	times atomic.Int32
}

func (d *denying) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	if name == d.name && d.times.Add(-1) >= 0 {
		return nil, fs.ErrNotExist
	}
	return d.Store.Open(ctx, name)
}

func TestALastSegmentThatIsListedIsNeverTakenForLost(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	_, last := l.archived(t, 3)
	l.add(t, 1)
	denies := &denying{Store: folder(t, l.dir), name: segmentName(last)}
	denies.times.Store(2 * readTries)
	a, err := Open(t.Context(), denies)
	must(t, err)
	s := &shipper{archiver: &archiver{archive: a}}
	if err := s.findTail(t.Context()); !isMissing(err) {
		t.Fatalf("looking for the last segment gave %v, and not that it is missing", err)
	}

	// An archiver tries again, and then makes no gap.
	stop := l.archive(t, denies, 1000000*time.Hour, time.Hour)
	end := l.addAndAwait(t)
	stop()
	wantSound(t, l.dir, end)
}
