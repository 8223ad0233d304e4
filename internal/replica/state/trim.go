package state

import (
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/replica/apply"
	"example.com/rulebook/internal/replica/consensus"
)

const (
	trimTicks = 50
	// entryBytes is roughly what a batch takes in the log, beside its data.
	entryBytes = 48
)

// Trimmer drops the log behind the snapshot.
type Trimmer struct {
	cfg    *Config
	keeper *Keeper

	logged     uint64 // bytes released in this boot
	inherited  uint64 // bytes from earlier boots, which lie before the first milestone
	milestones []milestone

	// While it is halted:
	unexecuted uint64 // bytes saved since the log was last trimmed
	trimAt     uint64 // the batch that the next snapshot must reach, or 0
}

// milestone is a place at which the log may be trimmed.
type milestone struct{ index, logged uint64 }

func (t *Trimmer) startAt(index uint64) { t.milestones = []milestone{{index, t.logged}} }

// Inherit counts the log of earlier boots towards LogMost, or each restart would let an archive hold as much again.
func (t *Trimmer) Inherit(bytes uint64) { t.inherited = bytes }

// kept returns the bytes of the log that the present state has released, and that are not trimmed.
func (t *Trimmer) kept() uint64 { return t.logged - t.milestones[0].logged }

// Released measures the log as it is released.
func (t *Trimmer) Released(b *apply.Batch) {
	t.logged += uint64(b.Bytes) + entryBytes
	if t.logged-t.milestones[len(t.milestones)-1].logged > t.cfg.Sizes.LogKept/16 {
		t.milestones = append(t.milestones, milestone{b.Index, t.logged})
	}
}

// Saving measures the log that a halted replica goes on saving.
func (t *Trimmer) Saving(writes []consensus.Write) {
	if t.keeper.phase != Halted {
		return
	}
	for _, w := range writes {
		for _, e := range w.Entries {
			t.unexecuted += uint64(len(e.GetData())) + entryBytes
		}
	}
}

// Tick drops the log that no replica is likely to ask for. It takes the first batch that a child or an archive needs.
func (t *Trimmer) Tick(readersWant func() uint64) {
	if t.cfg.Loop.Ticks()%trimTicks != 0 {
		return
	}
	if t.keeper.phase == Halted {
		t.trimHalted()
		return
	}
	if t.unexecuted, t.trimAt = 0, 0; !t.keeper.Live() {
		return
	}
	wanted, sizes := t.wantedFrom(readersWant()), t.cfg.Sizes
	for len(t.milestones) > 1 {
		m, after := t.milestones[0], t.kept()
		if m.index > t.keeper.Snapshots.onDisk.Index || after < sizes.LogKept || m.index > wanted && after+t.inherited < sizes.LogMost {
			return
		}
		t.cfg.Log.Trim(m.index)
		t.milestones, t.inherited = t.milestones[1:], 0
	}
}

// wantedFrom lowers a batch to the first that a voter may still need: to catch
// up itself, or for whoever copies its snapshot. A voter that hears no majority wants
// its whole log, since its own snapshot may be the only other copy, and may be damaged.
func (t *Trimmer) wantedFrom(wanted uint64) uint64 {
	if t.cfg.Roster.VotesHere() && !t.cfg.Roster.Informed() {
		return 0
	}
	for _, p := range t.cfg.Roster.Following() {
		if wanted = min(wanted, p.Report.Last); p.Report.State != status.Halted {
			wanted = min(wanted, p.Report.Snapshot)
		}
	}
	return wanted
}

// trimHalted keeps a halted replica's disk from filling. It can write no snapshot,
// so it copies another replica's, which it need not be able to run, and trims up to that.
func (t *Trimmer) trimHalted() {
	if t.trimAt == 0 && t.unexecuted > t.cfg.Sizes.LogMost {
		t.trimAt = t.cfg.Log.Commit()
	}
	switch snapshots := t.keeper.Snapshots; {
	case t.trimAt == 0 || snapshots.copying:
	case snapshots.onDisk.Index < t.trimAt:
		t.keeper.fetch(t.trimAt)
	default:
		t.cfg.Log.Trim(snapshots.onDisk.Index)
		t.unexecuted, t.trimAt = 0, 0
	}
}
