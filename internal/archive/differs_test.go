package archive

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/server/servertest"
)

// spoilSeal leaves a segment as an archiver would have signed it, had the cluster's results been others.
func (l *ledger) spoilSeal(t *testing.T, number uint64) {
	s, err := open(t, l.dir).segment(t.Context(), number)
	must(t, err)
	s.Seal.Hash[0] ^= 1
	data, err := s.encode(l.config.Credentials)
	must(t, errors.Join(err, os.WriteFile(filepath.Join(l.dir, s.name()), data, 0o600)))
}

// Nobody calls, and the replicas write no snapshot unasked, so only the archiver can get the archive past such a place.
func TestAQuietArchiveGetsPastResultsThatDiffer(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	indexes, last := l.archived(t, 2)
	l.spoilSeal(t, last)

	l.archive(t, folder(t, l.dir), 1000000*time.Hour, time.Hour)()
	if _, err := stateAt(t, l.dir, node.End); err != nil {
		t.Fatal(err)
	}
	v := verify(t, l.dir)
	if len(v.Flaws) != 1 || v.Flaws[0].Kind != Differs || v.Stretches[len(v.Stretches)-1].Last.Index < indexes[1] {
		t.Errorf("index %d was answered, and verify found %+v", indexes[1], v)
	}
}

// refusing is a store that takes no segment until it is mended.
type refusing struct {
	store.Store
	refused atomic.Int64
	mended  atomic.Bool
}

func (r *refusing) Create(ctx context.Context, name string, data []byte) error {
	if _, inLog := parseSegmentName(name); inLog && !r.mended.Load() {
		r.refused.Add(1)
		return errors.New("the store is down")
	}
	return r.Store.Create(ctx, name, data)
}

// Every ping takes an index, and none after the first brings the archive any nearer to a segment.
func TestAnArchiverWhoseStoreIsDownStopsPinging(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	_, last := l.archived(t, 2)
	l.client.Close() // which would ping too
	l.spoilSeal(t, last)

	down := &refusing{Store: folder(t, l.dir)}
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- Run(ctx, l.configFor(t, down, 1000000*time.Hour, time.Hour)) }()
	defer func() { down.mended.Store(true); stop(); must(t, <-ended) }()

	// A ping that was slow may be repeated, so it is the log's standing still that counts.
	var index uint64
	var since int64
	servertest.Eventually(t, "the log has stood still through several refusals", func() bool {
		if now := l.Replicas[0].Node.Status().Index; now != index {
			index, since = now, down.refused.Load()
		}
		return time.Duration(down.refused.Load()-since)*retryAfter > pingWithin+time.Second
	})
	down.mended.Store(true)
	servertest.Eventually(t, "the archive is past the flaw", func() bool {
		snapshots, _, err := open(t, l.dir).snapshots(t.Context())
		return err == nil && snapshots[len(snapshots)-1].Segment > last
	})
}
