package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
)

const (
	reportEvery, listEvery = 250 * time.Millisecond, 2 * time.Second
	// trailingBatches is about half a second of a busy cluster's log. A replica that is further behind another is not read from.
	trailingBatches = 250
	// A gap is for ever, so a minority that may have the missing log gets this long to return. A majority gets as long as it takes.
	awaitReturn = time.Minute
	// Round trips within this of each other count as the same.
	sameSite = 5 * time.Millisecond
	// Once a majority serves, the other replicas get leastGrace to answer, and graceFactor times as long as its slowest first answer took.
	leastGrace, graceFactor = 400 * time.Millisecond, 3
)

// sources keeps every replica told of the archive's progress, so that each holds on to the log that
// the archive lacks and shows its lag. Their replies say which is best to read from.
type sources struct {
	config client.Config
	report func() client.ArchiveReport

	mu     sync.Mutex
	byName map[string]*source
	listed bool // a voter has said who the voters are
}

// source is a replica, with its latest reply, and how the latest request went.
type source struct {
	client.Replica
	client *client.Client // for this replica alone
	forget context.CancelFunc

	client.ReleasedLog
	err       error         // errUnheard, until it has first replied or failed
	servedAt  time.Time     // when it last said that it serves
	roundTrip time.Duration // the least so far
	firstTook time.Duration // its first reply, with the handshake
}

func (r *source) votes() bool { return !r.Observer && r.Role != status.Observer }

// watch runs until ctx ends, or the credentials are refused. It follows the changes of voters.
func (s *sources) watch(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for listed, asked := s.config.Replicas, false; ; listed, asked = s.voters(ctx), true {
		s.mu.Lock()
		s.listed = s.listed || asked && len(listed) > 0
		for _, r := range listed {
			if s.byName[r.Name] == nil {
				ctx, forget := context.WithCancel(ctx)
				from := &source{Replica: r, forget: forget, err: errUnheard}
				s.byName[r.Name] = from
				group.Go(func() error { return s.keepTold(ctx, from) })
			}
		}
		for name, known := range s.byName {
			if len(listed) > 0 && !known.Observer && !slices.ContainsFunc(listed, func(r client.Replica) bool { return r.Name == name }) {
				known.forget()
				delete(s.byName, name)
			}
		}
		if s.mu.Unlock(); sleep(ctx, listEvery) != nil {
			return group.Wait()
		}
	}
}

// voters returns those that a serving voter knows of, or nil if none says.
func (s *sources) voters(ctx context.Context) (listed []client.Replica) {
	best, _, _ := s.serving()
	at := slices.IndexFunc(best, func(r source) bool { return r.Role != status.Observer })
	if at < 0 {
		return nil
	}
	own, err := best[at].client.Status(ctx, best[at].Name)
	if err != nil {
		return nil
	}
	for _, p := range own.Peers {
		listed = append(listed, client.Replica{Name: p.Name, Site: p.Site, Address: p.Address})
	}
	return append(listed, best[at].Replica)
}

func (s *sources) keepTold(ctx context.Context, to *source) error {
	config := s.config
	config.Replicas = []client.Replica{to.Replica}
	c, err := client.New(config)
	if err != nil {
		return err
	}
	defer c.Close()
	for {
		began := time.Now()
		log, err := c.ReportArchive(ctx, to.Name, s.report())
		refusal, _ := errors.AsType[*client.Error](err)
		if refusal != nil && (refusal.Code == api.CodeForbidden || refusal.Code == protocol.Revoked) {
			return err
		}
		s.mu.Lock()
		if to.client, to.err = c, err; err == nil {
			took := time.Since(began)
			to.ReleasedLog, to.roundTrip = log, min(cmp.Or(to.roundTrip, took), took)
			to.firstTook = cmp.Or(to.firstTook, took)
		} else if refusal != nil && slices.Contains([]string{api.CodeRemembered, api.CodeJoining, api.CodeHalted}, refusal.Code) {
			to.Remembers = refusal.Code == api.CodeRemembered
		}
		if log.Serving {
			to.servedAt = time.Now()
		}
		if s.mu.Unlock(); sleep(ctx, reportEvery) != nil {
			return nil
		}
	}
}

// failed keeps a replica from being chosen until it replies again.
func (s *sources) failed(name string, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if from := s.byName[name]; from != nil {
		from.err = err
	}
}

// mayGiveUp returns nil if the log after a batch, which the named replica has dropped, must be taken for lost. It has been missed since the given time.
// Only a replica's own word shows that it lacks the log: one that is silent, or does not serve yet, may have kept it.
func (s *sources) mayGiveUp(after uint64, dropper string, since time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	var voters int
	var votersMayHave []string
	var anyMayHave bool
	for name, r := range s.byName {
		if r.votes() {
			voters++
		}
		if name == dropper || r.Base > after {
			continue
		}
		if anyMayHave = true; r.votes() {
			votersMayHave = append(votersMayHave, name)
		}
		if time.Since(r.servedAt) < awaitReturn {
			return waitingFor("replica %s, which may have the log that %s has dropped", name, dropper)
		}
	}
	if voters > 0 && 2*len(votersMayHave) >= voters {
		slices.Sort(votersMayHave)
		return fmt.Errorf("%w: replica %s has dropped what the archive needs, and it waits for %s, which may have kept it. Let the archiver reach them, or archive to a new place",
			errNoSource, dropper, strings.Join(votersMayHave, ", "))
	}
	if (anyMayHave || voters > 0 && !s.listed) && time.Since(since) < awaitReturn {
		return waitingFor("any replica that may return with the log that %s has dropped", dropper)
	}
	return nil
}

// remembered reports whether any replica has said that it remembers an archive in this archiver's place.
func (s *sources) remembered() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.byName {
		if r.Remembers {
			return true
		}
	}
	return false
}

// grace reports whether most voters serve, and how much longer the replicas that are unheard are then worth waiting for.
func (s *sources) grace() (wait time.Duration, majority bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var voters, serving int
	var slowest time.Duration
	for _, r := range s.byName {
		if !r.votes() {
			continue
		}
		voters++
		if r.err == nil && r.Serving {
			serving++
			slowest = max(slowest, r.firstTook)
		}
	}
	return leastGrace + graceFactor*slowest, 2*serving > voters
}

// serving returns the replicas that serve and keep up, best first: observers spare the voters, followers spare
// the leader, and near ones spare the links between sites. It also reports whether every replica has been heard of.
func (s *sources) serving() (best []source, all bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var furthest uint64
	var failure error
	all = len(s.byName) > 0
	for _, r := range s.byName {
		all = all && r.err != errUnheard
		if failure = cmp.Or(failure, r.err); r.err == nil && r.Serving {
			best, furthest = append(best, *r), max(furthest, r.Released)
		}
	}
	best = slices.DeleteFunc(best, func(r source) bool { return r.Released+trailingBatches < furthest })
	burden := func(r source) int {
		return slices.Index([]status.Role{status.Observer, status.Follower, status.Leader}, r.Role)
	}
	slices.SortFunc(best, func(a, b source) int {
		return cmp.Or(cmp.Compare(burden(a), burden(b)), cmp.Compare(a.roundTrip/sameSite, b.roundTrip/sameSite), cmp.Compare(a.Name, b.Name))
	})
	switch {
	case len(best) > 0:
	case !all:
		err = errUnheard
	case failure != nil:
		err = fmt.Errorf("%w: %w", errNoneServes, failure)
	default:
		err = errNoneServes
	}
	return best, all, err
}

var (
	errUnheard    = waitingFor("a first answer from each replica")
	errNoneServes = errors.New("no replica serves")
)
