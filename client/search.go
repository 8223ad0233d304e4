package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/rulebook/api"
)

const (
	// A search brings in one replica after another, at gaps that grow from this,
	stagger = 30 * time.Millisecond
	// or from this the first time, when nothing has gone wrong.
	firstStagger = 500 * time.Millisecond
	// Open connections get this long to themselves. An election takes about as
	// long, and every client dialling every replica meanwhile would drag it out.
	dialAfter    = 300 * time.Millisecond
	probeTimeout = 2 * time.Second
	// A search courts one replica for each connection that the client may have. It keeps to the
	// first, and takes others in place of the rest this often. So a fleet's clients do not all dial all of it.
	courtFor = 3 * time.Second
	// An overloaded replica sets off a search at most this often.
	overloadSearchEvery = 2 * time.Second
	// A client returns to a replica that it prefers only if that is no slower, and answers within this.
	returnWithin = 250 * time.Millisecond
)

// search is a race between replicas to order a ping. The current one starts
// first, and any answer from it ends the race too.
type search struct {
	cancel context.CancelFunc
	ended  chan struct{}
}

func (c *Client) startSearch() {
	if c.search != nil {
		return
	}
	candidates, gap := c.preferred, firstStagger
	if c.current != nil {
		candidates, gap = afterTrouble(c.preferred, c.current.replica), stagger+c.window.patienceAt(time.Now())/4
	}
	ctx, cancel := context.WithCancel(c.ctx)
	c.search, c.lastSearch = &search{cancel: cancel, ended: make(chan struct{})}, time.Now()
	open := 0
	for open+1 < len(candidates) && c.links[candidates[open+1].Name] != nil {
		open++
	}
	go c.race(ctx, candidates, open, gap)
}

// afterTrouble orders the replicas for a search: the troubled one, then the best
// of each site, since a whole site may be lost, and then the rest.
func afterTrouble(preferred []Replica, troubled Replica) []Replica {
	var best, rest []Replica
	for _, r := range preferred {
		switch {
		case r == troubled:
		case slices.ContainsFunc(best, func(b Replica) bool { return b.Site == r.Site }):
			rest = append(rest, r)
		default:
			best = append(best, r)
		}
	}
	return slices.Concat([]Replica{troubled}, best, rest)
}

// race courts the candidates one after another. So many of them, after the first, have a connection open.
func (c *Client) race(ctx context.Context, candidates []Replica, open int, gap time.Duration) {
	atOnce := c.config.MaxConnections
	for first := range min(len(candidates), atOnce) {
		turns := []Replica{candidates[first]}
		for i := first + atOnce - 1; first > 0 && i < len(candidates); i += atOnce - 1 {
			turns = append(turns, candidates[i])
		}
		failed := make(chan struct{}, 1)
		go c.court(ctx, turns, failed)
		wait := gap
		if first == open && open > 1 {
			wait += dialAfter
		}
		select {
		case <-time.After(wait):
			gap += gap / 3
		case <-failed:
			// Its neighbours are probably about to refuse too, so keep some distance.
			sleep(ctx, stagger/3)
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return
		}
	}
}

// court probes some replicas, each for its turn, until one serves or the search ends. The pauses grow
// with the outage, so they add little to a short one and cost little in a long one.
func (c *Client) court(ctx context.Context, turns []Replica, failed chan<- struct{}) {
	for began := time.Now(); ctx.Err() == nil; {
		replica := turns[int(time.Since(began)/courtFor)%len(turns)]
		l, err := c.probe(ctx, replica, probeTimeout+time.Since(began)/4)
		c.mu.Lock()
		switch {
		case ctx.Err() != nil:
		case err == nil:
			c.moveTo(l)
		case err.Code != CodeUnreachable || c.trouble == nil || c.trouble.Code == CodeUnreachable:
			c.trouble = err // A replica's own reason says more than a dead neighbour's.
		}
		c.unlock()
		select {
		case failed <- struct{}{}:
		default:
		}
		sleep(ctx, jitter(min(stagger+time.Since(began)/8, time.Second)))
	}
}

