package rehearsal

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/rehearsal/past"
)

// A caller that falls silent must not make a replica hold a scene for long.
const (
	startWithin = 30 * time.Second
	endWithin   = 10 * time.Minute
)

// Host is the replica that rehearses.
type Host struct {
	Name   string
	Loader machine.Loader // keeps its programs until the seat is left
	Cores  int            // in all
	// Workers is the number of them that execute commands.
	Workers int
	// Aside runs work that may take seconds, so that it does not hold up commands.
	Aside func(work func())
}

// Request says what to rehearse.
type Request struct {
	Module   protocol.Hash
	Replaces uint32
	Repair   bool
	Since    uint64 // the latest of the replicas' answers to Await
	// Interpret has the replica also run a sample in the other engine.
	Interpret bool
}

// Refused says that the cluster would refuse the activation, so there is nothing to rehearse.
type Refused struct{ machine.Receipt }

func (r *Refused) Error() string { return r.Detail }

// A Seat is one replica's part in one rehearsal. The replica calls Cue, Show and
// Abandon. One goroutine calls Await, Run and Leave, in that order.
type Seat struct {
	host   Host
	cue    machine.ID
	ctx    context.Context
	cancel context.CancelCauseFunc
	expiry *time.Timer

	shown chan *past.Scene
	scene *past.Scene

	tried, sample atomic.Uint64 // records
}

// NewSeat returns a seat that lasts no longer than ctx.
func NewSeat(ctx context.Context, host Host, cue machine.ID) *Seat {
	s := &Seat{host: host, cue: cue, shown: make(chan *past.Scene, 1)}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	s.expiry = time.AfterFunc(startWithin, func() { s.Abandon(errors.New("it took too long")) })
	return s
}

// Cue returns the id of the ping at which the state is pinned.
func (s *Seat) Cue() machine.ID { return s.cue }

// Show takes the scene, once.
func (s *Seat) Show(scene *past.Scene) { s.shown <- scene }

// Abandon makes Await or Run return soon.
func (s *Seat) Abandon(why error) { s.cancel(why) }

// Context ends when the seat is abandoned, and its cause says why.
func (s *Seat) Context() context.Context { return s.ctx }

// Await waits for the scene. It returns its index, and the index after which this replica remembers every call.
func (s *Seat) Await() (index, since uint64, err error) {
	select {
	case s.scene = <-s.shown:
		return s.scene.Index(), s.scene.Since, nil
	case <-s.ctx.Done():
		return 0, 0, context.Cause(s.ctx)
	}
}

// Progress counts the records that Run has tried, of about so many. Any goroutine may call it.
func (s *Seat) Progress() (tried, of uint64) { return s.tried.Load(), s.sample.Load() }

// Run rehearses, once, and returns this replica's account for Judge. The error may be *Refused.
func (s *Seat) Run(r Request) (account *plan.Plan, err error) {
	s.host.Aside(func() { account, err = s.run(r) })
	return account, err
}

func (s *Seat) run(r Request) (*plan.Plan, error) {
	defer s.scene.Close()
	if r.Since < s.scene.Since {
		return nil, errors.New("it does not remember the calls that far back")
	}
	s.expiry.Reset(endWithin)
	c, err := newCast(s, r)
	if err != nil {
		return nil, err
	}
	defer c.close()
	return c.perform()
}

// Leave lets go of everything. The replica must show no more scenes.
func (s *Seat) Leave() {
	s.expiry.Stop()
	s.cancel(nil)
	if s.scene != nil {
		s.scene.Close()
	}
	if len(s.shown) > 0 {
		(<-s.shown).Close()
	}
}
