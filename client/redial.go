package client

import (
	"slices"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/dial"
)

// An address that is not one replica's may be a balancer's, or a name for several.
// A new connection to it may then be served, while the old one is refused for as long as its replica is out of service.

// A link is given up once it has refused for this long, which is more than an election takes. That grows with the outage.
const refusedFor, longestRefusal = 2 * time.Second, 15 * time.Second

var outOfService = []string{api.CodeNoMajority, api.CodeJoining, api.CodeHalted, protocol.RelayRevoked}

// considerRedial takes what came of a search's ping.
func (c *Client) considerRedial(s *search, l *link, why *Error) {
	now := time.Now()
	switch {
	case why == nil || !slices.Contains(outOfService, why.Code) || c.namesOne(l.replica):
		l.refusingSince = time.Time{}
	case l.refusingSince.Before(s.began):
		l.refusingSince = now
	case now.Sub(l.refusingSince) >= min(refusedFor+l.refusingSince.Sub(s.began)/2, longestRefusal) && l.waiting == 0 && l.lent == 0:
		if socket := l.socket.Load(); socket != nil {
			dial.Shun(*socket)
		}
		c.drop(l, why)
	}
}

// namesOne reports whether only one replica's certificate will do.
func (c *Client) namesOne(replica Replica) bool {
	own := c.credentials.Load()
	if own == nil {
		return false
	}
	_, listed := own.File.Find(replica.Name)
	return listed
}
