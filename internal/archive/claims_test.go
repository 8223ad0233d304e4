package archive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/server/servertest"
)

func (l *ledger) configFor(t *testing.T, s store.Store, snapshotEvery, keep time.Duration) Config {
	return Config{Cluster: l.config, Store: s, SnapshotEvery: snapshotEvery, Keep: keep, AlarmAfter: time.Hour, Log: slog.New(slog.NewTextHandler(t.Output(), nil))}
}

// archived makes an archive with one snapshot, and a segment for each of some writes. It returns their indexes, and the last segment's number.
func (l *ledger) archived(t *testing.T, writes int) (indexes []uint64, last uint64) {
	stop := l.archive(t, folder(t, l.dir), 1000000*time.Hour, time.Hour)
	for range writes {
		indexes = append(indexes, l.addAndAwait(t))
	}
	stop()
	last, err := open(t, l.dir).lastSegment(t.Context(), nil)
	must(t, err)
	return indexes, last
}

func TestTheLossOfTheLastSegmentsIsReported(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	indexes, last := l.archived(t, 4)
	for ; ; last-- {
		s, err := open(t, l.dir).segment(t.Context(), last)
		if must(t, err); s.Index < indexes[2] {
			break
		}
		must(t, os.Remove(filepath.Join(l.dir, s.name())))
	}
	_, err := stateAt(t, l.dir, node.End)
	if f, _ := errors.AsType[*Flaw](err); f == nil || f.Kind != Missing {
		t.Errorf("a restore ended with %v", err)
	}
	if flaws := verify(t, l.dir).Flaws; len(flaws) != 1 || flaws[0].Kind != Missing || flaws[0].Object != segmentName(last+1) {
		t.Errorf("verify found %v", flaws)
	}

	// While the replicas still have that log, an archiver writes it again.
	l.archive(t, folder(t, l.dir), 1000000*time.Hour, time.Hour)()
	wantSound(t, l.dir, indexes[3])
}

// After a resolve that contradicts released results, the log has seals for both, and no host agrees with all of them.
func TestAnArchiveClaimsOnlyWhatReplays(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	indexes, last := l.archived(t, 4)
	a, previous := open(t, l.dir), ""
	var spoilt uint64 // the index at which the first spoilt segment ends
	for s, err := range a.segments(t.Context(), 1, last) {
		if must(t, err); s.Index >= indexes[2] {
			s.Seal.Hash[0] ^= 1
			spoilt = cmp.Or(spoilt, s.Index)
		}
		s.Previous = previous
		must(t, os.WriteFile(filepath.Join(l.dir, s.name()), encoded(s), 0o600))
		previous = s.sum
	}
	v := verify(t, l.dir)
	if len(v.Flaws) != 1 || len(v.Stretches) != 1 || v.Stretches[0].Last.Index < indexes[1] || v.Stretches[0].Last.Index >= indexes[2] {
		t.Fatalf("the results differ from index %d on, and verify found %+v", indexes[2], v)
	}
	for index := v.Stretches[0].First.Index; index <= indexes[3]; index++ {
		until := node.End
		until.Index = index
		// A client's ping may share the first spoilt segment. The log's own seals then confirm all but its last command, but verify claims only whole segments.
		state, err := stateAt(t, l.dir, until)
		claimed := index <= v.Stretches[0].Last.Index
		if claimed && err != nil || !claimed && err == nil && (index >= spoilt || state.Attested() < index) {
			t.Errorf("it claims %+v, and a restore of index %d ended with %v", v.Stretches, index, err)
		}
	}
}

// spoiling is a store that damages the next segment, once the keeper has had time to reach the one before.
type spoiling struct {
	store.Store
	loaded  chan struct{}
	load    func()
	spoiled *atomic.Bool
}

func (s spoiling) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	object, err := s.Store.Open(ctx, name)
	if name == segmentName(1) {
		s.load()
	}
	return object, err
}

func (s spoiling) Create(ctx context.Context, name string, data []byte) error {
	if strings.HasPrefix(name, logFolder) && s.spoiled.CompareAndSwap(false, true) {
		<-s.loaded
		sleep(ctx, 500*time.Millisecond) // Too short a wait only makes the test easier to pass.
		data = data[1:]
	}
	return s.Store.Create(ctx, name, data)
}

func TestReadyMeansThatItsIndexCanBeRestored(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	l.archived(t, 2)
	written := l.add(t, 1)[0].Index
	defer l.traffic(t, func(ctx context.Context) { l.client.Backup(ctx, "a1", io.Discard) })()

	s := spoiling{Store: folder(t, l.dir), loaded: make(chan struct{}), spoiled: new(atomic.Bool)}
	s.load = sync.OnceFunc(func() { close(s.loaded) })
	config, ready, ended := l.configFor(t, s, 1000000*time.Hour, time.Hour), make(chan error, 1), make(chan error)
	config.Ready = func(index uint64) {
		until := node.End
		until.Index = max(index, written)
		_, err := stateAt(t, l.dir, until)
		ready <- err
	}
	ctx, cancel := context.WithCancel(t.Context())
	go func() { ended <- Run(ctx, config) }()
	defer func() { cancel(); must(t, <-ended) }()
	servertest.Eventually(t, "the archiver is ready", func() bool { return len(ready) > 0 })
	must(t, <-ready)
}

// overtaking is a store at which something happens before any segment is opened.
type overtaking struct {
	store.Store
	first func()
}

func (o overtaking) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	if strings.HasPrefix(name, logFolder) {
		o.first()
	}
	return o.Store.Open(ctx, name)
}

func TestVerifyBeginsAgainIfItsLogIsPruned(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	indexes, last := l.archived(t, 4)
	state, err := stateAt(t, l.dir, node.End)
	must(t, err)
	k := &keeper{archiver: &archiver{Config: l.configFor(t, folder(t, l.dir), 0, 0)}, state: state}
	own := open(t, l.dir)
	a, err := Open(t.Context(), overtaking{k.Store, sync.OnceFunc(func() {
		if err := k.save(t.Context(), own, last); err != nil {
			t.Error(err)
		}
	})})
	must(t, err)
	v, err := a.Verify(t.Context(), 1<<62)
	if must(t, err); len(v.Flaws) > 0 || len(v.Stretches) != 1 || v.Stretches[0].First.Index < indexes[3] {
		t.Errorf("got %+v with the flaws %v", v, v.Flaws)
	}
}

// An archiver that was paused may write a segment again whose number has been pruned, before it sees that.
func TestASegmentAmongThePrunedIsNoFlaw(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	_, last := l.archived(t, 4)
	a := open(t, l.dir)
	keeperThrough := func(head uint64) *keeper {
		k := &keeper{archiver: &archiver{Config: l.configFor(t, a.store, 1000000*time.Hour, 0)}}
		t.Cleanup(k.drop)
		must(t, k.advance(t.Context(), a, head))
		return k
	}
	paused, fast := keeperThrough(last-2), keeperThrough(last)
	stray, err := a.segment(t.Context(), last-1)
	must(t, err)
	stray.Time++
	must(t, fast.save(t.Context(), a, last))
	must(t, a.store.Create(t.Context(), stray.name(), encoded(stray)))

	f, flawed := errors.AsType[*Flaw](paused.advance(t.Context(), a, last))
	if !flawed {
		t.Fatal("the last segment followed from the stray one")
	}
	if must(t, paused.getPast(t.Context(), a, f, last)); paused.flaw != "" {
		t.Errorf("the archive is sound, and the alarm is: %s", paused.flaw)
	}
	must(t, paused.advance(t.Context(), a, last))
}
