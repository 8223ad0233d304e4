package replica

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/consensus"
	"example.com/rulebook/internal/machine"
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

	mostCheckpoints = 64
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

	shown       stop   // the furthest state released in this boot
	shownBy     uint64 // a term by which that was final
	checkpoints []machine.Checkpoint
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
	if r.refusal.Code != "stopping" {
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
		r.current = r.current || r.goalTicks <= currentTicks+r.slack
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
		return r.unserved("halted", "has halted, because "+r.halt)
	case obstacle != nil:
		return obstacle
	case r.tally == nil && r.copying:
		return r.unserved("joining", "is fetching a snapshot; try another replica")
	case r.tally == nil && r.sourceless:
		return r.unserved("joining", "needs a snapshot that no replica within its reach has; try another replica. "+
			"If all say so, start the missing ones, or see `rulebook restore --help`")
	case r.tally == nil:
		return r.unserved("joining", "is loading its state; try another replica")
	case !r.current:
		return r.unserved("joining", "is catching up; try another replica")
	case r.leaderless > leaderlessTicks+r.slack:
		return r.unserved("no_majority", "reaches no leader; try another replica")
	case r.clock.agreed.Load() == 0:
		return r.unserved("no_majority", "finds no majority of clocks that agree; set them right")
	case r.leaving && !r.role.needed():
		return r.unserved("stopping", "is stopping; try another replica")
	}
	return nil
}

func (r *voting) obstacle() *Unserved {
	standings, silent := r.roster()
	stopped, split := r.outOfAction()
	switch heard := r.voters() - len(silent); {
	case heard < r.majority():
		return r.unserved("no_majority", fmt.Sprintf("reaches only %d of %d voters, and waits for %s; try another replica",
			heard, r.voters(), strings.Join(silent, ", ")))
	case !consensus.IsQuorum(standings) && len(silent) > 0 && (r.leaderless > 0 || !r.current):
		return r.unserved("no_majority", fmt.Sprintf("waits for %s: too many voters have restarted to rule out old disks. "+
			"Start the missing ones, or see `rulebook vouch --help`", strings.Join(silent, ", ")))
	case r.stalled > stalledTicks || r.pastFork != 0 && !r.anyServing() || split && heard-len(stopped) < r.majority():
		return r.unserved("no_majority", "has stopped, because no majority gets the same results. "+
			"No client saw a disputed one. See `rulebook resolve --help`")
	case heard-len(stopped) < r.majority():
		return r.unserved("no_majority", fmt.Sprintf("waits for %s: too many voters have halted. Their status says why",
			strings.Join(append(stopped, silent...), ", ")))
	}
	return nil
}

// roster returns each voter's standing, and the names of those out of reach.
func (r *Replica) roster() (standings []consensus.Standing, silent []string) {
	standings = make([]consensus.Standing, r.voters())
	for voter := 1; voter <= r.voters(); voter++ {
		switch {
		case voter == r.Self:
			standings[voter-1] = r.raft.Standing()
		case r.reachable(voter):
			standings[voter-1] = r.peers[voter].standing
		default:
			silent = append(silent, r.name(voter))
		}
	}
	return standings, silent
}

// outOfAction names the voters within reach that cannot attest, and reports
// whether a fork is the reason for any.
func (r *Replica) outOfAction() (names []string, split bool) {
	for voter, p := range r.peers {
		if r.reachable(voter) && (p.report.Split || p.report.State == status.Halted) {
			names, split = append(names, r.name(voter)), split || p.report.Split
		}
	}
	return names, split
}

func (r *Replica) anyServing() bool {
	for voter, p := range r.peers {
		if r.reachable(voter) && p.report.State == status.Serving {
			return true
		}
	}
	return false
}

func (r *Replica) state() status.State {
	switch {
	case r.halt != "":
		return status.Halted
	case r.refusal != nil:
		return status.Joining
	}
	return status.Serving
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

// Status describes the replica and its peers.
func (r *Replica) Status() status.Status {
	self, s := r.who, &r.shown
	own := status.Status{
		Name: self.Name, Site: self.Site, Address: self.Client, State: r.state(), Term: r.ordered.Term(),
		Index: s.command, Time: r.Now().UTC(),
		Layouts: map[uint32]uint64{}, Bytes: s.usage.Bytes, Receipts: s.usage.Receipts, Busy: r.own.Busy,
		Peers: []status.Peer{}, Alarms: r.alarms(), Forks: r.forksSeen,
	}
	r.role.describe(&own)
	if r.refusal != nil {
		own.Reason = r.refusal.Message
	}
	if s.catalog != nil {
		own.Version, own.Layouts = s.catalog.Active().Number, s.usage.Layouts()
		own.Digest = status.Digest{Index: s.checkpoint.Index, Value: s.checkpoint.Digest.String()}
		if m := s.catalog.Migration; m != nil {
			own.Migration = &status.Migration{
				Version: m.Version, From: m.From, To: m.To, Total: m.Total, Converted: m.Total - s.usage.Unconverted, Stuck: m.Stuck, Paused: m.Paused,
			}
		}
		own.Probation, own.Schedule = s.probation(), s.schedule()
	}
	if r.snapshot.Index != 0 {
		own.Snapshot = &status.Snapshot{Index: r.snapshot.Command, Version: r.snapshot.Version, Unconverted: r.snapshot.Unconverted}
	}
	for _, child := range r.feeder.Children() {
		own.Feeds = append(own.Feeds, status.Child{Name: child.Name, Site: child.Site, Address: child.Client})
	}
	return own
}

func (r *Replica) peerStatus(voter int) status.Peer {
	who, p := r.File.Voter(voter), &r.peers[voter]
	seen := status.Peer{Voter: voter, Name: who.Name, Site: who.Site, Address: who.Client, Reachable: r.reachable(voter), Digests: status.NotCompared}
	if !seen.Reachable {
		return seen
	}
	seen.State, seen.Index = p.report.State, p.report.Index
	seen.RoundTripMS = float64(p.roundTrip().Microseconds()) / 1000
	for _, theirs := range p.checkpoints {
		at := slices.IndexFunc(r.checkpoints, func(c machine.Checkpoint) bool { return c.Index == theirs.Index })
		if at >= 0 && theirs.Digest != (protocol.Digest{}) {
			if seen.Digests, seen.DigestIndex = status.Agreed, theirs.Index; r.checkpoints[at] != theirs {
				seen.Digests = status.Differs
			}
		}
	}
	if r.tally != nil && r.tally.Disputes(voter) {
		seen.Digests = status.Differs
	}
	return seen
}

func (r *Replica) alarms() []string {
	alarms := []string{r.forkAlarm, r.snapshotAlarm}
	if r.refusal != nil && (r.refusal.Code == "halted" || r.refusal.Code == "no_majority") {
		alarms = append(alarms, r.refusal.Message)
	}
	if r.diskIsSlow() {
		alarms = append(alarms, "its disk is slow to sync, so it will not lead")
	}
	if c := r.shown.catalog; c != nil && c.Migration != nil && c.Migration.Stuck > 0 {
		alarms = append(alarms, fmt.Sprintf("%d records could not be converted; see `rulebook upgrade --repair`", c.Migration.Stuck))
	}
	if c := r.shown.catalog; c != nil {
		alarms = append(alarms, probationAlarm(c, r.Now()), scheduleAlarm(c))
	}
	return slices.DeleteFunc(alarms, func(a string) bool { return a == "" })
}
