package archive

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/archive/store"
)

// No request to the silent voter times out while the test lasts.
func TestANewArchiveBeginsBesideASilentVoter(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a", "b", "c")
	silent := l.config.Replicas[0].Name
	l.config.Timeout = time.Hour
	l.config.Dial = func(ctx context.Context, to client.Replica) (net.Conn, error) {
		if to.Name == silent {
			<-t.Context().Done()
			return nil, t.Context().Err()
		}
		return new(net.Dialer).DialContext(ctx, "tcp", to.Address)
	}
	stop := l.archive(t, folder(t, l.dir), time.Hour, time.Hour)
	index := l.add(t, 1)[0].Index
	stop()
	if held := wantSound(t, l.dir, 1).Stretches[0].Last.Index; held < index {
		t.Errorf("the archive ends at index %d, before %d", held, index)
	}
}

func TestANewArchiveAwaitsAMajorityAndThenAMomentMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replicas := &sources{byName: map[string]*source{"a": {err: errUnheard}, "b": {err: errUnheard}, "c": {err: errUnheard}}}
		s := &shipper{archiver: &archiver{Config: Config{Store: folder(t, t.TempDir())}, sources: replicas}}
		serve := func(name string, role status.Role) {
			replicas.byName[name] = &source{ReleasedLog: client.ReleasedLog{Cluster: "ours", Serving: true, Role: role}, firstTook: 100 * time.Millisecond}
		}
		wantAfter := func(wait time.Duration, want error) {
			t.Helper()
			time.Sleep(wait)
			if _, err := s.open(t.Context()); err != want {
				t.Fatalf("after %v more it got %v, and not %v", wait, err, want)
			}
		}
		serve("a", status.Leader)
		serve("o1", status.Observer)
		serve("o2", status.Observer)
		wantAfter(0, errUnheard)
		wantAfter(time.Hour, errUnheard)
		serve("b", status.Follower)
		wantAfter(0, errUnheard)
		wantAfter(699*time.Millisecond, errUnheard)
		wantAfter(time.Millisecond, nil)
	})
}

// A replica may write a snapshot at any moment, and an archive that began after that could not give the feed from index 0.
func TestAnArchiverOrdersNoCommandBeforeItHasANewClustersState(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	var look sync.Once
	l.archive(t, cued{folder(t, l.dir), func(name string) {
		if name == segmentName(1) { // which it reads just before it copies the state
			look.Do(func() {
				if index := l.Replicas[0].Node.Status().Index; index != 0 {
					t.Errorf("the cluster is at index %d", index)
				}
			})
		}
	}}, time.Hour, time.Hour)()
}

// hesitant is a store that runs something before each look.
type hesitant struct {
	store.Store
	meanwhile func()
}

func (h hesitant) Has(ctx context.Context, name string) (bool, error) {
	h.meanwhile()
	return h.Store.Has(ctx, name)
}

func TestAnObjectionWithinTheGraceCountsHoweverSlowTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		serves := &source{ReleasedLog: client.ReleasedLog{Cluster: "ours", Serving: true}}
		replicas := &sources{byName: map[string]*source{"a": serves, "b": serves, "c": {err: errUnheard}}}
		s := &shipper{archiver: &archiver{Config: Config{Store: folder(t, t.TempDir())}, sources: replicas}}
		if _, err := s.open(t.Context()); err != errUnheard {
			t.Fatal(err)
		}
		s.Store = hesitant{s.Store, func() {
			replicas.byName["c"] = &source{ReleasedLog: client.ReleasedLog{Remembers: true}}
			time.Sleep(time.Second)
		}}
		_, err := s.open(t.Context())
		if err == errUnheard {
			_, err = s.open(t.Context())
		}
		if err == nil || !strings.Contains(err.Error(), "although the cluster has one there") {
			t.Errorf("it got %v", err)
		}
	})
}
