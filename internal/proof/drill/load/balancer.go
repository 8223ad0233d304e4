package load

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
)

const (
	probeEvery  = 100 * time.Millisecond
	probeWithin = 500 * time.Millisecond
	dialWithin  = 5 * time.Second
	// A standard connection that was opened during a failover is closed once it has been idle for this long.
	idleWithin = 20 * time.Second
)

// balancer tells one site's HTTP callers which replicas to use. Like a load
// balancer's health check, it knows only what each replica says at /readyz.
type balancer struct {
	site            string
	targets         []*target
	dial, dialProbe dialer
	callers         atomic.Int32
}

// target is a replica, as a balancer sees it.
type target struct {
	client.Replica
	credentials *tls.Config
	ready       atomic.Bool
	// Requests are sent within a spell, which ends when the replica is found
	// not to be answering while another is ready. They are then sent again elsewhere.
	spell atomic.Pointer[spell]
}

type spell struct {
	context.Context
	end context.CancelFunc
}

// newBalancer returns one that probes until ctx ends.
func newBalancer(ctx context.Context, config client.Config, dial, dialProbe dialer) *balancer {
	b := &balancer{site: config.Site, dial: dial, dialProbe: dialProbe}
	for _, replica := range config.Replicas {
		t := &target{Replica: replica, credentials: config.Credentials.ClientTLS(replica.Name)}
		t.ready.Store(true)
		t.beginSpell(ctx)
		b.targets = append(b.targets, t)
	}
	for _, t := range b.targets {
		go b.watch(ctx, t)
	}
	return b
}

func (t *target) beginSpell(ctx context.Context) {
	next := new(spell)
	next.Context, next.end = context.WithCancel(ctx)
	if last := t.spell.Swap(next); last != nil {
		last.end()
	}
}

func (b *balancer) watch(ctx context.Context, t *target) {
	probes := &route{target: t, life: ctx, dial: b.dialProbe}
	for tick := time.Tick(probeEvery); ctx.Err() == nil; <-tick {
		ready, answering := probes.probe(ctx)
		t.ready.Store(ready)
		if !answering && slices.ContainsFunc(b.targets, func(other *target) bool { return other.ready.Load() }) {
			t.beginSpell(ctx)
		}
	}
}

// routes returns a new caller's routes, best first: its own site's replicas, and then
// each other site's. Successive callers start at different replicas of each site.
func (b *balancer) routes(ctx context.Context) []*route {
	turn, sites := int(b.callers.Add(1)), []string{b.site}
	for _, t := range b.targets {
		if !slices.Contains(sites, t.Site) {
			sites = append(sites, t.Site)
		}
	}
	var routes []*route
	for _, site := range sites {
		local := slices.DeleteFunc(slices.Clone(b.targets), func(t *target) bool { return t.Site != site })
		for i := range local {
			routes = append(routes, &route{target: local[(turn+i)%len(local)], life: ctx, dial: b.dial})
		}
	}
	return routes
}

// route is one caller's HTTP/2 connection to one replica, which is opened when it is needed.
type route struct {
	*target
	life context.Context // closes it
	dial dialer

	mu     sync.Mutex
	latest *opening
}

// opening is an attempt to connect, which all the requests that need it share.
type opening struct {
	ended chan struct{}
	conn  connection
	err   error
}

func (d *opening) over() bool {
	select {
	case <-d.ended:
		return true
	default:
		return false
	}
}

func (d *opening) failed() bool { return d.over() && (d.err != nil || d.conn.Err() != nil) }

// attempt returns the latest attempt to connect, or a new one if that has failed.
func (r *route) attempt() *opening {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.latest == nil || r.latest.failed() {
		r.latest = &opening{ended: make(chan struct{})}
		go r.open(r.latest)
	}
	return r.latest
}

func (r *route) connect(ctx context.Context) (connection, error) {
	d := r.attempt()
	select {
	case <-d.ended:
		return d.conn, d.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// errUnsent marks the failure of an exchange that never had a connection.
var errUnsent = errors.New("there is no connection")

// start never blocks. It takes a goroutine only to wait for a connection.
func (r *route) start(x *exchange) {
	if d := r.attempt(); d.over() && d.err == nil {
		d.conn.start(x)
		return
	}
	go func() {
		ctx, cancel := context.WithDeadline(x.ctx, x.deadline)
		defer cancel()
		if conn, err := r.connect(ctx); err == nil {
			conn.start(x)
		} else {
			x.done(response{}, fmt.Errorf("%w: %w", errUnsent, err))
		}
	}()
}

func (r *route) open(d *opening) {
	defer close(d.ended)
	ctx, cancel := context.WithTimeout(r.life, dialWithin)
	defer cancel()
	if d.conn, d.err = r.dial(ctx, r.Address, r.credentials); d.err == nil {
		context.AfterFunc(r.life, func() { d.conn.Close() })
	}
}

// probe asks /readyz. A replica that only sends callers elsewhere still answers the calls that it has.
func (r *route) probe(ctx context.Context) (ready, answering bool) {
	ended := make(chan struct{})
	r.start(&exchange{ctx: ctx, deadline: time.Now().Add(probeWithin), path: "/readyz", done: func(got response, err error) {
		var refusal client.Error
		json.Unmarshal(got.body, &refusal)
		ready = err == nil && got.status == http.StatusOK
		answering = ready || refusal.Code == api.CodeOverloaded
		close(ended)
	}})
	<-ended
	return ready, answering
}
