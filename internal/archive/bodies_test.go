package archive

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/node"
)

// badBodies answers so many reads in one folder with a body of its own, whether or not there is such an object.
type badBodies struct {
	store.Store
	folder, body string
	left         atomic.Int64
}

func spoilBodies(t *testing.T, dir, in, body string, reads int64) *badBodies {
	g := &badBodies{Store: folder(t, dir), folder: in, body: body}
	g.left.Store(reads)
	return g
}

func (g *badBodies) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	if strings.HasPrefix(name, g.folder) && g.left.Add(-1) >= 0 {
		return io.NopCloser(strings.NewReader(g.body)), nil
	}
	return g.Store.Open(ctx, name)
}

// launch is archive, but does not wait for the archiver to be ready.
func (l *ledger) launch(t *testing.T, s store.Store) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := Run(ctx, l.configFor(t, s, time.Hour, time.Hour)); err != nil {
			t.Error("the archiver ended with", err)
		}
	})
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return stop
}

func TestAnArchiverOutlastsBadBodiesForItsLastSegment(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	_, last := l.archived(t, 2)
	g := spoilBodies(t, l.dir, segmentName(last), "Back soon.", 1<<62)
	stop := l.launch(t, g)
	l.awaitAlarm(t, "move it away", true)
	g.left.Store(0)
	index := l.addAndAwait(t)
	l.awaitAlarm(t, "move it away", false)
	stop()
	wantSound(t, l.dir, index)
}

// However long they go on, a reader gets the last state, or an error after which a service tries again.
func TestARunOfBadBodiesIsNeverTakenForALastingFlaw(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	indexes, last := l.archived(t, 2)
	for _, in := range []string{logFolder, segmentName(last + 1), snapshotFolder, signatureFolder} {
		for _, body := range []string{"Back soon.", `{"message":"Back soon."}`} {
			for _, reads := range []int64{1, 2, 3, 4, 6, 9, 12, 30, 1000} {
				a, err := Open(t.Context(), spoilBodies(t, l.dir, in, body, reads))
				must(t, err)
				a.CheckSignatures(l.config.Credentials, l.client.SignedFrom)
				state, err := restoreFrom(t, a, node.End)
				mayPass := errors.Is(err, ErrIllegible) || errors.Is(err, ErrDamaged)
				if isExact := err == nil && state.Index() >= indexes[1]; !isExact && !(mayPass && reads > 1) {
					t.Errorf("with %s for %d reads of %s, it ended with %v", body, reads, in, err)
				}
			}
		}
	}
}
