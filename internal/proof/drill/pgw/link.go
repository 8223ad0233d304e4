package pgw

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/internal/proof/drill/load"
	"example.com/rulebook/internal/proof/drill/workload"
	"example.com/rulebook/internal/proof/rig/clock"
)

const (
	// A silent gateway is probed after this long, and left after as long again.
	watchdog = 400 * time.Millisecond
	// A request that a live gateway has not answered in this time goes to the next.
	answerTime = 3 * time.Second
	// Timers are looked at, and a lost gateway is dialled, this often.
	tick = 100 * time.Millisecond
	// The gateways have this long to come up before the load.
	startTime = 2 * time.Minute
)

// A conn is a connection to a gateway. Whatever its protocol, requests and answers have Diameter's form.
type conn interface {
	// send never blocks.
	send(c *call)
	// run passes on the answers until the connection ends.
	run(receive func(id uint32, answer *credit.Answer))
	close()
	// busy is the code with which the gateway says that it is too busy.
	busy() string
}

// A dialer opens a conn.
type dialer func(ctx context.Context, address string) (conn, error)

// A link holds a connection to each gateway, and sends over the first that is up.
// When a connection ends, its requests go to the next, marked as copies.
type link struct {
	open   dialer
	people workload.Population
	method *client.Method
	nchf   bool // the gateways are 5G's, which give the rules no date for a release

	// All the load's lanes send on every link. If they took mu, the reader would get one turn in a dozen, and answers would pile up.
	numbering sync.Mutex
	sessions  Sessions
	numbered  []*call // that have yet to begin
	beginning bool    // a goroutine is seeing to them

	mu     sync.Mutex
	conns  []conn           // by preference; nil while a gateway is out of reach
	calls  map[uint32]*call // by id
	lastID uint32
	closed bool
}

// A call is a request that has no answer yet.
type call struct {
	*load.Request
	id      uint32
	request *credit.Request
	done    func(load.Result)
	began   time.Time
	isCopy  bool

	again    bool      // it may have been sent before, and so is marked as a copy
	unknown  bool      // an earlier attempt may have run
	refusals int       // so far
	gateway  int       // of the last attempt
	over     conn      // that carries the attempt in progress, if any
	due      time.Time // when the next attempt is
}

func newLink(open dialer, nchf bool, people workload.Population, method *client.Method, name uint32) *link {
	return &link{open: open, nchf: nchf, people: people, method: method, calls: map[uint32]*call{}, sessions: NewSessions(uint32(name))}
}

// connect returns once every gateway is up, and keeps them so until ctx ends.
func (l *link) connect(ctx context.Context, addresses []string) error {
	if len(addresses) == 0 {
		return errors.New("there is no gateway to send to: name them with --gateway")
	}
	l.conns = make([]conn, len(addresses))
	starting, cancel := context.WithTimeout(ctx, startTime)
	defer cancel()
	for i, address := range addresses {
		conn, err := l.dial(starting, address)
		if err != nil {
			return fmt.Errorf("the gateway at %s: %w", address, err)
		}
		l.set(i, conn)
		go l.keep(ctx, i, address, conn)
	}
	go l.watchTimers(ctx)
	return nil
}

// dial tries until ctx ends, and then returns the last failure that was the gateway's own.
func (l *link) dial(ctx context.Context, address string) (_ conn, last error) {
	for {
		conn, err := l.open(ctx, address)
		if err == nil {
			return conn, nil
		}
		if clock.Wait(ctx, tick) != nil {
			return nil, cmp.Or(last, err)
		}
		last = err
	}
}

// keep serves a gateway's connection, and replaces it whenever it ends.
func (l *link) keep(ctx context.Context, gateway int, address string, conn conn) {
	for conn != nil {
		stop := context.AfterFunc(ctx, conn.close)
		conn.run(func(id uint32, answer *credit.Answer) { l.receive(conn, id, answer) })
		stop()
		l.set(gateway, nil)
		conn, _ = l.dial(ctx, address) // which fails only when ctx ends
		l.set(gateway, conn)
	}
}

// set changes a gateway's connection, and moves the requests that were on the old one.
func (l *link) set(gateway int, conn conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	old := l.conns[gateway]
	if l.conns[gateway] = conn; old != nil {
		l.retry(func(c *call) bool { return c.over == old })
	}
}

