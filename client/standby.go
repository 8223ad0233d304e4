package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/rulebook/api"
)

// A replica, or the way to it, often stalls for a few hundred milliseconds: too
// briefly for a search, yet long enough to be every caller's slowest command.
// So a client keeps a connection to a second replica at the same site. When
// answers are overdue, it pings that one, and moves if the ping is on time.
// If the whole cluster is slow, so is the ping, and nothing is sent twice.
//
// It keeps a third connection to another site. When a site is lost, all of its
// clients move at once, and that is the worst time for their TLS handshakes.

// overdueMargin is added to twice the usual wait.
const overdueMargin = 15 * time.Millisecond

// noteWait follows the usual wait for an answer.
func (c *Client) noteWait(took time.Duration) {
	if c.usualWait == 0 {
		c.usualWait = took
	}
	c.usualWait += (took - c.usualWait) / 16
}

// standby returns the link to the best other replica at the current one's site,
// and opens it if need be. It returns nil if there is none.
func (c *Client) standby() *link {
	if c.current == nil || c.search != nil {
		return nil
	}
	for _, r := range c.preferred {
		if r != c.current.replica && r.Site == c.current.replica.Site {
			return c.linkTo(r)
		}
	}
	return nil
}

// keepStandbys opens the standby connections, or keeps them from being closed as idle.
func (c *Client) keepStandbys() {
	if c.current == nil || c.search != nil {
		return
	}
	c.standby()
	if away := slices.IndexFunc(c.preferred, func(r Replica) bool { return r.Site != c.current.replica.Site }); away >= 0 {
		c.linkTo(c.preferred[away])
	}
}

// glance tries the standby, once for each spell in which answers are overdue.
func (c *Client) glance(now time.Time) {
	current, limit := c.current, 2*c.usualWait+overdueMargin
	if current == nil || current.waiting == 0 || current.glanced || c.usualWait == 0 || now.Sub(current.answeredAt) < limit {
		return
	}
	current.glanced = true
	if other := c.standby(); other != nil {
		go c.tryStandby(current, other.replica, limit)
	}
}

func (c *Client) tryStandby(stalled *link, other Replica, limit time.Duration) {
	ctx, cancel := context.WithTimeout(c.ctx, limit)
	defer cancel()
	l, err := c.ask(ctx, other, func(ctx context.Context, rpc api.RulebookClient) error {
		_, err := c.ping(ctx, rpc)
		return err
	})
	c.mu.Lock()
	defer c.unlock()
	if err != nil || c.current != stalled || !stalled.glanced {
		return // any answer since would have ended the spell
	}
	if c.moveTo(l); c.current == l {
		message := fmt.Sprintf("replica %s answered while %s did not", other.Name, stalled.replica.Name)
		c.drop(stalled, &Error{Code: CodeStalled, Message: message, Retryable: true})
	}
}
