package server

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/cluster"
)

// The governor limits only calls. Everything else that a client can ask for takes processor
// time too, which the replica's loop then lacks. So each name may ask only at some pace. Requests beyond it are refused,
// since a queue would fill with those whose senders have given up. A flood of refusals or frames is read slowly.

// What a name pays, of the one second that each of its purses earns each second.
const (
	frameCost   = 10 * time.Microsecond  // a frame that starts no request, or a refusal that needs no goroutine
	handlerCost = 50 * time.Microsecond  // a request that needs one
	requestCost = 500 * time.Microsecond // a request that is no call, or a call that is refused for good
	surveyCost  = 5 * time.Millisecond   // one that asks other replicas, searches the latest writes, or writes a long document
	sheetCost   = 50 * time.Millisecond  // one that writes out a sheet
	// These are many times what the executor spends, since it is one goroutine for all names.
	sequenceCost = time.Microsecond      // each sequence that a request looks up
	outletCost   = 200 * time.Nanosecond // for a note, each byte of all the notes, which every replica hashes again
	// mostSaved is what a name that has been quiet may spend at once. A debt beyond mostOwed is forgiven.
	mostSaved, mostOwed = time.Second, time.Second
	// longestTurn is how long a request may wait for its turn.
	longestTurn = 100 * time.Millisecond
)

var tooOften = &api.Refusal{
	Code: api.CodeOverloaded, Retryable: true,
	Message: "this name makes too many requests that are not calls; try again shortly",
}

func isCall(path string) bool { return strings.HasPrefix(path, "/v1/call/") }

// costOf returns what a request costs before it is served. A call pays only once it has been refused, and a probe must not fail for another's flood.
func costOf(path string) time.Duration {
	switch {
	case isCall(path), path == "/livez", path == "/readyz":
		return 0
	case path == "/v1/survey", path == "/v1/rehearsal", path == "/v1/record", path == "/v1/openapi.json", path == "/metrics":
		return surveyCost
	case strings.HasPrefix(path, "/v1/sheets/"):
		return sheetCost
	}
	return requestCost
}

// pace is the purses of one name. A nil purse has no limit.
type pace struct {
	serving, reading, tolls *purse
	slice                   *timeSlice
	errands                 *errands
}

// paceOf sets no limit for voters and operators, who can do worse.
func (s *Server) paceOf(m cluster.Member) pace {
	if m.Role == cluster.Voter || m.Role == cluster.Operator {
		return pace{}
	}
	p, _ := s.paces.LoadOrStore(m.Name, pace{
		serving: &purse{now: time.Now}, reading: &purse{now: time.Now}, tolls: &purse{now: time.Now, overdraft: overdraft},
		slice: new(timeSlice), errands: newErrands(),
	})
	return p.(pace)
}

type purse struct {
	now       func() time.Time
	overdraft time.Duration // beyond mostOwed
	mu        sync.Mutex
	paidAt    time.Time   // when it will have earned all that it has spent
	owed      atomic.Bool // something, when it last looked. Sound calls read only this
}

func (p *purse) mayOwe() bool { return p != nil && p.owed.Load() }

// spend returns for how long the purse is then in debt. If that is above the limit, it spends nothing.
func (p *purse) spend(cost, limit time.Duration) time.Duration {
	if p == nil {
		return 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.now()
	debt := min(max(p.paidAt.Sub(now), -mostSaved)+cost, mostOwed+p.overdraft)
	if debt <= limit {
		p.paidAt = now.Add(debt)
		p.owed.Store(debt > 0)
	}
	return debt
}

// pay waits until a cost has been earned, or ctx ends. It reports whether it waited.
func (p *purse) pay(ctx context.Context, cost time.Duration) bool {
	return wait(ctx, p.spend(cost, mostOwed))
}

// awaitTurn returns nil once a request may be served. None costs more than a quiet name can pay.
func (p pace) awaitTurn(ctx context.Context, cost time.Duration) *api.Refusal {
	if cost == 0 {
		return nil
	}
	if debt := p.serving.spend(min(cost, mostSaved), longestTurn); debt > longestTurn || wait(ctx, debt) && ctx.Err() != nil {
		return tooOften
	}
	return nil
}

func wait(ctx context.Context, debt time.Duration) bool {
	if debt > 0 {
		select {
		case <-time.After(debt):
		case <-ctx.Done():
		}
	}
	return debt > 0
}

// payToRead is pay for the one goroutine that reads an HTTP connection.
func (c *conn) payToRead(cost time.Duration) {
	if cost == 0 && !c.pace.reading.mayOwe() {
		return
	}
	if began := time.Now(); c.pace.reading.pay(c.untilCut, cost) {
		c.backlog.fallBehind(c, began)
	}
}

// chargeFor has a name pay for an HTTP call that has been refused for good.
func (c *conn) chargeFor(refusal *api.Refusal) {
	if refusal != nil && !refusal.Retryable {
		c.pace.reading.spend(requestCost, mostOwed)
	}
}
