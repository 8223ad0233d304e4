package replica

import (
	"time"

	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/replica/consensus"
)

// loadRate, in bytes of state a second, is how fast a snapshot is loaded, and at
// best how fast it is copied. One core does both three times slower.
const loadRate = 500 << 20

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
	loading := time.Duration(float64(head.usage.Bytes+head.usage.ReceiptBytes) / loadRate * float64(time.Second))
	if r.Small {
		loading *= 3
	}
	cost := r.Sizes.Shortcut + 2*loading
	if r.copying || r.replayTook <= cost/4 {
		return // one slow batch says little of the rest
	}
	// The replay goes on during the copy, so a snapshot may no longer be worth loading.
	if r.snapshot.Index > r.replayReaches(r.Sizes.Shortcut+loading) {
		r.Log.Info("skipping ahead to a snapshot", "from", head.command)
		r.abandonState()
		return
	}
	// A view would have to wait for the whole copy, and keep all that the replay changes meanwhile.
	if r.tried || r.view != nil || r.viewDue {
		return
	}
	if from, offered := r.role.sourceOf(r.replayReaches(cost) + 1); offered != 0 {
		r.tried = true
		r.race(from, time.Duration(float64(offered-head.Index)/r.replayPace()*float64(time.Second)))
	}
}

// race copies a snapshot that the replay will reach within some time. Only trying shows
// how fast the network is, so a copy that would lose is given up.
func (r *Replica) race(from cluster.Replica, within time.Duration) {
	r.Log.Info("fetching a snapshot", "from", from.Name, "within", within.Round(time.Millisecond))
	r.copy(func() error { return r.Disk.FetchSnapshot(from, within) }, func(err error) {
		if err != nil {
			r.Log.Info("gave up a snapshot, and goes on replaying", "why", err)
		}
	})
}

// replayPace is in batches a second.
func (r *Replica) replayPace() float64 {
	return float64(r.head().Index-r.replayedFrom+1) / r.replayTook.Seconds()
}

// replayReaches returns the batch that the replay will have got to after some time, at its pace so far.
func (r *Replica) replayReaches(after time.Duration) uint64 {
	return r.head().Index + uint64(r.replayPace()*after.Seconds())
}
