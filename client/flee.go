package client

import (
	"time"

	"example.com/rulebook/api"
)

// When a site is lost with its leader, no ping can be ordered until the others have elected a new one.
// The lost site's clients would then move last, and wait behind everyone else's backlog. Pulses need
// no leader. So if they show that the current replica is out of action, and that another is with the majority,
// the client moves at once, and its commands wait out the election there. Mere slowness never shows that.

// deadAfter is how long a replica may ignore requests for a pulse.
const deadAfter = 100 * time.Millisecond

// flight is a search's questions to the current replica.
type flight struct {
	askedAt time.Time
	fleeing bool
}

// sound asks the current replica for one pulse after another, during the first second of a search.
func (c *Client) sound(s *search, now time.Time) {
	l, since := c.current, now.Sub(s.askedAt)
	switch unanswered := l.heardAt.Before(s.askedAt); {
	case now.Sub(s.began) > silentAfter, since < stagger, unanswered && since < deadAfter:
	case unanswered || s.fleeing:
		s.askedAt = now
		c.flee(s)
	default:
		s.askedAt = now
		l.nudge()
	}
}

// flee asks every replica that the client is connected to whether it is with the majority.
func (c *Client) flee(s *search) {
	s.fleeing = true
	for _, l := range c.links {
		l.nudge()
	}
}

// heedPulse moves a fleeing client to the first replica with the majority that answers, which is the nearest.
func (c *Client) heedPulse(l *link, pulse *api.Pulse) {
	s := c.search
	if s == nil {
		return
	}
	// The cluster is then merely slow. If all its clients dialled more replicas, the handshakes would keep it so.
	if pulse.InMajority && len(c.links) > mostStandbys {
		s.dialAt = time.Now().Add(dialAfter)
	}
	switch {
	case l != c.current:
		if s.fleeing && pulse.InMajority && !c.learners.avoids(l.replica) {
			c.moveTo(l)
		}
	case !pulse.CutOff:
		s.fleeing = s.needsPing
	case !s.fleeing:
		c.flee(s)
	}
}

// nudge asks for a pulse, with no deadline.
func (l *link) nudge() {
	l.wantPulse = true
	l.signal()
}
