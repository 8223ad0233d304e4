// Package watch asks every replica for its status, twenty times a second, or
// twice if it is an observer.
//
// It holds what they say to the promises about digests and versions, and notes
// every fork, alarm and outage, so that each can be matched with a fault. It tells
// the drill who leads, how far a migration has got and who has caught up. All of
// it comes through the public client.
package watch

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/drill/check"
	"example.com/rulebook/internal/proof/rig/clock"
)

const (
	pollEvery = 50 * time.Millisecond
	// ObserverPoll is the time between two sightings of an observer.
	ObserverPoll = 500 * time.Millisecond
	// A replica that has not answered for this long is taken to be away.
	pollTimeout = time.Second
	// DigestEvery is the promised distance between digests.
	DigestEvery = 10_000
)

// Sighting is a replica's latest status, and when it was asked for. Both are zero while it is away.
type Sighting struct {
	client.Status
	At time.Time
}

// Serving reports whether the replica was seen to serve at some time after since.
func (s Sighting) Serving(since time.Time) bool {
	return s.State == status.Serving && s.At.After(since)
}

// Watch follows one cluster. Replicas are numbered as in the client's configuration, which lists the voters first.
type Watch struct {
	violations *check.Violations
	stop       func()
	voters     []string

	mu        sync.Mutex
	sightings []Sighting
	troubled  []time.Time // when each was last seen with an alarm, or not serving
	digests   map[uint64]*digest
	versions  map[uint32]span
	terms     map[uint64]bool // that had a leader
	diaries   []diary         // nil until Begin
	outages   []period        // in which no majority of the voters was seen to serve
	history   string          // the first that any replica named
	frontier  []mark          // the highest index, over time
}

type digest struct {
	value    string
	replica  string
	compared bool
}

type period struct {
	from, until time.Time // until is zero while it lasts
}

func (p period) overlaps(from, until time.Time) bool {
	return p.from.Before(until) && (p.until.IsZero() || p.until.After(from))
}

type span struct{ lowest, highest uint64 }

type mark struct {
	at    time.Time
	index uint64
}

func newWatch(replicas int, violations *check.Violations) *Watch {
	return &Watch{
		violations: violations, sightings: make([]Sighting, replicas), troubled: make([]time.Time, replicas),
		digests: map[uint64]*digest{}, versions: map[uint32]span{}, terms: map[uint64]bool{},
	}
}

// Start watches the cluster until Stop.
func Start(c *client.Client, violations *check.Violations) *Watch {
	replicas := c.Replicas()
	w := newWatch(len(replicas), violations)
	for _, r := range replicas {
		if !r.Observer {
			w.voters = append(w.voters, r.Name)
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	var polls sync.WaitGroup
	for i, r := range replicas {
		polls.Go(func() {
			every := pollEvery
			if r.Observer {
				every = ObserverPoll
				clock.Wait(ctx, every*time.Duration(i)/time.Duration(len(replicas)))
			}
			for ctx.Err() == nil {
				asked := time.Now()
				w.note(i, poll(ctx, c, r.Name, asked))
				clock.Wait(ctx, every-time.Since(asked))
			}
		})
	}
	w.stop = func() { cancel(); polls.Wait() }
	return w
}

// Begin starts to note incidents. Call it once the cluster has finished starting.
func (w *Watch) Begin() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.diaries = make([]diary, len(w.sightings))
}

// Stop ends the polling. What has been seen can still be asked for.
func (w *Watch) Stop() { w.stop() }

func poll(ctx context.Context, c *client.Client, name string, asked time.Time) Sighting {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	own, err := c.Status(ctx, name)
	if err != nil {
		return Sighting{}
	}
	return Sighting{own, asked}
}

func (w *Watch) note(i int, s Sighting) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sightings[i] = s
	if w.noteOutage(); s.At.IsZero() {
		return
	}
	if w.diaries != nil {
		w.history = cmp.Or(w.history, s.History)
		w.diaries[i].note(s, w.history)
	}
	if s.State != status.Serving || len(s.Alarms) > 0 {
		w.troubled[i] = s.At
	}
	if s.Role == status.Leader {
		w.terms[s.Term] = true
	}
	if n := len(w.frontier); n == 0 || s.Index > w.frontier[n-1].index {
		w.frontier = append(w.frontier, mark{time.Now(), s.Index})
	}
	if s.Index > 0 {
		seen, ok := w.versions[s.Version]
		if !ok {
			seen.lowest = s.Index
		}
		w.versions[s.Version] = span{min(seen.lowest, s.Index), max(seen.highest, s.Index)}
	}
	if s.Digest.Value != "" {
		w.compare(s.Name, s.Digest)
	}
}

