package state

import (
	"errors"
	"math"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica/consensus"
)

// hurryAfter is the least time from one snapshot to the next, however short of room the log is.
const hurryAfter = 200 * time.Millisecond

// sizeAt is the size of the state after a batch.
type sizeAt struct{ index, bytes uint64 }

// NoteSpace takes a measurement of the disk, and the batch of the snapshot that it counts. Growth must be reckoned from that very one,
// or it would count twice: a new file is the latest for seconds before the loop hears of it, while the old one is removed.
func (k *Keeper) NoteSpace(space status.Disk, snapshot uint64) {
	if snapshot == 0 { // A damaged one that was set aside still counts, since its replacement will be as large.
		space.Snapshot, snapshot = k.space.Snapshot, k.measured.index
	}
	k.space = space
	switch s := k.Snapshots; {
	case snapshot == s.stored.index:
		k.measured = s.stored
	case snapshot == s.begun.index:
		k.measured = s.begun
	case k.Live() && (snapshot != k.measured.index || snapshot >= k.cfg.Applier.Head().Index):
		// It was copied for being ahead of this state, and so holds all of that.
		k.measured = sizeAt{snapshot, k.cfg.Applier.Head().Usage.Size()}
	}
}

// Space returns the last one, with the present size of the state. It is zero if there was none.
func (k *Keeper) Space() status.Disk {
	if k.space.Total == 0 {
		return status.Disk{}
	}
	space := k.space
	if space.Unarchived = int64(k.Trimmer.unarchived.bytes); k.Trimmer.unarchived.Begun && k.cfg.Roster.Self() != 0 {
		space = space.Promising(int64(k.cfg.Sizes.LogMost))
		space.Unpromised = !k.Trimmer.unarchived.Binding
	}
	if k.Live() {
		usage := k.cfg.Applier.Head().Usage
		space.State, space.Uncompressed = int64(usage.Size()), usage.Uncompressed()+k.CatalogBytes()
		space.Lenient = !release.CeilingTakesPrecautions.At(k.cfg.Applier.Head().Catalog.Level)
		space.Growth = max(space.State-int64(k.measured.bytes), 0)
	}
	return space
}

// weighed is what a catalog took, when a snapshot was the last to have packed its modules.
type weighed struct {
	catalog  *lifecycle.Catalog
	snapshot uint64
	bytes    int64
}

// CatalogBytes returns what the modules and the jobs take.
func (k *Keeper) CatalogBytes() int64 {
	if !k.Live() {
		k.weighed = weighed{}
		return 0
	}
	if c, snapshot := k.cfg.Applier.Head().Catalog, k.Snapshots.onDisk.Index; c != k.weighed.catalog || snapshot != k.weighed.snapshot {
		k.weighed = weighed{c, snapshot, c.Bytes()}
	}
	return k.weighed.bytes
}

// noteFetch takes the end of a copy that the replica cannot do without. Once one has lacked room, the log gives way until one succeeds.
func (k *Keeper) noteFetch(err error) {
	k.crowdedOut = err != nil && (k.crowdedOut || errors.Is(err, consensus.ErrFull))
}

// logFits returns how much log the disk has room for, beside the next snapshot. One that it must copy may be far larger than its own.
func (k *Keeper) logFits() uint64 {
	if k.crowdedOut {
		return 0
	}
	if k.space.Total == 0 {
		return math.MaxUint64
	}
	return uint64(k.Space().LogFits())
}

// shed drops what does not fit of the log behind the snapshot, up to what stays for the archives. A replica that wants it can copy the snapshot instead.
// It does not wait for a state, since the log goes on growing while one loads.
func (t *Trimmer) shed(archived uint64) {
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

// tooSoon reports whether the last one is too recent for another before its turn.
func (s *Snapshots) tooSoon() bool {
	return s.gauge.total.age-s.begunAt < max(hurryAfter, s.took)
}

// pressed reports whether the log needs a snapshot before its turn, and one would fit.
func (s *Snapshots) pressed() bool {
	k := s.keeper
	if s.tooSoon() || k.Trimmer.kept() <= k.logFits() {
		return false
	}
	space := k.Space()
	return k.Trimmer.after(s.onDisk.Index) > uint64(space.Stretch()/2) && space.SnapshotFits()
}

// unsure reports whether a snapshot before its turn could keep new records from being refused, by showing how little room they take.
func (s *Snapshots) unsure() bool {
	k := s.keeper
	if s.alarm != "" || s.tooSoon() || k.measured.index != s.onDisk.Index {
		return false
	}
	space := k.Space()
	return space.Unsure() && space.SnapshotFits()
}
