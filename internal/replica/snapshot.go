package replica

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"example.com/rulebook/internal/attest"
	"example.com/rulebook/internal/consensus"
	"example.com/rulebook/internal/machine"
)

const (
	// snapshotRate, in bytes a second, is what snapshots may cost on average.
	snapshotRate = 40 << 20
	// scrubEvery is how many snapshots an unchanged state skips before it is
	// read through all the same, to find damage.
	scrubEvery = 4

	fetchRetryTicks = 20
	trimTicks       = 50
)

// snapshots writes, loads and fetches the state, and trims the log behind it.
// The snapshot lane does one thing at a time, and never while the state loads.
type snapshots struct {
	snapshot consensus.SnapshotMeta // on disk; zero if none
	copying  bool                   // the snapshot lane is busy
	loading  bool
	emptied  int // the era whose state was last freed

	scheduledAt int64 // when it last looked whether its turn had come
	skipped     int
	viewDue     bool
	view        *view
	wishes      []wish

	fetchAt       int // tick
	fetchFailures int
	sourceless    bool // nobody within reach had the snapshot that it last wanted
	snapshotAlarm string

	logged     uint64 // bytes released in this boot
	milestones []milestone

	// While it is halted:
	unexecuted uint64 // bytes saved since the log was last trimmed
	trimAt     uint64 // the batch that the next snapshot must reach, or 0
}

// view is a state that will be written out once it is released.
type view struct {
	consensus.SnapshotMeta
	state *machine.Snapshot
}

// wish is a request for a snapshot that holds a given command.
type wish struct {
	command uint64
	done    func(error)
}

// entryBytes is roughly what a batch takes in the log, beside its data.
const entryBytes = 48

// milestone is a place at which the log may be trimmed.
type milestone struct{ index, logged uint64 }

// Snapshot calls done once the disk holds a snapshot at or past a released command.
func (r *Replica) Snapshot(command uint64, done func(error)) {
	r.wishes = append(r.wishes, wish{command, done})
}

// grantWishes answers the wishes that the snapshot meets, or all if it failed.
func (r *Replica) grantWishes(err error) {
	r.wishes = slices.DeleteFunc(r.wishes, func(w wish) bool {
		if err == nil && w.command > r.snapshot.Command {
			return false
		}
		w.done(err)
		return true
	})
}

func (r *Replica) noteSnapshot() {
	r.snapshot = r.Disk.Snapshot()
	r.ordered.SetSnapshot(r.snapshot)
}

// copy runs f on the snapshot lane.
func (r *Replica) copy(f func() error, then func(error)) {
	r.copying = true
	r.World.Do(SnapshotLane, func() func() {
		err := f()
		return func() {
			r.copying = false
			r.noteSnapshot()
			then(err)
		}
	})
}

// scheduleSnapshot gives each voter its own turn, by the cluster's clock, so
// that few are writing at once.
func (r *Replica) scheduleSnapshot() {
	if r.tally == nil || r.copying {
		return
	}
	if r.snapshot.Index != 0 && r.Disk.Snapshot().Index == 0 {
		r.Log.Warn("the snapshot proved damaged while it was copied; writing another")
		r.noteSnapshot()
		r.viewDue = true
	}
	if r.view != nil {
		return
	}
	if r.grantWishes(nil); len(r.wishes) > 0 {
		r.viewDue = true
	}
	period := r.Sizes.SnapshotEvery
	for usage := r.head().usage; (2*period).Seconds()*r.pace.snapshotRate <= float64(usage.Bytes+usage.ReceiptBytes); {
		period *= 2
	}
	turn := period * time.Duration(r.Self) / time.Duration(r.voters())
	if r.Self == 0 {
		turn = time.Duration(r.boot % uint64(period))
	}
	now, before := r.Now().UnixNano(), r.scheduledAt
	if r.scheduledAt = max(now, before); before == 0 || now-(now-int64(turn))%int64(period) <= before {
		return
	}
	if r.skipped++; r.head().command != r.snapshot.Command || r.skipped >= scrubEvery {
		r.viewDue, r.skipped = true, 0
	}
}

func (r *Replica) holdView(state *machine.Snapshot, at *stop) {
	r.dropView()
	r.viewDue = false
	r.view = &view{state: state, SnapshotMeta: consensus.SnapshotMeta{
		Position: at.Position, Command: at.command,
		Version: at.catalog.Active().Number, Unconverted: at.usage.Unconverted,
	}}
}