func (w *Watch) noteOutage() {
	serving := 0
	for _, s := range w.sightings[:len(w.voters)] {
		if s.State == status.Serving {
			serving++
		}
	}
	last := len(w.outages) - 1
	switch out, wasOut := serving <= len(w.voters)/2, last >= 0 && w.outages[last].until.IsZero(); {
	case out && !wasOut:
		w.outages = append(w.outages, period{from: time.Now()})
	case wasOut && !out:
		w.outages[last].until = time.Now()
	}
}

// OutageBetween reports whether, at some time between two others, no majority of the voters was seen to serve.
func (w *Watch) OutageBetween(from, until time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.ContainsFunc(w.outages, func(p period) bool { return p.overlaps(from, until) })
}

func (w *Watch) compare(name string, d status.Digest) {
	first := w.digests[d.Index]
	switch {
	case d.Index%DigestEvery != 0:
		w.violations.Addf("digest", "%s reports one at index %d, which is no multiple of %d", name, d.Index, DigestEvery)
	case first == nil:
		w.digests[d.Index] = &digest{value: d.Value, replica: name}
	case first.value != d.Value:
		w.violations.Addf("digest", "at index %d, %s reported %v and %s reports %v", d.Index, first.replica, first.value, name, d.Value)
	case first.replica != name:
		first.compared = true
	}
}

// DigestsCompared counts the indexes at which two or more replicas reported the same digest.
func (w *Watch) DigestsCompared() (count int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, d := range w.digests {
		if d.compared {
			count++
		}
	}
	return count
}

// CheckVersions checks that every status named the version of its index. At the
// index of an activation, either of its two versions will do.
func (w *Watch) CheckVersions(versions []client.Version) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, number := range slices.Sorted(maps.Keys(w.versions)) {
		seen := w.versions[number]
		i := slices.IndexFunc(versions, func(v client.Version) bool { return v.Number == number })
		if i < 0 || seen.lowest+1 < versions[i].First || versions[i].Last != 0 && seen.highest > versions[i].Last {
			w.violations.Addf("version", "replicas reported version %d from index %d to %d, which it did not rule", number, seen.lowest, seen.highest)
		}
	}
}

// Leaders counts the terms in which a replica has been seen to lead.
func (w *Watch) Leaders() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.terms)
}

// Troubled reports whether a replica has shown an alarm, or not served, at some time after since.
func (w *Watch) Troubled(i int, since time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.troubled[i].After(since)
}

// Frontier returns the highest index that any replica had reported by some time.
func (w *Watch) Frontier(at time.Time) uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if n := sort.Search(len(w.frontier), func(i int) bool { return w.frontier[i].at.After(at) }); n > 0 {
		return w.frontier[n-1].index
	}
	return 0
}

// Lag returns for how long a replica had lacked a command that another had reported.
func (w *Watch) Lag(s Sighting) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if n := sort.Search(len(w.frontier), func(i int) bool { return w.frontier[i].index > s.Index }); n < len(w.frontier) {
		return max(s.At.Sub(w.frontier[n].at), 0)
	}
	return 0
}

// View returns the latest sighting of each replica.
func (w *Watch) View() View {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.sightings)
}

// Await returns the first view that meets a condition, or the latest if ctx ends first.
func (w *Watch) Await(ctx context.Context, met func(View) bool) (View, error) {
	for {
		view := w.View()
		if met(view) {
			return view, nil
		}
		if err := clock.Wait(ctx, pollEvery/5); err != nil {
			return view, err
		}
	}
}
