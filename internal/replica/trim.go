package replica

import (
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/replica/consensus"
)

const (
	trimTicks = 50
	// entryBytes is roughly what a batch takes in the log, beside its data.
	entryBytes = 48
)

// trimming drops the log behind the snapshot.
type trimming struct {
	logged     uint64 // bytes released in this boot
	milestones []milestone

	// While it is halted:
	unexecuted uint64 // bytes saved since the log was last trimmed
	trimAt     uint64 // the batch that the next snapshot must reach, or 0
}

// milestone is a place at which the log may be trimmed.
type milestone struct{ index, logged uint64 }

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

// logWantedFrom returns the first batch that a replica may still need: to catch
// up itself, or for whoever copies its snapshot.
func (r *Replica) logWantedFrom() uint64 {
	wanted := r.feeder.Wanted()
	for voter, p := range r.peers {
		if !r.reachable(voter) {
			continue
		}
		if wanted = min(wanted, p.report.Last); p.report.State != status.Halted {
			wanted = min(wanted, p.report.Snapshot)
		}
	}
	return wanted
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
// so it copies another replica's, which it need not be able to run, and trims up to that.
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
