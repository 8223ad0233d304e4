package replica

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/consensus"
)

const (
	// snapshotRate, in bytes a second, is what snapshots may cost on average.
	snapshotRate = 40 << 20
	// scrubEvery is how many snapshots an unchanged state skips before it is
	// read through all the same, to find damage.
	scrubEvery = 4
)

// snapshots writes the state to the disk.
// The snapshot lane does one thing at a time, and never while the state loads.
type snapshots struct {
	snapshot      consensus.SnapshotMeta // on disk; zero if none
	copying       bool                   // the snapshot lane is busy
	snapshotAlarm string

	scheduledAt int64 // when it last looked whether its turn had come
	skipped     int
	viewDue     bool
	view        *view
	wishes      []wish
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
	// A snapshot slows a replay, stands in the way of a shortcut, and is old from the start. So it waits unless
	// the log grows long, and even then for a sweep, which would overtake it and keep the records twice.
	if !r.current && (r.logged-r.milestones[0].logged < r.Sizes.LogMost/4 || r.head().catalog.Sweeping()) {
		return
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