// probe has a replica order a ping, and learns the time and the active version from it.
func (c *Client) probe(ctx context.Context, replica Replica, timeout time.Duration) (*link, *Error) {
	limited, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	l, err := c.ask(limited, replica, c.justPing)
	if err != nil && err.Code == api.CodeTimeout && ctx.Err() == nil {
		// The connection may be dead without knowing it, so the next probe gets a new one.
		err = &Error{Code: CodeStalled, Message: "replica " + replica.Name + " did not answer a ping", Retryable: true}
		c.mu.Lock()
		if l.waiting == 0 || l.pulseDue {
			c.drop(l, err)
		}
		c.unlock()
	}
	return l, err
}

// moveTo makes a link that has just served the current one.
func (c *Client) moveTo(l *link) {
	if c.links[l.replica.Name] != l {
		return
	}
	left, troubled := c.current, c.search != nil
	c.current, l.health = l, health{answeredAt: time.Now()}
	c.serves(l)
	if troubled && left != nil && left != l && left.waiting > 0 {
		c.drop(left, &Error{Code: CodeStalled, Message: "replica " + l.replica.Name + " served first", Retryable: true})
	}
}

// serves notes that a link has brought an answer. If it is the current one, the search is over.
func (c *Client) serves(l *link) {
	if l != c.current || c.search == nil {
		return
	}
	c.search.cancel()
	close(c.search.ended)
	c.search, c.trouble = nil, nil
}

// refusedBy notes that a replica would not order something. Overload is usually
// the whole cluster's, so it is a reason to look elsewhere only if nothing is answered.
func (c *Client) refusedBy(l *link, why *Error, sent time.Time) {
	if l != c.current {
		return
	}
	c.trouble = why
	if why.Code == api.CodeOverloaded {
		now := time.Now()
		c.window.overloaded(now, sent, l.waiting)
		if !c.window.shutOut(now) || now.Sub(c.lastSearch) < overloadSearchEvery {
			return
		}
	}
	c.startSearch()
}

// tryReturn probes a replica that the client prefers to its current one, and
// holds a place in busy until that is done.
func (c *Client) tryReturn(busy chan struct{}) {
	target := c.preferred[0]
	if c.search != nil || c.current == nil || c.current.replica == target || time.Now().Before(c.returnAt) || c.window.patienceAt(time.Now()) > 0 {
		return
	}
	if c.current.replica.Site != target.Site {
		away := slices.IndexFunc(c.preferred, func(r Replica) bool { return r.Site != target.Site })
		target = c.preferred[rand.N(away)]
	}
	busy <- struct{}{}
	go func() {
		defer func() { <-busy }()
		if _, err := c.probe(c.ctx, target, probeTimeout); err != nil {
			return
		}
		// The first probe paid for the connection. This one shows whether the replica keeps up.
		began := time.Now()
		l, err := c.probe(c.ctx, target, returnWithin)
		c.mu.Lock()
		defer c.unlock()
		if err == nil && c.waits.matchedBy(time.Since(began)) {
			c.moveTo(l)
		}
	}()
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

// preference puts the given site first. Each site's replicas are shuffled, so
// that clients spread over them. Voters come last where observers outnumber them,
// and keep their time for agreeing.
func preference(replicas []Replica, site string) []Replica {
	surplus := map[string]int{} // of observers, by site
	for _, r := range replicas {
		if r.Observer {
			surplus[r.Site]++
		} else {
			surplus[r.Site]--
		}
	}
	rank := func(r Replica) (rank int) {
		if r.Site != site {
			rank += 2
		}
		if !r.Observer && surplus[r.Site] > 0 {
			rank++
		}
		return rank
	}
	preferred := slices.Clone(replicas)
	rand.Shuffle(len(preferred), func(i, j int) { preferred[i], preferred[j] = preferred[j], preferred[i] })
	slices.SortStableFunc(preferred, func(a, b Replica) int { return rank(a) - rank(b) })
	return preferred
}