func (r *Replica) dropView() {
	if r.view != nil {
		r.view.state.Close()
		r.view = nil
	}
}

// writeSnapshot writes the view out once a majority has attested it, so every
// snapshot on any disk is fit for others to copy.
func (r *Replica) writeSnapshot() {
	v := r.view
	if v == nil || r.copying {
		return
	}
	released, decided := r.tally.Released()
	switch {
	case v.Index <= released.Index:
		v.Decided = decided
	case r.owesSnapshot(v.Index) && v.Index <= r.raft.Commit() && r.raft.Holds(v.Position):
		v.Decided = r.raft.Term()
	default:
		return
	}
	r.view = nil
	era, scrub, began := r.era, v.Index <= r.snapshot.Index, r.World.Elapsed()
	r.copy(func() (err error) {
		defer v.state.Close()
		if scrub {
			_, err = v.state.WriteTo(io.Discard)
			return err
		}
		return r.Disk.WriteSnapshot(v.SnapshotMeta, v.state)
	}, func(err error) {
		r.snapshotAlarm = ""
		r.grantWishes(err)
		switch damage, damaged := errors.AsType[*machine.Damage](err); {
		case damaged && era == r.era:
			r.damaged(damage)
		case err != nil:
			r.snapshotAlarm = fmt.Sprintf("a snapshot failed, so the log keeps growing: %v. Check this disk and its free space", err)
			r.Log.Error("snapshot failed", "error", err)
		case !scrub:
			r.Log.Info("snapshot written", "index", v.Command, "version", v.Version, "unconverted", v.Unconverted,
				"took", r.World.Elapsed()-began)
		}
	})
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
		return r.executor.load(state, meta.Position)
	}, func(y yield) {
		r.loading = false
		switch _, unable := errors.AsType[*machine.Halt](y.halt); {
		case unable:
			r.haltBecause(haltReason(y.halt))
		case y.halt != nil:
			r.Log.Error("the snapshot is damaged; setting it aside to fetch another", "error", y.halt)
			r.copy(r.Disk.DiscardSnapshot, func(err error) {
				if err != nil {
					r.haltBecause(haltReason(errors.Join(y.halt, err)))
				}
			})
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
	from, ok := r.role.sourceOf(needed)
	if r.sourceless = !ok; !ok {
		return
	}
	r.Log.Info("fetching a snapshot", "from", from.Name)
	r.copy(func() error { return r.Disk.FetchSnapshot(from) }, func(err error) {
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

// noteLogged measures the log as it is released.
func (r *Replica) noteLogged(s *stop) {
	r.logged += uint64(s.bytes) + entryBytes
	if r.logged-r.milestones[len(r.milestones)-1].logged > r.Sizes.LogKept/16 {
		r.milestones = append(r.milestones, milestone{s.Index, r.logged})
	}
}

// trimLog drops the log that no replica is likely to ask for.
func (r *Replica) trimLog() {
	if r.ticks%trimTicks != 0 {
		return
	}
	if r.halt != "" {
		r.trimHalted()
		return
	}
	if r.unexecuted, r.trimAt = 0, 0; r.tally == nil {
		return
	}
	wanted := r.logWantedFrom()
	for len(r.milestones) > 1 {
		m := r.milestones[0]
		after := r.logged - m.logged
		if m.index > r.snapshot.Index || after < r.Sizes.LogKept || m.index > wanted && after < r.Sizes.LogMost {
			return
		}
		r.ordered.Trim(m.index)
		r.milestones = r.milestones[1:]
	}
}

// noteUnexecuted measures the log that a halted replica goes on saving.
func (r *Replica) noteUnexecuted(writes []consensus.Write) {
	for _, w := range writes {
		for _, e := range w.Entries {
			r.unexecuted += uint64(len(e.GetData())) + entryBytes
		}
	}
}

// trimHalted keeps a halted replica's disk from filling. It can write no snapshot,
// so it copies a neighbour's, which it need not be able to run, and trims up to that.
func (r *Replica) trimHalted() {
	if r.trimAt == 0 && r.unexecuted > r.Sizes.LogMost {
		r.trimAt = r.ordered.Commit()
	}
	switch {
	case r.trimAt == 0 || r.copying || r.loading:
	case r.snapshot.Index < r.trimAt:
		r.fetch(r.trimAt)
	default:
		r.ordered.Trim(r.snapshot.Index)
		r.unexecuted, r.trimAt = 0, 0
	}
}
