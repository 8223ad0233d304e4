package replica

import (
	"slices"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/govern"
	"example.com/rulebook/internal/replica/members"
	"example.com/rulebook/internal/replica/order"
	"example.com/rulebook/internal/replica/state"
)

// This file tells the governor what a voter knows, and carries out its plan.

// handOverTicks spaces attempts to hand over the lead, since each holds up commands.
const handOverTicks = 100

// lastRank has a learner campaign only after every voter has had a second to win.
const lastRank = 32

// standstillTicks is several times the longest pause that the governor asks of a leader.
const standstillTicks = 1000

// standstill notices a leader that has commands waiting and nothing else to do, and orders none.
// No known cause is left, but whatever it is, the next term starts afresh.
type standstill struct {
	last  uint64 // batch
	ticks int
}

func (s *standstill) tick(idleWithWork bool, last uint64) {
	if s.ticks++; !idleWithWork || last != s.last {
		*s = standstill{last: last}
	}
}

func (s *standstill) lasts() bool { return s.ticks >= standstillTicks }

// idle reports whether a leader has nothing to wait for. While no majority is fit to set the pace, any leader would wait for it to execute.
func (r *voting) idle() bool {
	last := r.raft.Last()
	return !r.applier.Working() && r.raft.Commit() == last && (r.plan.Quorum > 0 || r.settled() == last)
}

// Advice returns what the front door should tell clients. Any goroutine may call it.
func (r *Replica) Advice() *govern.Advice { return &r.advice }

// largest returns the most that one client has unanswered, here or at an observer below. What the door saw last may be long over.
func (r *Replica) largest() int {
	return max(min(r.advice.Largest(), r.intake.Waiting()), r.feeder.Largest())
}

// condition fills in the vitals that may change from one tick to the next.
// It leaves out a module that this host has been unable to run for fewer than so many ticks.
func (r *voting) condition(v *govern.Vitals, grace int) {
	v.Serving, v.Replaying = r.serving(), r.state() == status.Joining && r.keeper.Live() && r.lagging()
	v.Halted = r.keeper.Phase() == state.Halted || r.keeper.Sourceless() || r.keeper.Shortage() != ""
	v.SlowDisk, v.Reach = r.syncs.slow(), r.reach(v)
	v.NarrowLink = r.uplink.narrow(r.loop.Elapsed())
	v.Unfit, v.Ending = "", ""
	switch {
	case r.leaving:
		v.Ending = "it is stopping"
	case r.departing():
		v.Ending = "it is being removed"
	case r.standstill.lasts():
		v.Unfit = "it orders none of the commands that wait"
	case r.reads.trouble() != "":
		v.Unfit = r.reads.trouble()
	case !r.roster.VotesHere():
		v.Unfit = "it does not vote"
	case r.queue.Crowded():
		v.Unfit = "too many observers have started in its term"
	case r.compiler.Incapable(grace): // last, since an outdated voter may still lead
		v.Ending = govern.Outdated
	}
}

// reach counts the voters that this one exchanges packets with, given its own vitals.
func (r *voting) reach(own *govern.Vitals) int {
	c := govern.Cluster{Size: r.roster.Counted().Len(), Voters: r.reached[:0]}
	if r.roster.VotesHere() {
		c.Voters = append(c.Voters, govern.Voter{Vitals: *own})
	}
	for _, p := range r.roster.InReach() {
		c.Voters = append(c.Voters, govern.Voter{Vitals: p.Report.Vitals})
	}
	r.reached = c.Voters
	return c.Reach()
}

// vitals takes a reading for the next report.
func (r *voting) vitals() govern.Vitals {
	v := govern.Vitals{Waiting: r.intake.Waiting(), Queued: r.queue.Waiting(), Largest: r.largest(), Memory: r.Memory}
	v.Feeds, v.Congested = !r.feeder.Idle(), r.queue.Congested()
	r.meter.Read(r.loop.Elapsed(), &v)
	r.condition(&v, 0)
	return v
}