// retry sends some calls to the gateway after their last, in the order in which they began.
func (l *link) retry(wanted func(*call) bool) {
	var calls []*call
	for c := range maps.Values(l.calls) {
		if wanted(c) {
			calls = append(calls, c)
		}
	}
	slices.SortFunc(calls, func(a, b *call) int { return cmp.Compare(a.id, b.id) })
	for _, c := range calls {
		l.attempt(c, c.gateway+1)
	}
}

// firstUp returns the first gateway that is connected, going round from one of them.
func (l *link) firstUp(from int) int {
	for i := range l.conns {
		if gateway := (from + i) % len(l.conns); l.conns[gateway] != nil {
			return gateway
		}
	}
	return from % len(l.conns)
}

func (l *link) attempt(c *call, from int) {
	c.unknown = c.unknown || c.over != nil
	c.gateway = l.firstUp(from)
	if c.over, c.due = l.conns[c.gateway], time.Now(); c.over == nil {
		return
	}
	c.over.send(c)
	c.again, c.due = true, c.due.Add(answerTime)
}

// send numbers and dates a report or a charge, and sends it. Numbers leave in order.
func (l *link) send(r *load.Request, done func(load.Result)) {
	l.numbering.Lock()
	defer l.numbering.Unlock()
	r.Op = l.sessions.Next(r.Op)
	if !l.nchf || r.Op.Step != workload.Termination {
		r.Op.Made = uint32(time.Now().Unix())
	}
	r.Args = l.people.Args(r.Op)
	l.queue(&call{Request: r, done: done})
}

// sendCopy sends a request again, to another gateway than the usual one.
func (l *link) sendCopy(r *load.Request, flagged bool, done func(load.Result)) {
	l.numbering.Lock()
	defer l.numbering.Unlock()
	l.queue(&call{Request: r, done: done, again: flagged, isCopy: true})
}

func (l *link) queue(c *call) {
	l.numbered = append(l.numbered, c)
	if !l.beginning {
		l.beginning = true
		go l.beginNumbered()
	}
}

func (l *link) beginNumbered() {
	for calls := l.takeNumbered(); calls != nil; calls = l.takeNumbered() {
		for _, c := range calls {
			l.begin(c)
		}
	}
}

func (l *link) takeNumbered() []*call {
	l.numbering.Lock()
	defer l.numbering.Unlock()
	calls := l.numbered
	l.numbered, l.beginning = nil, calls != nil
	return calls
}

func (l *link) begin(c *call) {
	c.began, c.request = time.Now(), requestOf(c.Op, c.Args.(*model.CreditControlArgs))
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		go c.done(load.Failed(&client.Error{Code: client.CodeClosed}))
		return
	}
	l.lastID++
	c.id = l.lastID
	l.calls[c.id] = c
	if c.isCopy {
		l.attempt(c, l.firstUp(0)+1)
	} else {
		l.attempt(c, 0)
	}
}

func (l *link) receive(from conn, id uint32, answer *credit.Answer) {
	if c := l.settle(from, id, answer); c != nil {
		c.done(resultOf(c.request, answer, l.method))
	}
}

// settle returns the call that an answer ends, if it ends one. Any attempt's answer will do.
func (l *link) settle(from conn, id uint32, answer *credit.Answer) *call {
	l.mu.Lock()
	defer l.mu.Unlock()
	c, result := l.calls[id], answer.Result
	switch {
	case c == nil:
		return nil
	case result == diam.TooBusy:
		if c.Refused(from.busy()); c.over == from {
			c.refusals++
			c.over, c.due = nil, time.Now().Add(rand.N(tick<<min(c.refusals, 5)))
		}
		return nil
	case result == diam.UnknownSessionID, answer.Reason == "unknown_session", result != diam.Success && c.Op.Step == workload.Initial:
		l.numbering.Lock()
		l.sessions.failed(c.Op)
		l.numbering.Unlock()
	}
	delete(l.calls, id)
	return c
}

// watchTimers retries the calls that are due, and gives up those that have had their minute. When ctx ends, all have.
func (l *link) watchTimers(ctx context.Context) {
	for closed := false; !closed; {
		closed = clock.Wait(ctx, tick) != nil
		for _, c := range l.expire(closed) {
			c.done(load.Failed(&client.Error{Code: api.CodeTimeout, Retryable: true, Unknown: c.unknown || c.over != nil}))
		}
	}
}

func (l *link) expire(closed bool) (expired []*call) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = closed
	now := time.Now()
	for id, c := range l.calls {
		if closed || now.Sub(c.began) > api.DefaultLife {
			delete(l.calls, id)
			expired = append(expired, c)
		}
	}
	l.retry(func(c *call) bool { return now.After(c.due) })
	return expired
}
