package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/rulebook/api"
)

// A client keeps standby connections to a neighbour and to other sites, since the moment
// when a site's clients all move is the worst time for TLS handshakes. This file also has
// the moves that it makes while its replica still answers. In those, nothing is sent twice.

const (
	mostStandbys = 3
	// moveEvery spaces the pings with which a client looks for a better replica.
	moveEvery = time.Second
	// firstReturn is when it first tries to go back to a site that it has left. Most stalls are over by then, and every call from afar waits longer.
	firstReturn = 100 * time.Millisecond
)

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
		c.linkTo(r).watchSite(c.preferred[0].Site)
	}
}

// considerMoving leaves a replica that advises it or has grown slow, or goes back to one that the client prefers.
func (c *Client) considerMoving(now time.Time) {
	due := func(at *time.Time) bool {
		if now.Before(*at) {
			return false
		}
		*at = now.Add(jitter(moveEvery))
		return true
	}
	l, home, idle := c.current, c.preferred[0], c.waits.idle(now)
	anyTime := func(time.Duration) bool { return true }
	fastEnough := c.waits.matchedBy
	if idle { // Each ping that is answered grows the log, so it goes home at the first, and compares no others.
		fastEnough = anyTime
	}
	switch {
	case l.elsewhere != nil && due(&c.followAt):
		if best := slices.IndexFunc(c.preferred, func(r Replica) bool { return slices.Contains(l.elsewhere, r.Name) }); best >= 0 {
			go c.tryMove(l, c.preferred[best], anyTime)
		}
	case c.waits.grown(now) && due(&c.compareAt):
		if standbys := c.standbys(); len(standbys) > 0 {
			go c.tryMove(l, standbys[0], c.waits.beatenBy)
		}
	case l.replica == home || !due(&c.returnAt):
	case l.replica.Site == home.Site:
		go c.tryMove(l, home, fastEnough)
	default:
		abroad := slices.IndexFunc(c.preferred, func(r Replica) bool { return r.Site != home.Site })
		if abroad < 0 { // its replica has been removed
			abroad = len(c.preferred)
		}
		go c.tryMove(l, c.preferred[rand.N(abroad)], fastEnough)
		// The site that won the search need not be the nearest.
		for _, r := range c.standbys() {
			if !idle && r.Site != home.Site && r.Site != l.replica.Site {
				go c.tryMove(l, r, func(ping time.Duration) bool { return ping+margin/3 < c.waits.lately() })
			}
		}
	}
}

// tryMove moves to a replica if it orders a ping in a time that is good enough.
func (c *Client) tryMove(from *link, to Replica, good func(time.Duration) bool) {
	ctx, cancel := context.WithTimeout(c.ctx, moveEvery)
	defer cancel()
	began := time.Now()
	l, err := c.ask(ctx, to, c.justPing)
	c.mu.Lock()
	defer c.unlock()
	switch {
	case err == nil && c.current == from && good(time.Since(began)):
		c.moveTo(l)
	case err != nil && err.Code == api.CodeTimeout:
		l.askForPulse(silentAfter)
	}
}
