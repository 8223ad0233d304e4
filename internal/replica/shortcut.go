package replica

import (
	"time"

	"example.com/rulebook/internal/replica/consensus"
)

// copyRate, in bytes of state a second, covers both copying a snapshot and loading
// it. Loading is about a third of that. One core does both three times slower.
const copyRate = 80 << 20

// shortcut leaves the log for a snapshot, where that is the quicker way to catch up.
// What a stretch of the log costs depends on its upgrades and sweeps, so it is timed.
type shortcut struct {
	replayedFrom uint64 // batch; 0 unless the replica is catching up
	replayTook   time.Duration
	tried        bool // a copy that proved no use would not be of more the next time
}

func (r *Replica) weighShortcut() {
	if r.current || r.tally == nil {
		r.shortcut = shortcut{}
		return
	}
	head := r.head()
	if r.replayedFrom == 0 || r.replayedFrom > head.Index {
		r.shortcut = shortcut{replayedFrom: head.Index}
	}
	if r.working {
		r.replayTook += consensus.TickInterval
	}
	copying := time.Duration(float64(head.usage.Bytes+head.usage.ReceiptBytes) / copyRate * float64(time.Second))
	if r.Small {
		copying *= 3
	}
	cost := r.Sizes.Shortcut + copying
	if r.copying || r.replayTook <= cost/4 {
		return // one slow batch says little of the rest
	}
	// The replay goes on during the copy, so a snapshot may no longer be worth loading.
	if r.snapshot.Index > r.replayReaches(r.Sizes.Shortcut+copying/3) {
		r.Log.Info("skipping ahead to a snapshot", "from", head.command)
		r.abandonState()
		return
	}
	needed := r.replayReaches(cost) + 1
	// A view would have to wait for the whole copy, and keep all that the replay changes meanwhile.
	if _, ok := r.role.sourceOf(needed); ok && !r.tried && r.view == nil && !r.viewDue {
		r.fetch(needed)
		r.tried = r.copying
	}
}

// replayReaches returns the batch that the replay will have got to after some time, at its pace so far.
func (r *Replica) replayReaches(after time.Duration) uint64 {
	head := r.head().Index
	return head + uint64(float64(head-r.replayedFrom+1)*after.Seconds()/r.replayTook.Seconds())
}
