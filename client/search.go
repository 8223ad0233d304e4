package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
)

const (
	// A search brings in one replica after another, at gaps that grow from this,
	stagger = 30 * time.Millisecond
	// or from this the first time, when nothing has gone wrong.
	firstStagger = 500 * time.Millisecond
	// A full set of standbys gets this long to itself. By then an election is over, and its
	// backlog too, which would take far longer if every client dialled every replica meanwhile.
	dialAfter = time.Second
	// A search courts one replica for each connection that the client may have. It keeps to the
	// first, and takes others in place of the rest this often. So a fleet's clients do not all dial all of it.
	courtFor = 3 * time.Second
	// The voters' lane follows the troubled replica, and the best one at each of three sites.
	votersLane = 4
)

// search is a race between replicas to order a ping. It begins when the current one
// breaks, refuses or is late. That one starts first, and an answer from it ends the race too.
type search struct {
	context.Context
	end           context.CancelFunc
	began, dialAt time.Time
	// Commands still go to the current replica while hopeful lasts, which is until it breaks or refuses.
	hopeful context.Context
	despair context.CancelFunc
	// Once the current replica has said that it does not serve, its answers to earlier commands prove nothing.
	needsPing bool
	flight
}

func (c *Client) startSearch() {
	if c.search != nil {
		return
	}
	s := &search{began: time.Now()}
	s.Context, s.end = context.WithCancel(c.ctx)
	s.hopeful, s.despair = context.WithCancel(s)
	c.search = s
	candidates, headStart, gap := c.preferred, firstStagger, firstStagger
	if l := c.current; l == nil {
		s.despair()
	} else if candidates, headStart, gap = afterTrouble(c.preferred, l.replica), 0, stagger; l.requests > 0 {
		headStart = stagger // late commands have had theirs
	}
	if len(c.links) > mostStandbys {
		s.dialAt = s.began.Add(dialAfter)
	} else if len(c.links) > 1 {
		s.dialAt = s.began.Add(blindPatience)
	}
	go c.race(s, toBack(candidates, c.learners.avoids), headStart, gap)
}

// turnedAway holds all commands until a search has ended, if it is the current replica that broke or refused.
func (c *Client) turnedAway(by *link, why *Error) {
	if c.detours.note(by.replica, why); by == c.current && why.Code != protocol.NotRelayed { // it still serves the other calls
		c.trouble = why
		c.startSearch()
		c.search.despair()
		if c.search.needsPing = why.Code != api.CodeOverloaded; c.search.needsPing && !c.search.fleeing {
			c.flee(c.search)
		}
	}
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

// race courts the candidates one after another.
func (c *Client) race(s *search, candidates []Replica, wait, gap time.Duration) {
	for _, turns := range lanes(candidates, c.config.MaxConnections) {
		if s.Err() != nil {
			return
		}
		failed := make(chan struct{}, 1)
		go c.court(s, turns, failed)
		select {
		case <-time.After(wait):
		case <-failed:
			// Its neighbours are probably about to refuse too, so keep some distance.
			sleep(s, stagger/3)
		case <-s.Done():
		}
		wait, gap = gap, gap+gap/3
	}
}

// lanes shares the candidates out among some connections. The first has one to itself.
// Where observers could fill the others, one is kept for the voters, since all observers may be down at once.
func lanes(candidates []Replica, connections int) [][]Replica {
	if min(len(candidates), connections) == 0 {
		return nil
	}
	rest, shared := candidates[1:], connections-1
	voters := slices.DeleteFunc(slices.Clone(rest), func(r Replica) bool { return r.Observer })
	crowded := len(voters) > 0 && len(rest)-len(voters) >= shared
	if crowded {
		shared--
	}
	all := make([][]Replica, 1+min(len(rest), shared))
	all[0] = candidates[:1]
	for i, r := range rest {
		all[1+i%shared] = append(all[1+i%shared], r)
	}
	if !crowded {
		return all
	}
	// The first candidate's whole site may be lost.
	voters = toBack(voters, func(r Replica) bool { return r.Site == candidates[0].Site })
	return slices.Insert(all, min(len(all), votersLane), voters)
}

// court pings some replicas, each for its turn, until one serves or the search ends. The pauses grow
// with the outage, so they add little to a short one and cost little in a long one.
func (c *Client) court(s *search, turns []Replica, failed chan<- struct{}) {
	began := time.Now()
	for turn, turnEnds := 0, began.Add(courtFor); s.Err() == nil; {
		if now := time.Now(); !now.Before(turnEnds) {
			turn, turnEnds = (turn+1)%len(turns), now.Add(courtFor)
		}
		replica := turns[turn]
		if wait := c.untilAllowed(s, replica); wait > 0 {
			sleep(s, wait)
			continue
		}
		asked := time.Now()
		l, err := c.ask(s, replica, c.justPing)
		if err == nil && replica.Name != c.Current() {
			// After an election all replicas answer at about the same time, and that is no reason to move.
			sleep(s.hopeful, time.Since(asked)/4)
		}
		c.mu.Lock()
		if s.Err() == nil {
			c.considerRedial(s, l, err)
		}
		switch {
		case s.Err() != nil:
		case err == nil:
			c.moveTo(l)
		case err.Code != CodeUnreachable || c.trouble == nil || c.trouble.Code == CodeUnreachable:
			c.trouble = err // A replica's own reason says more than a dead neighbour's.
		}
		c.unlock()
		if err != nil && err.Code == CodeUnreachable { // There is no connection to keep to.
			turnEnds = asked
		}
		select {
		case failed <- struct{}{}:
		default:
		}
		sleep(s, jitter(min(stagger+time.Since(began)/8, time.Second)))
	}
}

// untilAllowed returns how long a search must wait before it may ping a replica.
func (c *Client) untilAllowed(s *search, replica Replica) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.learners.avoids(replica) {
		return time.Until(s.began.Add(courtFor)) // it may have been promoted since
	}
	if c.links[replica.Name] != nil || c.current != nil && c.learners.avoids(c.current.replica) {
		return 0
	}
	return time.Until(s.dialAt)
}

// moveTo makes a link that has just served the current one.
func (c *Client) moveTo(l *link) {
	if c.links[l.replica.Name] != l {
		return
	}
	left, troubled, now := c.current, c.search != nil, time.Now()
	c.current, l.answeredAt, l.elsewhere = l, now, nil
	if c.endSearch(); left == nil || left == l {
		return
	}
	c.followAt, c.compareAt = now, now.Add(jitter(moveEvery))
	if wasHome := len(c.preferred) > 0 && left.replica.Site == c.preferred[0].Site; wasHome && l.replica.Site == left.replica.Site {
		c.returnAt = now.Add(jitter(spell)) // staying away costs nothing
	} else if wasHome {
		c.returnAt = now.Add(jitter(firstReturn))
	}
	switch {
	case troubled && left.requests > 0:
		c.drop(left, left.stalled())
	case troubled:
		c.takeCallsFrom(left)
	}
}

// serves notes that a link has brought an answer. If it is the current one, the search is over.
func (c *Client) serves(l *link) {
	if l == c.current && c.search != nil && !c.search.needsPing {
		c.endSearch()
	}
}

func (c *Client) endSearch() {
	if c.search != nil {
		c.search.end()
		c.search, c.trouble = nil, nil
	}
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
