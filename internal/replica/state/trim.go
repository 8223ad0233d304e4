package state

import (
	"sort"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/replica/apply"
	"example.com/rulebook/internal/replica/consensus"
)

const (
	trimTicks = 50
	// entryBytes is roughly what a batch takes in the log, beside its data.
	entryBytes = 48
	// inheritedSteps is how finely the log of earlier boots can be trimmed.
	inheritedSteps = 256
)

// Trimmer drops the log behind the snapshot. It measures the log as that is saved, so what a restart or a copied snapshot passes over counts too.
type Trimmer struct {
	cfg    *Config
	keeper *Keeper

	logged     uint64 // bytes of the log at the start, and saved since
	milestones []milestone
	released   uint64 // bytes since the present state was loaded, or last was caught up
	unarchived unarchived
	trimAt     uint64 // while it is halted: the batch that the next snapshot must reach, or 0

	size uint64 // of the state, when there last was one
	// reach is the bytes of the log after the snapshot at the batch reachFrom, and lastReach what that came to for the snapshot before.
	reachFrom, reach, lastReach uint64
	fits                        uint64 // the log that the disk has room for
}

// milestone is a place at which the log may be trimmed.
type milestone struct{ index, logged uint64 }

// Inherit takes the size of the log that earlier boots have left, whose batches it takes to be of equal size.
func (t *Trimmer) Inherit(last, bytes uint64) {
	base := t.cfg.Log.Base()
	t.milestones = []milestone{{base, 0}}
	for step := uint64(1); step <= inheritedSteps; step++ {
		t.logged = bytes * step / inheritedSteps
		t.mark(base + (last-base)*step/inheritedSteps)
	}
}

func (t *Trimmer) mark(index uint64) {
	if t.logged-t.milestones[len(t.milestones)-1].logged > t.grain() {
		t.milestones = append(t.milestones, milestone{index, t.logged})
	}
}

// kept returns the bytes of the log that are not trimmed.
func (t *Trimmer) kept() uint64 { return t.logged - t.milestones[0].logged }

// Released measures how far the present state has come.
func (t *Trimmer) Released(b *apply.Batch) { t.released += uint64(b.Bytes) + entryBytes }

// Saving measures the log.
func (t *Trimmer) Saving(writes []consensus.Write) {
	for _, w := range writes {
		if w.Reset != nil {
			t.milestones = []milestone{{w.Reset.Index, t.logged}}
		}
		for _, e := range w.Entries {
			for n := len(t.milestones) - 1; n > 0 && t.milestones[n].index >= e.GetIndex(); n-- { // it replaces the log's end
				t.logged, t.milestones = t.milestones[n-1].logged, t.milestones[:n]
			}
			t.logged += uint64(len(e.GetData())) + entryBytes
			t.mark(e.GetIndex())
		}
	}
}

// Tick drops the log that no replica is likely to ask for. It takes the first batch that a child needs.
func (t *Trimmer) Tick(childrenWant func() uint64, archives Archives) {
	archivesWant := t.keepForArchives(archives)
	if t.shed(archivesWant); t.cfg.Loop.Ticks()%trimTicks != 0 {
		return
	}
	if t.keeper.phase == Halted {
		t.trimHalted()
		return
	}
	if t.trimAt = 0; !t.keeper.Live() {
		return
	}
	t.measure()
	wanted := t.wantedFrom(childrenWant())
	for len(t.milestones) > 1 {
		m, after := t.milestones[0], t.kept()
		if m.index > min(t.keeper.Snapshots.onDisk.Index, archivesWant) || after < t.least() || m.index > wanted && after < t.most() {
			return
		}
		t.cfg.Log.Trim(m.index)
		t.milestones = t.milestones[1:]
	}
}

// measure notes the state's size, and how much log passes in a snapshot's life.
func (t *Trimmer) measure() {
	t.size = t.cfg.Applier.Head().Usage.Size()
	if snapshot := t.keeper.Snapshots.onDisk.Index; snapshot != t.reachFrom {
		t.reachFrom, t.lastReach = snapshot, t.reach
		t.fits = uint64(max(int64(t.kept())+t.cfg.Disk.RoomForLog(), 0))
	}
	t.reach = t.after(t.reachFrom)
}

// after returns about how many bytes of the log follow a batch.
func (t *Trimmer) after(index uint64) uint64 {
	next := sort.Search(len(t.milestones), func(i int) bool { return t.milestones[i].index > index })
	return t.logged - t.milestones[max(next-1, 0)].logged
}

// least returns the log that stays for replicas that are away. The larger the state, the more is worth replaying to save a copy of it.
func (t *Trimmer) least() uint64 {
	return max(t.cfg.Sizes.LogKept, uint64(t.cfg.Sizes.KeptShare*float64(t.size)))
}

// most returns the log that stays for those that are present. One that copies a snapshot at
// the end of its life needs all the log since, and all that comes during the copy, for which this leaves two more lives.
func (t *Trimmer) most() uint64 {
	const lives = 3
	return max(t.cfg.Sizes.LogMost, min(lives*max(t.reach, t.lastReach), uint64(t.cfg.Sizes.MostShare*float64(t.size)), t.fits))
}

// wantedFrom lowers a batch to the first that a voter may still need: to catch
// up itself, or for whoever copies its snapshot. A voter that hears no majority wants
// its whole log, since its own snapshot may be the only other copy, and may be damaged.
func (t *Trimmer) wantedFrom(wanted uint64) uint64 {
	if t.cutOff() {
		return 0
	}
	for _, p := range t.cfg.Roster.Following() {
		if wanted = min(wanted, p.Report.Last); p.Report.State != status.Halted {
			wanted = min(wanted, p.Report.Snapshot)
		}
	}
	return wanted
}

func (t *Trimmer) cutOff() bool { return t.cfg.Roster.VotesHere() && !t.cfg.Roster.Informed() }

// trimHalted keeps a halted replica's disk from filling. It can write no snapshot,
// so it copies another replica's, which it need not be able to run, and trims up to that.
func (t *Trimmer) trimHalted() {
	if t.trimAt == 0 && t.kept() > t.least()+t.most() {
		t.trimAt = t.cfg.Log.Commit()
	}
	switch snapshots := t.keeper.Snapshots; {
	case t.trimAt == 0 || snapshots.copying:
	case snapshots.onDisk.Index < t.trimAt:
		t.keeper.fetch(t.trimAt)
	default:
		t.cfg.Log.Trim(snapshots.onDisk.Index)
		for t.trimAt = 0; len(t.milestones) > 1 && t.milestones[1].index <= snapshots.onDisk.Index; {
			t.milestones = t.milestones[1:]
		}
	}
}
