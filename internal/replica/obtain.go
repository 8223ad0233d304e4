package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/attest"
	"example.com/rulebook/internal/replica/consensus"
)

const fetchRetryTicks = 20

// obtaining gets a state, from the replica's own snapshot or from a copy of another's.
type obtaining struct {
	loading bool
	emptied int // the era whose state was last freed

	fetchAt       int // tick
	fetchFailures int
	sourceless    bool // nobody within reach had the snapshot that it last wanted
}

// obtainState loads the snapshot if there is no state, and fetches one first
// if the one on the disk will not do.
func (r *Replica) obtainState() {
	if r.copying || r.loading {
		return
	}
	if r.tally == nil && !r.working && r.emptied != r.era {
		r.emptied = r.era
		r.World.Do(MachineLane, func() func() { r.executor.close(); return nil })
	}
	needed := r.role.snapshotWanted()
	stateless := r.tally == nil && r.halt == ""
	if stateless {
		needed = max(needed, r.ordered.Base(), r.pastFork, 1)
	}
	switch {
	case r.snapshot.Index < needed:
		r.fetch(needed)
	case stateless && !r.working:
		r.load()
	}
}

func (r *Replica) load() {
	meta, began := r.snapshot, r.World.Elapsed()
	r.loading, r.sourceless = true, false
	r.work(func() yield {
		state, err := r.Disk.ReadSnapshot()
		if err != nil {
			return yield{halt: err}
		}
		defer state.Close()
		y := r.executor.load(state, meta.Position)
		if y.halt != nil {
			// Only the file's checksums can prove damage, so they have the last word.
			_, err := io.Copy(io.Discard, state)
			y.halt = cmp.Or(err, y.halt)
		}
		return y
	}, func(y yield) {
		r.loading = false
		switch _, unable := errors.AsType[*machine.Halt](y.halt); {
		case unable:
			r.haltBecause(haltReason(y.halt))
		case errors.Is(y.halt, consensus.ErrDamaged):
			r.Log.Error("the snapshot is damaged; setting it aside to fetch another", "error", y.halt)
			r.copy(r.Disk.DiscardSnapshot, func(err error) {
				if err != nil {
					r.haltBecause(haltReason(errors.Join(y.halt, err)))
				}
			})
		case y.halt != nil && r.Disk.Snapshot() != meta:
			r.noteSnapshot() // it proved damaged while a peer was copying it
		case y.halt != nil:
			r.haltBecause(fmt.Sprintf("it cannot load its snapshot: %v. That proves no damage, so the snapshot was kept. "+
				"Start it again with the rulebook that wrote the snapshot, and replace the disk if an I/O error lasts", y.halt))
		default:
			r.Log.Info("snapshot loaded", "index", meta.Command, "version", meta.Version, "took", r.World.Elapsed()-began)
			r.stops, r.tally = y.stops, attest.NewTally(r.voters(), y.stops[0].Attestation, meta.Decided)
			r.pastFork, r.milestones = 0, []milestone{{meta.Index, r.logged}}
			r.publish(r.released())
			r.compile(y.staged)
		}
	})
}

func (r *Replica) fetch(needed uint64) {
	if r.ticks < r.fetchAt {
		return
	}
	from, offered := r.role.sourceOf(needed)
	if r.sourceless = offered == 0; r.sourceless {
		return
	}
	r.Log.Info("fetching a snapshot", "from", from.Name)
	r.copy(func() error { return r.Disk.FetchSnapshot(from, 0) }, func(err error) {
		r.fetchAt = r.ticks + fetchRetryTicks
		if err == nil {
			r.fetchFailures, r.snapshotAlarm = 0, ""
			return
		}
		r.fetchFailures++
		r.snapshotAlarm = fmt.Sprintf("fetching a snapshot from %s failed, and will be tried again: %v", from.Name, err)
		r.Log.Warn("fetching a snapshot failed", "from", from.Name, "error", err)
	})
}
