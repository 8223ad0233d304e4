package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
)

const (
	reportEvery = 250 * time.Millisecond
	// trailingBatches is about half a second of a busy cluster's log. A replica that is further behind another is not read from.
	trailingBatches = 250
	// Round trips within this of each other count as the same.
	sameSite = 5 * time.Millisecond
)

// sources keeps every replica told of the archive's progress, so that each holds on to the log that
// the archive lacks and shows its lag. Their replies say which is best to read from.
type sources struct {
	cluster *client.Client
	report  func() client.ArchiveReport

	mu    sync.Mutex
	heard map[string]source // of those that have replied or failed
}

// source is a replica's latest reply, or else why there was none.
type source struct {
	name string
	client.ReleasedLog
	err       error
	roundTrip time.Duration // the least so far
}

func newSources(cluster *client.Client, report func() client.ArchiveReport) *sources {
	return &sources{cluster: cluster, report: report, heard: map[string]source{}}
}

// watch runs until ctx ends, or the credentials are refused.
func (s *sources) watch(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, r := range s.cluster.Replicas() {
		group.Go(func() error {
			for {
				began := time.Now()
				log, err := s.cluster.ReportArchive(ctx, r.Name, s.report())
				if e, ok := errors.AsType[*client.Error](err); ok && (e.Code == api.CodeForbidden || e.Code == protocol.Revoked) {
					return err
				}
				s.note(source{r.Name, log, err, time.Since(began)})
				if sleep(ctx, reportEvery) != nil {
					return nil
				}
			}
		})
	}
	return group.Wait()
}

func (s *sources) note(latest source) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if before := s.heard[latest.name].roundTrip; latest.err != nil || before != 0 && before < latest.roundTrip {
		latest.roundTrip = before
	}
	s.heard[latest.name] = latest
}

// failed keeps a replica from being chosen until it replies again.
func (s *sources) failed(name string, err error) { s.note(source{name: name, err: err}) }

// serving returns the replicas that serve and keep up, best first: observers spare the voters, followers spare
// the leader, and near ones spare the links between sites. It also reports whether every replica has been heard of.
func (s *sources) serving() (best []source, all bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var furthest uint64
	var failure error
	for _, r := range s.heard {
		if failure = cmp.Or(failure, r.err); r.err == nil && r.Serving {
			best, furthest = append(best, r), max(furthest, r.Released)
		}
	}
	best = slices.DeleteFunc(best, func(r source) bool { return r.Released+trailingBatches < furthest })
	burden := func(r source) int {
		return slices.Index([]status.Role{status.Observer, status.Follower, status.Leader}, r.Role)
	}
	slices.SortFunc(best, func(a, b source) int {
		return cmp.Or(cmp.Compare(burden(a), burden(b)), cmp.Compare(a.roundTrip/sameSite, b.roundTrip/sameSite), cmp.Compare(a.name, b.name))
	})
	all = len(s.heard) == len(s.cluster.Replicas())
	switch {
	case len(best) > 0:
	case !all:
		err = errWaiting
	case failure != nil:
		err = fmt.Errorf("no replica serves: %w", failure)
	default:
		err = errors.New("no replica serves")
	}
	return best, all, err
}

// errWaiting is no trouble: it passes by itself.
var errWaiting = errors.New("waiting for the cluster")
