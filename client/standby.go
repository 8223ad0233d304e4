package client

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// A replica, or the way to it, often stalls for a few hundred milliseconds, or runs
// slow for a while: too little for a search, yet enough to make every caller's
// slowest commands. So a client keeps a connection to a second replica at the same
// site. When answers are late, it pings that one, and moves if the ping does better.
// If the whole cluster is slow, so is the ping, and nothing is sent twice.
//
// It keeps connections to other sites too. The way to a whole site can stall. And when
// a site is lost all of its clients move at once, which is the worst time for TLS handshakes.

const (
	// A replica has stalled when it has answered nothing for this, and twice the usual wait.
	stallMargin = 15 * time.Millisecond
	// After so many glances in one stall, it is for a search to end it.
	mostStandbys, mostGlances = 3, 3
	// It is slow when the usual wait is this much longer than the shortest of the last one or two spells.
	slowMargin, waitSpell = 15 * time.Millisecond, 5 * time.Second
	// While it stays slow, the pauses between pings double from this, a few times.
	comparePause, mostDoublings = 100 * time.Millisecond, 5
	// A slow replica is left to answer a crowd of calls, which may be what slows it.
	mostResent = 64
	// A client that has left a late replica for its neighbour stays away about this long.
	stayAway = 5 * time.Second
)

// waits is how long a client's answers have lately taken.
type waits struct {
	latest, usual time.Duration
	shortest      [2]time.Duration // in this spell, and in the last
	spellEnds     time.Time

	compareAt   time.Time
	comparisons int // since the waits were last short
}

func (w *waits) note(now time.Time, took time.Duration) {
	if w.usual == 0 {
		w.usual, w.shortest[0] = took, took
	}
	if now.After(w.spellEnds) {
		w.shortest, w.spellEnds = [2]time.Duration{took, w.shortest[0]}, now.Add(waitSpell)
	}
	w.latest, w.usual, w.shortest[0] = took, w.usual+(took-w.usual)/8, min(w.shortest[0], took)
}

// worthComparing reports whether it is time to see if the standby is faster, and takes that as done.
func (w *waits) worthComparing(now time.Time) bool {
	if now.Before(w.compareAt) {
		return false
	}
	if min(w.usual, w.latest) < min(w.shortest[0], w.shortest[1])+slowMargin {
		if now.Sub(w.compareAt) > waitSpell {
			w.comparisons = 0
		}
		return false
	}
	w.compareAt, w.comparisons = now.Add(jitter(comparePause<<w.comparisons)), min(w.comparisons+1, mostDoublings)
	return true
}

// beatenBy reports whether a ping was so much faster that moving would pay.
func (w *waits) beatenBy(ping time.Duration) bool { return ping < min(w.usual, w.latest)*3/4 }

// matchedBy reports whether a ping was about as fast.
func (w *waits) matchedBy(ping time.Duration) bool {
	return w.usual == 0 || ping < w.usual+max(w.usual/4, slowMargin/3)
}

// standbys returns the best other replica at the current one's site, if there is
// one, and then the best at each of a few other sites.
func (c *Client) standbys() (list []Replica) {
	if c.current == nil || c.search != nil {
		return nil
	}
	for _, r := range c.preferred {
		if r == c.current.replica || slices.ContainsFunc(list, func(s Replica) bool { return s.Site == r.Site }) {
			continue
		}
		if r.Site == c.current.replica.Site {
			list = slices.Insert(list, 0, r)
		} else {
			list = append(list, r)
		}
	}
	// The current replica takes one connection, and one is left for trying to return.
	return list[:min(len(list), mostStandbys, c.config.MaxConnections-2)]
}

// keepStandbys opens the standby connections, or keeps them from being closed as idle.
func (c *Client) keepStandbys() {
	for _, r := range c.standbys() {
		c.linkTo(r)
	}
}

// follow takes the current replica's advice to use one of some others. Nothing is sent twice.
// The client tries to return some seconds later, and is told again if need be.
func (c *Client) follow(now time.Time, elsewhere []string) {
	if len(elsewhere) == 0 || now.Before(c.followAt) {
		return
	}
	best := slices.IndexFunc(c.preferred, func(r Replica) bool { return slices.Contains(elsewhere, r.Name) })
	if best < 0 {
		return
	}
	from := c.current
	c.followAt, c.returnAt = now.Add(returnWithin), now.Add(jitter(stayAway))
	go func() {
		l, err := c.probe(c.ctx, c.preferred[best], probeTimeout)
		c.mu.Lock()
		defer c.unlock()
		if err == nil && c.current == from {
			c.moveTo(l)
		}
	}()
}

// glance tries the first standby now and then while answers are slow, and as a
// stall begins. If the stall lasts it tries them all, at longer and longer gaps.
func (c *Client) glance(now time.Time) {
	current, limit := c.current, 2*c.waits.usual+stallMargin
	if current == nil || c.waits.usual == 0 {
		return
	}
	due := limit + limit/2*(1<<current.glances-1)
	stalled := current.waiting > 0 && current.glances < mostGlances && now.Sub(current.answeredAt) >= due
	if !stalled && !c.waits.worthComparing(now) {
		return
	}
	for i, other := range c.standbys() {
		if i == 0 || stalled && current.glances > 0 {
			go c.tryStandby(current, other, limit, stalled)
		}
	}
	if stalled {
		current.glances++
	}
}

func (c *Client) tryStandby(late *link, other Replica, limit time.Duration, stalled bool) {
	ctx, cancel := context.WithTimeout(c.ctx, limit)
	defer cancel()
	began := time.Now()
	l, err := c.ask(ctx, other, c.justPing)
	took := time.Since(began)
	c.mu.Lock()
	defer c.unlock()
	// Any answer since would have ended the stall.
	if err != nil || c.current != late || !(stalled && late.glances > 0 || c.waits.beatenBy(took)) {
		return
	}
	if c.moveTo(l); c.current != l {
		return
	}
	if c.waits.usual, c.waits.latest = took, took; other.Site == late.replica.Site {
		c.returnAt = time.Now().Add(jitter(stayAway))
	}
	if !stalled && late.waiting > mostResent {
		return
	}
	// The connection stays open, as the next standby.
	why := &Error{Code: CodeStalled, Message: fmt.Sprintf("replica %s answered sooner than %s", other.Name, late.replica.Name), Retryable: true}
	for _, k := range c.calls {
		if k.link == late && !k.command.Once {
			c.cutOff(k, why)
			c.dispatch(k)
		}
	}
}
