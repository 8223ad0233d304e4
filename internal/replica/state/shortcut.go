package state

import (
	"context"
	"errors"
	"time"

	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/replica/consensus"
)

// shortcut times a replay, since what a stretch of the log costs depends on its upgrades and sweeps.
type shortcut struct {
	from, head uint64 // batches; 0 unless the replica is catching up
	took       time.Duration
	tried      bool // a copy that proved no use would not be of more the next time
	// spent is the time that copies and shortcuts have left the replica without a state, since it was last caught up.
	// So the copy with which an empty replica begins shows what another would cost.
	spent time.Duration
}

// pace is in batches a second.
func (s *shortcut) pace() float64 { return float64(s.head-s.from+1) / s.took.Seconds() }

// reaches returns the batch that the replay will have got to after some time, at its pace so far.
func (s *shortcut) reaches(after time.Duration) uint64 {
	return s.head + uint64(s.pace()*after.Seconds())
}

// WeighShortcut leaves the log for a snapshot, where that is the quicker way to catch up. Call it at every tick.
func (k *Keeper) WeighShortcut(caughtUp bool) {
	s := &k.shortcut
	if caughtUp {
		*s = shortcut{}
		return
	}
	if !k.Live() {
		*s = shortcut{spent: s.spent}
		if s.spent > 0 || k.Phase() == Fetching {
			s.spent += consensus.TickInterval
		}
		return
	}
	head := k.cfg.Applier.Head()
	if s.from == 0 || s.from > head.Index {
		*s = shortcut{from: head.Index, spent: s.spent}
	}
	if s.head = head.Index; k.cfg.Applier.Working() {
		s.took += consensus.TickInterval
	}
	loading := k.cfg.Sizes.loading(head.Usage.Size())
	// The pace and the cost are guesses, and after each load there may be a newer snapshot. So a shortcut
	// must also save all that the earlier ones have spent, or a replica that guesses wrong would skip ahead for ever.
	cost := k.cfg.Sizes.Shortcut + 2*loading + s.spent
	if k.Snapshots.copying || s.took <= cost/4 {
		return // one slow batch says little of the rest
	}
	// The replay goes on during the copy, so a snapshot may no longer be worth loading.
	if k.Snapshots.onDisk.Index > s.reaches(k.cfg.Sizes.Shortcut+loading) {
		s.spent += consensus.TickInterval
		k.SkipAhead()
		return
	}
	// A snapshot of our own would have to wait for the whole copy, and keep all that the replay changes meanwhile.
	if s.tried || k.cfg.Loop.Ticks() < k.fetchAt || k.Snapshots.held != nil || k.Snapshots.due {
		return
	}
	if from, offered := k.source(s.reaches(cost) + 1); offered != 0 {
		s.tried = true
		k.race(from, time.Duration(float64(offered-head.Index)/s.pace()*float64(time.Second)))
	}
}

// race copies a snapshot that the replay will reach within some time. Only trying shows
// how fast the network is, so a copy that would lose is given up. One that merely breaks off is tried again.
func (k *Keeper) race(from cluster.Replica, within time.Duration) {
	log := k.cfg.Loop.Log
	log.Info("fetching a snapshot", "from", from.Name, "within", within.Round(time.Millisecond))
	k.Snapshots.copy(func() error { return k.cfg.Disk.FetchSnapshot(from, within) }, func(err error) {
		switch {
		case errors.Is(err, context.DeadlineExceeded):
			log.Info("gave up a snapshot, and goes on replaying", "why", err)
		case err != nil:
			log.Warn("fetching a snapshot failed", "from", from.Name, "error", err)
			k.shortcut.tried, k.fetchAt = false, k.cfg.Loop.Ticks()+fetchRetryTicks
			k.fetchFailures++
		default:
			k.fetchFailures = 0
		}
	})
}
