package server

import (
	"context"
	"sync"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
)

// An errand is a request that reaches the executor and is no call: a ping, a note, or a look at the state.
// The governor can slow only calls, so each name has a few places for its errands, and pays for each: see pace.go.

// errandPlaces is how many errands of one name may be under way at a replica. The rest wait for a place, in order.
const errandPlaces = 16

// errands are those of one name. A nil one has no limit.
type errands struct {
	places chan struct{}

	mu       sync.Mutex
	nextPing *sharedPing // which waits for a place
}

func newErrands() *errands { return &errands{places: make(chan struct{}, errandPlaces)} }

// begin reports whether it got a place before ctx ended.
func (e *errands) begin(ctx context.Context) bool {
	if e == nil {
		return true
	}
	select {
	case e.places <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (e *errands) end() {
	if e != nil {
		<-e.places
	}
}

// A sharedPing is ordered once for all who came before that.
type sharedPing struct {
	done    chan struct{}
	receipt machine.Receipt
	refusal *api.Refusal
}

func (p *sharedPing) order(backend Backend, then func()) {
	backend.Submit(command.Encode(command.Ping{}), func(r machine.Receipt, err error) {
		then()
		p.receipt, p.refusal = r, refusalOf(&r, err)
		close(p.done)
	})
}

// ping returns one that has yet to be ordered. All of a name's that wait take one place, so a crowd of its clients waits no longer than one.
func (e *errands) ping(backend Backend) *sharedPing {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.nextPing == nil {
		p := &sharedPing{done: make(chan struct{})}
		e.nextPing = p
		go func() {
			e.places <- struct{}{}
			e.mu.Lock()
			e.nextPing = nil
			e.mu.Unlock()
			p.order(backend, e.end)
		}()
	}
	return e.nextPing
}

// peek runs a look at the state in one of its name's places.
func peek[T any](ctx context.Context, look func(context.Context) (T, error)) (found T, _ error) {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	errands := connIn(ctx).pace.errands
	if !errands.begin(ctx) {
		return found, ctx.Err()
	}
	defer errands.end()
	return look(ctx)
}

// order submits a command that is no call, and waits for its receipt. It takes none of the places of calls, so that a client
// at its limit can still ping. It keeps an errand's place until the command is back, even if its sender has gone.
func (s *Server) order(ctx context.Context, command []byte) (*machine.Receipt, *api.Refusal) {
	from, weight := connIn(ctx), max(len(command), commandBytes)
	if refusal := s.mayOrder(from, weight); refusal != nil {
		return nil, refusal
	}
	if refusal := s.wouldCrowd(command); refusal != nil {
		return nil, refusal
	}
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	if !from.pace.errands.begin(ctx) {
		return nil, tooOften
	}
	var receipt machine.Receipt
	done := make(chan error, 1)
	from.singles.line.Take(0, weight)
	s.backend.Submit(command, func(r machine.Receipt, err error) {
		from.singles.line.Take(0, -weight)
		from.pace.errands.end()
		receipt = r
		done <- err
	})
	select {
	case err := <-done:
		return &receipt, refusalOf(&receipt, err)
	case <-ctx.Done():
		return nil, timedOut
	}
}

// orderPing is order for a ping, under a name or none.
func (s *Server) orderPing(ctx context.Context, name string) (*machine.Receipt, *api.Refusal) {
	from := connIn(ctx)
	if from.pace.errands == nil {
		return s.order(ctx, (&command.Command{By: name, Body: command.Ping{}}).Append(nil))
	}
	if refusal := s.mayOrder(from, commandBytes); refusal != nil {
		return nil, refusal
	}
	p := from.pace.errands.ping(s.backend)
	select {
	case <-p.done:
		return &p.receipt, p.refusal
	case <-ctx.Done():
	case <-time.After(answerWithin):
	}
	return nil, timedOut
}

// mayOrder takes the bytes of a command, which an operator is never refused.
func (s *Server) mayOrder(from *conn, weight int) *api.Refusal {
	switch {
	case s.stopping.Err() != nil:
		return stopping
	case from.member.Role != cluster.Operator && from.singles.line.Bytes() < weight:
		return tooMany
	case !s.mayUseLog(from):
		return disksFull()
	}
	return nil
}
