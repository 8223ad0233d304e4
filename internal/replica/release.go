package replica

import (
	"sync/atomic"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/attest"
)

const mostCheckpoints = 64

// releases is what this replica has said of its results, to the voters and to its clients.
type releases struct {
	attested    attest.Attestation
	shown       stop   // the furthest state released in this boot
	shownBy     uint64 // a term by which that was final
	checkpoints []machine.Checkpoint

	// Those of shown, for other goroutines.
	catalog atomic.Pointer[machine.Catalog]
	index   atomic.Uint64
}

// attest tells every voter our hash at the last batch that we may vouch for.
func (r *Replica) attest() {
	if r.tally == nil {
		return
	}
	p, ok := r.raft.Attestable(r.head().Index)
	if !ok {
		return
	}
	// The state may have been released past what is saved here. The others do
	// not need our word for that, and will get it for a later batch.
	a, ok := r.tally.Own(p.Index)
	if !ok || a.Position != p || a == r.attested {
		return
	}
	r.attested = a
	for voter := 1; voter <= r.voters(); voter++ {
		if voter != r.Self {
			r.send(voter, Packet{Attestation: a})
		}
	}
	r.tally.Hear(r.Self, a)
}

// release answers the commands that a majority has attested.
func (r *Replica) release() {
	if r.tally == nil {
		return
	}
	last, _ := r.tally.Released()
	for r.released().Index < last.Index {
		r.stops[0], r.stops = stop{}, r.stops[1:]
		s := r.released()
		r.showScene(s)
		r.publish(s)
		r.noteLogged(s)
		for _, p := range s.parcels {
			r.answer(p)
		}
	}
}

// publish makes a released state the one that this replica speaks of.
func (r *Replica) publish(s *stop) {
	if s.command < r.shown.command {
		return // it is rebuilding what it had shown before
	}
	r.shown = *s
	_, r.shownBy = r.tally.Released()
	r.catalog.Store(s.catalog)
	r.index.Store(s.command)
	r.clock.floor.Store(s.time)
	if n := len(r.checkpoints); n == 0 || r.checkpoints[n-1] != s.checkpoint {
		r.checkpoints = append(r.checkpoints[max(0, n-mostCheckpoints):], s.checkpoint)
	}
}

// Catalog returns the catalog as of the last released command, or nil. Any
// goroutine may call it.
func (r *Replica) Catalog() *machine.Catalog { return r.catalog.Load() }

// Index returns that of the last released command. Any goroutine may call it.
func (r *Replica) Index() uint64 { return r.index.Load() }
