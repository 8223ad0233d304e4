package client

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
)

// request is a unary call, or a few of them, to be made at one replica.
type request func(context.Context, api.RulebookClient) error

// invoke makes a request at the current replica, and fails over as a command
// does. It must be safe to repeat. If it writes, an error may be Unknown.
func (c *Client) invoke(ctx context.Context, writes bool, r request) error {
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	unknown := false
	var unlisted *Error
	for tries := 1; ; tries++ {
		l, err := c.awaitLink(ctx, unlisted)
		if err == nil {
			if err = c.try(ctx, l, r); err == nil {
				return nil
			}
		}
		unknown = unknown || writes && err.Unknown
		if l == nil || !err.unserved() {
			if unknown && l != nil && !err.Unknown { // which may say that nothing was changed
				err.Message = "one try got no answer, and a later one was refused: " + err.Message
			}
			err.Unknown = unknown
			return err
		}
		if err.Code == protocol.NotRelayed {
			unlisted = err
		}
		if tries > 1 {
			sleep(ctx, backoff(tries-1))
		}
	}
}

// awaitCurrent waits for any search to end, and counts a request as waiting on the link.
func (c *Client) awaitCurrent(ctx context.Context) (*link, *Error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for ctx.Err() == nil && c.ctx.Err() == nil {
		if c.search == nil && c.current != nil {
			c.current.await(time.Now())
			c.current.requests++
			return c.current, nil
		}
		c.startSearch()
		ended := c.search.Done()
		c.mu.Unlock()
		select {
		case <-ended:
		case <-ctx.Done():
		}
		c.mu.Lock()
	}
	return nil, c.interrupted(ctx)
}

func (c *Client) try(ctx context.Context, l *link, r request) *Error {
	failure := r(ctx, l.rpc)
	c.mu.Lock()
	defer c.unlock()
	l.waiting--
	l.requests--
	if failure == nil {
		l.answeredAt = time.Now()
		return nil
	}
	err := c.explain(ctx, l, failure)
	if err.unserved() && ctx.Err() == nil {
		c.learners.note(l.replica, err)
		c.turnedAway(l, new(*err))
	}
	return err
}

// ask makes a request at one replica, once.
func (c *Client) ask(ctx context.Context, replica Replica, r request) (*link, *Error) {
	c.mu.Lock()
	l := c.linkTo(replica)
	l.lent++
	c.mu.Unlock()

	failure := r(ctx, l.rpc)

	c.mu.Lock()
	defer c.unlock()
	l.lent--
	if failure == nil {
		return l, nil
	}
	err := c.explain(ctx, l, failure)
	err.Unknown = false
	return l, err
}

// explain turns a request's failure into an Error, and drops the link if it is to blame.
func (c *Client) explain(ctx context.Context, l *link, failure error) *Error {
	c.endIfRevoked(failure)
	if refusal := api.RefusalOf(failure); refusal != nil {
		return refused(refusal)
	}
	var err *Error
	switch code := status.Code(failure); {
	case ctx.Err() != nil || c.ctx.Err() != nil:
		err = c.interrupted(ctx)
	case code == codes.DeadlineExceeded:
		err = c.timedOut(context.DeadlineExceeded)
	case code == codes.Unimplemented || code == codes.ResourceExhausted:
		return &Error{Code: api.CodeBadRequest, Message: l.unreachable(failure).Message}
	default:
		// Dropping a link ends its requests, and those know only that it was closed.
		why := cmp.Or(l.dropped, l.unreachable(failure))
		c.drop(l, why)
		err = new(*why)
	}
	err.Unknown, l.second.abandoned = true, true
	return err
}

// ping orders a command that does nothing, learns the time from it, and
// describes the version that was active.
func (c *Client) ping(ctx context.Context, rpc api.RulebookClient) (version uint32, err error) {
	asked := time.Now()
	reply, err := rpc.Ping(ctx, &api.PingRequest{})
	if err != nil {
		return 0, err
	}
	c.mu.Lock()
	c.clock.hear(reply.Time, asked, time.Now())
	c.mu.Unlock()
	return reply.Version, c.fetch(ctx, rpc, reply.Version)
}

// justPing is ping, as a request.
func (c *Client) justPing(ctx context.Context, rpc api.RulebookClient) error {
	_, err := c.ping(ctx, rpc)
	return err
}
