package dial

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"
)

// freshWithin is how long a look-up may take before a name's last addresses are tried instead.
const freshWithin = 200 * time.Millisecond

// names looks up host names. A look-up outlives the attempt that began it, since a resolver
// asks its second server only after five seconds, and most attempts have given up by then.
type names struct {
	lookUp func(ctx context.Context, host string) ([]string, error)

	mu     sync.Mutex
	latest map[string]*query
}

// query is one look-up of a name.
type query struct {
	began   time.Time
	first   bool     // of that name
	earlier []string // what the name stood for before

	done      chan struct{} // closed once the fields below are set
	addresses []string
	err       error
}

// ask returns the look-up of a host that is under way, and begins one if need be.
func (n *names) ask(host string) *query {
	n.mu.Lock()
	defer n.mu.Unlock()
	last := n.latest[host]
	q := &query{began: time.Now(), first: last == nil, done: make(chan struct{})}
	if last != nil {
		select {
		case <-last.done:
			q.earlier = last.addresses
		default:
			return last
		}
	}
	n.latest[host] = q
	go func() {
		defer close(q.done)
		q.addresses, q.err = n.lookUp(context.Background(), host) // the resolver has its own limits
		if failure, ok := errors.AsType[*net.DNSError](q.err); ok && !failure.IsNotFound && q.earlier != nil {
			q.addresses, q.err = q.earlier, nil
		}
	}()
	return q
}

func (n *names) resolve(ctx context.Context, host string) ([]string, error) {
	if !isName(host) {
		return []string{host}, nil
	}
	q := n.ask(host)
	var late <-chan time.Time
	if q.earlier != nil {
		late = time.After(time.Until(q.began.Add(freshWithin)))
	}
	select {
	case <-q.done:
		return q.addresses, q.err
	case <-late:
		return q.earlier, nil
	case <-ctx.Done():
		return nil, unanswered(ctx, host)
	}
}

func (n *names) learn(ctx context.Context, host string) error {
	if !isName(host) {
		return nil
	}
	if q := n.ask(host); q.first {
		select {
		case <-q.done:
			return q.err
		case <-ctx.Done():
			return unanswered(ctx, host)
		}
	}
	return nil
}

func isName(host string) bool {
	_, err := netip.ParseAddr(host)
	return host != "" && err != nil
}

func unanswered(ctx context.Context, host string) error {
	return fmt.Errorf("no name server has answered for %s: %w", host, ctx.Err())
}
