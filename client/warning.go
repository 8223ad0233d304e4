package client

// A replica that stands still cannot say so, and a client's own timers must allow for the distance to the leader.
// The replica's neighbours notice far sooner. So the client asks its standbys to warn it, and moves to the first that does.

// watch is the site whose voters a link's replica warns of.
type watch struct {
	site string
	sent bool
}

func (l *link) watchSite(site string) {
	if site != l.watch.site && !l.replica.Observer {
		l.watch = watch{site: site}
		l.signal()
	}
}

// takeWatch returns the site to name in the next message, if any.
func (l *link) takeWatch() string {
	if l.watch.sent {
		return ""
	}
	l.watch.sent = true
	return l.watch.site
}

// heedWarning leaves a replica that stands still. Requests stay with it, since it will most likely go on in a moment.
func (c *Client) heedWarning(from *link, replica string) {
	still := c.links[replica]
	if still == nil || still == from || from.noVoter || c.learners.avoids(from.replica) {
		return
	}
	if still == c.current {
		c.moveTo(from)
	}
	if still != c.current {
		c.takeCallsFrom(still)
	}
}
