package state

import (
	"math"
	"time"

	"example.com/rulebook/api/status"
)

// hurryAfter is the least time from one snapshot to the next, however short of room the log is.
const hurryAfter = 200 * time.Millisecond

// NoteSpace takes a measurement of the disk.
func (k *Keeper) NoteSpace(space status.Disk) { k.space, k.measuredSize = space, k.Snapshots.size }

// Space returns the last one, with the present size of the state. It is zero if there was none.
func (k *Keeper) Space() status.Disk {
	if k.space.Total == 0 {
		return status.Disk{}
	}
	space := k.space
	space.Unarchived = int64(k.Trimmer.unarchived)
	if k.Live() {
		space.State = int64(k.cfg.Applier.Head().Usage.Size())
		space.Growth = max(space.State-int64(k.measuredSize), 0)
	}
	return space
}

// logFits returns how much log the disk has room for, beside the next snapshot.
func (k *Keeper) logFits() uint64 {
	if k.space.Total == 0 {
		return math.MaxUint64
	}
	return uint64(k.Space().LogFits())
}

// shed drops what does not fit of the log behind the snapshot, as far as the archives hold it. A replica that wants it can copy the snapshot instead.
// It does not wait for a state, since the log goes on growing while one loads.
func (t *Trimmer) shed(archived uint64) {
	t.unarchived = 0
	if archived < t.milestones[len(t.milestones)-1].index {
		t.unarchived = t.after(archived)
	}
	for fits := t.keeper.logFits(); t.kept() > fits && len(t.milestones) > 1; {
		next := t.milestones[1].index
		if next > min(t.keeper.Snapshots.onDisk.Index, archived) || t.cutOff() {
			return
		}
		t.cfg.Log.Trim(next)
		if t.cfg.Log.Base() < next {
			return
		}
		t.milestones = t.milestones[1:]
	}
}

// grain returns the bytes between two milestones.
func (t *Trimmer) grain() uint64 {
	usual := t.cfg.Sizes.LogKept / 16
	if t.keeper.space.Total == 0 {
		return usual
	}
	return min(usual, uint64(t.keeper.space.Stretch()/8))
}

// pressed reports whether the log needs a snapshot before its turn, and one would fit.
func (s *Snapshots) pressed() bool {
	k := s.keeper
	if s.backlog.age < max(hurryAfter, s.backlog.writing) || k.Trimmer.kept() <= k.logFits() {
		return false
	}
	space := k.Space()
	return k.Trimmer.after(s.onDisk.Index) > uint64(space.Stretch()/2) && space.Free+space.Reserve >= space.NextSnapshot()+space.Floor()
}
