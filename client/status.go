package client

import (
	"context"
	"encoding/json"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/connectivity"

	"example.com/rulebook/api"
	"example.com/rulebook/api/status"
)

// Status is one replica's account of itself and of its peers.
type Status = status.Status

// Status asks the named replica, once. It needs no majority, so it works when
// nothing else does. With no name it asks every replica, and returns the first reply, which may be stale.
func (c *Client) Status(ctx context.Context, name string) (Status, error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	if name == "" {
		return c.firstStatus(ctx)
	}
	var own Status
	replica, err := c.replica(name)
	if err == nil {
		_, err = c.ask(ctx, replica, func(ctx context.Context, rpc api.RulebookClient) error { return readStatus(ctx, rpc, &own) })
	}
	if err != nil {
		return Status{}, err
	}
	return own, nil
}

// FreshStatus returns the status of a replica that has executed every command answered so far. It needs a majority.
func (c *Client) FreshStatus(ctx context.Context) (own Status, err error) {
	err = c.invoke(ctx, false, func(ctx context.Context, rpc api.RulebookClient) error {
		if _, err := rpc.Ping(ctx, &api.PingRequest{}); err != nil {
			return err
		}
		return readStatus(ctx, rpc, &own)
	})
	return own, err
}

func readStatus(ctx context.Context, rpc api.RulebookClient, own *Status) error {
	reply, err := rpc.Status(ctx, &api.StatusRequest{})
	if err != nil {
		return err
	}
	return json.Unmarshal([]byte(reply.Json), own)
}

func (c *Client) firstStatus(ctx context.Context) (Status, error) {
	type result struct {
		from Replica
		own  Status
		err  error
	}
	replicas := c.Replicas()
	results := make(chan result, len(replicas))
	for _, r := range replicas {
		go func() {
			own, err := c.statusAtSecondTry(ctx, r)
			results <- result{r, own, err}
		}()
	}
	var last result
	for range replicas {
		if last = <-results; last.err == nil || forbidden(last.err) {
			c.beginWith(last.from)
			break
		}
	}
	return last.own, last.err
}

// redialAfter is how long the search for any status waits for a first handshake with a replica.
const redialAfter = 5 * time.Second

// statusAtSecondTry dials again if that handshake hangs, since another of the name's addresses may answer.
func (c *Client) statusAtSecondTry(ctx context.Context, replica Replica) (Status, error) {
	var hung atomic.Bool
	defer time.AfterFunc(redialAfter, func() {
		c.mu.Lock()
		defer c.unlock()
		l := c.links[replica.Name]
		if l != nil && l != c.current && l.waiting == 0 && l.lent == 1 && l.second.rpc.GetState() == connectivity.Connecting {
			hung.Store(true)
			c.drop(l, l.stalled())
		}
	}).Stop()
	own, err := c.Status(ctx, replica.Name)
	if err == nil || !hung.Load() {
		return own, err
	}
	sleep(ctx, watchEvery) // in which the dialler learns of that silence
	return c.Status(ctx, replica.Name)
}

// beginWith spares a client that has yet to choose a replica the wait for silent ones, unless it has a site to keep to.
func (c *Client) beginWith(alive Replica) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current != nil || c.config.Site != "" {
		return
	}
	c.preferred = toBack(c.preferred, func(r Replica) bool { return r.Site != alive.Site })
	c.preferred = toBack(c.preferred, func(r Replica) bool { return r != alive })
	if c.search != nil {
		go c.court(c.search, []Replica{alive}, nil)
	}
}

// forbidden reports whether err is about the credentials, so that every replica would say the same.
func forbidden(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Code == api.CodeForbidden
}