func (r *voting) govern() {
	own := r.roster.Own()
	c := govern.Cluster{Size: r.roster.Counted().Len(), Voters: r.voters[:0], Leader: r.raft.Leader(), Gap: r.scale.batchGap}
	c.Saving = time.Duration(r.saving) * consensus.TickInterval
	c.Fit = r.width.Fit(0)
	c.CannotRead = r.reads.trouble() != ""
	c.Committed = r.raft.Holds(consensus.Position{Term: r.raft.Term(), Index: r.raft.Commit()})
	c.Voters = append(c.Voters, govern.Voter{Vitals: own.Vitals, Number: r.Self, Site: r.who.Site, RoundTrips: own.RoundTrips})
	// Its neighbours may be no better off with a new module, and their next reports will tell.
	r.condition(&c.Voters[0].Vitals, 2*members.ReportTicks)
	for voter, p := range r.roster.Others() {
		if r.roster.Present(voter) {
			c.Voters = append(c.Voters, govern.Voter{
				Vitals: p.Report.Vitals, Number: voter, Site: r.contacts.Voter(voter).Site, RoundTrips: p.Report.RoundTrips,
				HasOldLog: r.raft.NeedsNoRead(voter),
			})
		}
	}
	if r.sweepIsDue() { // so that a new leader goes on at the same pace
		head := r.applier.Head()
		g := head.Catalog.Migration
		c.Records, c.Swept, c.Sweeping = uint64(head.Usage.Records), 1-float64(g.Left)/float64(max(g.Total, 1)), time.Duration(head.Time-g.StartedAt)
	}
	c.Compiling = r.compiler.Busy()
	c.StepsWait = r.waker.Behind() || r.sweepSteps() > r.plan.Steps/2
	last := r.plan
	r.plan, r.voters = govern.Decide(last, c), c.Voters

	var elsewhere []string
	for _, voter := range r.plan.Elsewhere {
		elsewhere = append(elsewhere, r.roster.Name(voter))
	}
	r.advice.SetBacklog(r.plan.Backlog)
	r.advice.SetUnready(r.plan.Unready)
	r.advice.SetLags(r.plan.Lags && r.roster.VotesHere()) // a learner may not call in the names of others
	r.advice.SetMajorityHeardAt(r.roster.MajorityHeardAt())
	r.advice.SetSide(r.plan.Side)
	r.noSpare = r.plan.NoSpare
	r.loop.SetCongested(r.plan.Patient)
	if r.advice.Set(r.plan.Limit, elsewhere); elsewhere != nil && last.Elsewhere == nil {
		r.Log.Info("sending clients elsewhere", "to", elsewhere)
	}
	if r.raft.Leads() && r.plan.TopSpeed > 0 && last.TopSpeed == 0 && r.plan.Quorum <= c.Size/2+1 {
		r.Log.Warn("slowing down, so that another voter can catch up")
	}
	if c.Leader == 0 && r.roster.VotesHere() {
		r.raft.SetRank(r.plan.Rank)
	} else if c.Leader == 0 {
		r.raft.SetRank(lastRank)
	}
	if r.plan.Reason != "" && r.loop.Ticks() >= r.handOverAt {
		r.Log.Info("handing over the lead", "to", r.roster.Name(r.plan.Successor), "why", r.plan.Reason)
		r.handOverAt = r.loop.Ticks() + handOverTicks + 2*r.saving
		r.raft.HandOver(r.plan.Successor)
		narrow := c.Voters[0].NarrowLink
		if narrow { // or it would give up, and fill the link again, before its queue had drained
			r.raft.Insist(handOverTicks)
		}
		if narrow || r.contacts.Voter(r.plan.Successor).Site != r.who.Site { // where a round trip is short, it gains nothing
			r.raft.Hasten(r.plan.Successor)
		}
	}
}

func (r *voting) sweeping() bool { return r.raft.Leads() && r.sweepIsDue() }

// sweepIsDue lets a drop go on however full the voters are, since it makes room.
func (r *voting) sweepIsDue() bool {
	if !r.serving() {
		return false
	}
	c := r.applier.Head().Catalog
	return c.Sweeping() && (c.Migration.Kind == lifecycle.Dropping || r.advice.Room().Admits(true))
}

// pace turns the plan into bounds for the leader's queue, by the latest attestations.
func (r *voting) pace() order.Pace {
	if !r.raft.Leads() {
		return order.Pace{}
	}
	pace := order.Pace{
		Gap: r.plan.Gap, Window: r.plan.Window, TopSpeed: r.plan.TopSpeed,
		Settled: r.settled(), Saving: time.Duration(r.saving) * consensus.TickInterval, Width: r.width,
		Distance: r.distance(),
	}
	if pace.Executed = pace.Settled; r.plan.Quorum > 0 {
		pace.Executed = r.attestedByAtLeast(r.plan.Quorum, consensus.SetOf(r.plan.Pacers...))
	}
	if r.keeper.Live() && r.raft.Holds(r.applier.Head().Position) {
		pace.Own = r.applier
	}
	return pace
}

// distance returns the round trips to the leader and to the nearest majority in reach. It leaves out queues, or a full link would be given ever more.
func (r *voting) distance() time.Duration {
	d := r.majorityDelay((*members.Peer).ShortestTrip)
	if leader := r.raft.Leader(); leader != 0 && leader != r.Self {
		d += r.roster.Peer(leader).ShortestTrip()
	}
	return d
}

// settled returns the last batch that a majority has saved and executed. A leader may know that before it has executed the batch itself.
func (r *voting) settled() uint64 {
	last := r.attestedByAtLeast(r.roster.Majority(), r.roster.Counted())
	if r.keeper.Live() {
		last = max(last, r.applier.Base().Index)
	}
	return min(last, r.raft.Last())
}

// attestedByAtLeast returns the last batch that so many of some voters have attested.
func (r *voting) attestedByAtLeast(n int, voters consensus.Set) uint64 {
	batches := make([]uint64, 0, 16)
	for voter := range voters.All() {
		batches = append(batches, r.attestedBy[voter])
	}
	if n > len(batches) {
		return 0
	}
	slices.Sort(batches)
	return batches[len(batches)-n]
}
