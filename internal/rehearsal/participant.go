package rehearsal

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/outcomes"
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
	Loader lifecycle.Loader // keeps its programs until the participant leaves
	Cores  int              // in all
	Memory int64            // of its machine, or 0 if that is unknown
	// Workers is the number of them that execute commands.
	Workers int
	// Aside runs work that may take seconds, so that it does not hold up commands.
	Aside func(work func())
}

// Request says what to rehearse.
type Request struct {
	Module    protocol.Hash
	Replaces  uint32
	Repair    bool
	KeepOld   bool
	Probation protocol.Terms
	Rises     outcomes.Rises
	Scheduled bool   // for some later time
	Since     uint64 // the latest of the replicas' answers to Await
	// Smallest is the voter with the least memory, which need not be one that rehearses.
	Smallest status.Machine
	// Interpret has the replica also run a sample in the other engine.
	Interpret bool
	// Job, unless it is empty, is one of the active rules' to try in place of a module. JobArgs are in JSON.
	Job, JobArgs string
}

// Refused says that the cluster would refuse the activation, so there is nothing to rehearse.
type Refused struct{ machine.Receipt }

func (r *Refused) Error() string { return r.Detail }

// A Participant is one replica's part in one rehearsal. The replica calls Cue, Show and
// Abandon. One goroutine calls Await, Run and Leave, in that order.
type Participant struct {
	host   Host
	cue    command.ID
	ctx    context.Context
	cancel context.CancelCauseFunc
	expiry *time.Timer

	shown chan *past.Scene
	scene *past.Scene

	tried, sample atomic.Uint64 // records
}

// NewParticipant returns a participant that lasts no longer than ctx.
func NewParticipant(ctx context.Context, host Host, cue command.ID) *Participant {
	p := &Participant{host: host, cue: cue, shown: make(chan *past.Scene, 1)}
	p.ctx, p.cancel = context.WithCancelCause(ctx)
	p.expiry = time.AfterFunc(startWithin, func() { p.Abandon(errors.New("it took too long")) })
	return p
}

// Cue returns the id of the ping at which the state is pinned.
func (p *Participant) Cue() command.ID { return p.cue }

// Show takes the scene, once.
func (p *Participant) Show(scene *past.Scene) { p.shown <- scene }

// Abandon makes Await or Run return soon.
func (p *Participant) Abandon(why error) { p.cancel(why) }

// Context ends when the rehearsal is abandoned, and its cause says why.
func (p *Participant) Context() context.Context { return p.ctx }

// Await waits for the scene. It returns its index, and the index after which this replica remembers every call.
func (p *Participant) Await() (index, since uint64, err error) {
	select {
	case p.scene = <-p.shown:
		return p.scene.Index(), p.scene.Since, nil
	case <-p.ctx.Done():
		return 0, 0, context.Cause(p.ctx)
	}
}

// Progress counts the records that Run has tried, of about so many. Any goroutine may call it.
func (p *Participant) Progress() (tried, of uint64) { return p.tried.Load(), p.sample.Load() }

// Run rehearses, once, and returns this replica's account for Judge. The error may be *Refused.
func (p *Participant) Run(r Request) (account *plan.Plan, err error) {
	return runJob(p, r, (*job).perform)
}

func runJob[Account any](p *Participant, r Request, perform func(*job) (*Account, error)) (account *Account, err error) {
	defer p.scene.Close()
	if r.Since < p.scene.Since {
		return nil, errors.New("it does not remember the calls that far back")
	}
	p.expiry.Reset(endWithin)
	p.host.Aside(func() {
		var j *job
		if j, err = newJob(p, r); err == nil {
			defer j.close()
			account, err = perform(j)
		}
	})
	return account, err
}

// Leave lets go of everything. The replica must show no more scenes.
func (p *Participant) Leave() {
	p.expiry.Stop()
	p.cancel(nil)
	if p.scene != nil {
		p.scene.Close()
	}
	if len(p.shown) > 0 {
		(<-p.shown).Close()
	}
}
