package replica

import (
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/replica/consensus"
)

const (
	// A replica starts serving when it gets to where its peers were within
	// currentTicks, and stops when that takes behindTicks.
	currentTicks, behindTicks = 20, 100
	// leaderlessTicks is how long commands wait for an election.
	leaderlessTicks = 100

	// farBehind is in batches, of which there is about one every batchGap under load.
	farBehind = uint64(time.Second / batchGap)

	// A tick that comes later than lateTick is made up for with slack.
	lateTick  = 4 * consensus.TickInterval
	mostSlack = 100 // ticks

	slowSync       = 60 * time.Millisecond
	slowDiskFor    = 400 * time.Millisecond // of slow syncs in a row
	slowDiskMemory = 3 * time.Second
)

// health decides whether the replica answers, and whether it is fit to lead.
type health struct {
	refusal *Unserved // why it does not answer; nil if it does
	leaving bool

	current    bool   // it has caught up
	goal       uint64 // a batch that others had released
	goalTicks  int
	leaderless int // ticks

	quietUntil int // tick
	tickedAt   time.Duration
	slack      int // ticks

	savingSince time.Duration // 0 while the log lane is idle
	slowFor     time.Duration
	slowUntil   time.Duration
}

// checkStarved makes a replica that is short of processor time slower to blame
// the others for their silence, since they may share its machine or its fate.
// The slack wears off by a tick in ten.
func (r *Replica) checkStarved() {
	now := r.World.Elapsed()
	if late := now - r.tickedAt - lateTick; late > 0 && r.ticks > 1 {
		r.slack = min(r.slack+int(2*late/consensus.TickInterval), mostSlack)
	} else if r.ticks%10 == 0 {
		r.slack = max(r.slack-1, r.pace.leastSlack)
	}
	r.noteHoldUp("the loop", now-r.tickedAt)
	r.tickedAt = now
}

func (r *Replica) slackTime() time.Duration { return time.Duration(r.slack) * consensus.TickInterval }

// noteHoldUp tells the operator where a long wait came from, at most ten times a second.
func (r *Replica) noteHoldUp(what string, took time.Duration) {
	if took > lateTick && r.refusal == nil && r.ticks >= r.quietUntil {
		r.quietUntil = r.ticks + 10
		r.Log.Info("held up", "by", what, "for", took.Round(time.Millisecond))
	}
}

// checkHealth runs at every tick, and when the state is abandoned.
func (r *Replica) checkHealth() {
	r.checkCurrent()
	before := r.refusal
	if r.refusal = r.diagnose(); r.refusal == nil {
		if before != nil {
			r.Log.Info("serving", "index", r.shown.command)
		}
		return
	}
	if before == nil || before.Code != r.refusal.Code {
		r.Log.Warn("not serving", "why", r.refusal.Message)
	}
	if r.refusal.Code != protocol.Stopping {
		r.failParcels(r.refusal)
	}
}

func (r *Replica) checkCurrent() {
	furthest, ok := r.role.furthest()
	if r.tally == nil || !ok {
		r.current, r.goal = false, 0
		return
	}
	if r.goal == 0 {
		r.goal, r.goalTicks = r.ordered.Commit(), 0
	}
	released := r.released().Index
	if r.goalTicks++; released >= r.goal {
		r.current = r.current || r.goalTicks <= currentTicks+r.slack && !r.unprepared()
		r.goal, r.goalTicks = max(r.goal, furthest), 0
	}
	if r.goalTicks > behindTicks+2*r.slack || furthest > released+farBehind {
		r.current = false
	}
}

// diagnose says why the replica cannot answer, or returns nil.
func (r *Replica) diagnose() *Unserved {
	switch obstacle := r.role.obstacle(); {
	case r.halt != "":
		return r.unserved(protocol.Halted, "has halted, because "+r.halt)
	case obstacle != nil:
		return obstacle
	case r.tally == nil && r.copying:
		return r.unserved(protocol.Joining, "is fetching a snapshot; try another replica")
	case r.tally == nil && r.sourceless:
		return r.unserved(protocol.Joining, "needs a snapshot that no replica within its reach has; try another replica. "+
			"If all say so, start the missing ones, or see `rulebook restore --help`")
	case r.tally == nil:
		return r.unserved(protocol.Joining, "is loading its state; try another replica")
	case !r.current:
		return r.unserved(protocol.Joining, "is catching up; try another replica")
	case r.leaderless > leaderlessTicks+r.slack:
		return r.unserved(protocol.NoMajority, "reaches no leader; try another replica")
	case r.clock.agreed.Load() == 0:
		return r.unserved(protocol.NoMajority, "finds no majority of clocks that agree; set them right")
	case r.leaving && !r.role.needed():
		return r.unserved(protocol.Stopping, "is stopping; try another replica")
	}
	return nil
}

func (r *Replica) fit() bool {
	return r.refusal == nil && !r.leaving && !r.diskIsSlow() && !r.crowded()
}

// noteSync times a write to the log.
func (r *Replica) noteSync() {
	now := r.World.Elapsed()
	took := now - r.savingSince
	if r.noteHoldUp("the log's sync", took); took < slowSync {
		r.slowFor = 0
	} else if r.slowFor += took; r.slowFor > slowDiskFor {
		r.slowUntil = now + slowDiskMemory
	}
	r.savingSince = 0
}

func (r *Replica) diskIsSlow() bool {
	now := r.World.Elapsed()
	return now < r.slowUntil || r.savingSince != 0 && now-r.savingSince > slowDiskFor
}
