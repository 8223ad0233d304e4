package replica

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica/consensus"
)

// A disk, a backup or an archive may hold a state below release.LowestServed. The voters then replay, elect and attest as usual,
// but refuse callers until the leader has raised the level, with the same command that an operator would send.
// So the raise falls at one index, wherever each disk's log ended. journal/old-levels-are-read-and-not-served.md has the options.

const (
	// stopover is the level to which the leader goes first, from below. That raise stops no call, so only an earlier release holds it up.
	// From there an operator can set any list of relays. The next raise can stop calls, and no later one can.
	stopover = int(release.RaiseClosesRelays) - 1
	// musterFor is how long the leader waits from there on, so that it hears of the replicas and the disks that start with it.
	musterFor = 3 * time.Second
)

// outdated reports whether the released state is of a level that this binary only reads.
func (r *Replica) outdated() bool {
	c := r.Catalog()
	return c != nil && c.Level < release.LowestServed
}

// A hold is something that keeps an outdated cluster from raising itself. The zero value is none.
type hold struct {
	why string // and what to do about it
	// takesRemedies is false while an earlier release may be serving. Not even a ping passes then,
	// since a client stays with a replica that answers its pings.
	takesRemedies bool
}

// holdOnRaise is for a replica whose state is outdated.
func (r *Replica) holdOnRaise() hold {
	if earlier := r.earlierReleases(); earlier != nil {
		return hold{why: fmt.Sprintf("It changes nothing while an earlier release runs on %s. Raise the level first: "+
			"with rulebook %s on the replicas, run `rulebook level --raise %d`", strings.Join(earlier, ", "), release.Previous, release.LowestServed)}
	}
	c := r.Catalog()
	if c.Level != stopover {
		return hold{}
	}
	if len(c.Relays) == 0 && r.metObservers {
		why := "It waits, since the observers may pass on any call, and from the next level on only those that are listed. List them with `rulebook relays`"
		return hold{why: why, takesRemedies: true}
	}
	for _, d := range r.tightDisks() {
		if d.StopsAtRaise() {
			why := fmt.Sprintf("It waits, since voter %s would have new records refused from the next level on: %s. "+
				"To serve without that room, run `rulebook level --raise %d`", r.roster.Name(d.voter), d.Raised().Alarm(), stopover+1)
			return hold{why: why, takesRemedies: true}
		}
	}
	return hold{}
}

// admits lets through the commands that end a hold, and the plain ping with which a client begins.
func (h hold) admits(encoded []byte) bool {
	var c command.Envelope
	if !h.takesRemedies || c.Parse(encoded) != nil {
		return false
	}
	return c.Kind == command.KindSetRelays || c.Kind == command.KindRaiseLevel || c.Kind == command.KindPing && c.ID == command.ID{}
}

// awaitingRaise refuses commands while the state is outdated.
func (r *Replica) awaitingRaise(command []byte) *Unserved {
	if !r.outdated() || r.holdOnRaise().admits(command) {
		return nil
	}
	return r.outdatedRefusal()
}

func (r *Replica) outdatedRefusal() *Unserved {
	why := r.holdOnRaise().why
	if why == "" {
		why = "Its leader is about to raise the level"
	}
	return r.unserved(protocol.Joining, fmt.Sprintf("is at format level %d, and rulebook %s serves from level %d on. %s",
		r.Catalog().Level, release.Version, release.LowestServed, why))
}

// outdatedAlarm is empty unless the raise needs an operator, or has left nobody whose calls alone can roll faulty rules back.
func (r *Replica) outdatedAlarm() string {
	switch {
	case !r.serving():
	case r.outdated() && r.holdOnRaise().why != "":
		return r.outdatedRefusal().Message
	case !r.outdated() && r.awaitsTrust:
		return "its data was raised from a format level that trusted no caller, so faulty rules that fail some of a sole gateway's calls " +
			"are no longer rolled back. Name your gateway with `rulebook trust NAME`"
	}
	return ""
}

// awaitingOldSchedule refuses a call that could run the old version after the time of a schedule which waits behind a migration.
// Only levels 1 and 2 accepted such a schedule. No call takes longer than protocol.Grace to reach the log.
func (r *Replica) awaitingOldSchedule(cmd []byte) *Unserved {
	c := r.Catalog()
	if c == nil || !c.ScheduleAwaitsMigration() || command.KindOf(cmd) != command.KindCall || r.Now().Add(protocol.Grace).UnixNano() < c.Schedule.At {
		return nil
	}
	return r.unserved(protocol.Joining, "takes no call, since "+scheduleAlarm(c))
}

// earlierReleases names the members in reach that may be serving at a lower level. A raise would halt them, or take away their way back.
func (r *Replica) earlierReleases() (names []string) {
	for member, p := range r.roster.Following() {
		if p.Report.LowestServed < release.LowestServed {
			names = append(names, r.roster.Name(member))
		}
	}
	return names
}

// noteObservers remembers that this replica, or a member in reach, has fed any. They come and go while they start.
func (r *Replica) noteObservers() {
	r.metObservers = r.metObservers || !r.feeder.Idle() || len(r.feeder.Seekers()) > 0
	for _, p := range r.roster.Following() {
		r.metObservers = r.metObservers || p.Report.Feeds
	}
}

// tightDisks returns those of this voter, and of the others in reach.
func (r *Replica) tightDisks() (tight []voterDisk) {
	if r.Self != 0 && r.roster.VotesHere() {
		tight = append(tight, voterDisk{r.tightDisk(), r.Self})
	}
	for voter, p := range r.roster.InReach() {
		tight = append(tight, voterDisk{p.Report.Disk, voter})
	}
	return slices.DeleteFunc(tight, func(d voterDisk) bool { return d.Total == 0 })
}

// raiseOutdated is the leader's part. A raise that is ordered twice changes nothing the second time.
func (r *voting) raiseOutdated() {
	if !r.outdated() {
		r.awaitsTrust = r.awaitsTrust && (r.Catalog() == nil || len(r.Catalog().Trusted) == 0)
		return
	}
	r.awaitsTrust = true
	r.noteObservers()
	now, from := r.loop.Elapsed(), r.Catalog().Level
	if !r.mayRaise() || from < stopover {
		r.mustered = now + musterFor
	}
	if !r.mayRaise() || now < r.nextRaise || from >= stopover && now < r.mustered {
		return
	}
	r.nextRaise = now + nudgeEvery
	to := r.nextLevel()
	r.Log.Warn("raising the format level, since this release does not serve at it", "from", from, "to", to)
	raise := command.Command{Body: command.RaiseLevel{Level: uint32(to)}}
	r.intake.Admit(raise.Append(nil), func(machine.Receipt, error) {})
}

// nextLevel returns the level to which an outdated state goes. It goes no further than it must, so that the previous release can still run it.
func (r *voting) nextLevel() int {
	switch c := r.Catalog(); {
	case c.Level < stopover:
		return stopover
	case c.Active().Probation.Verdict == protocol.ProbationRunning || c.Schedule.Pending() && c.Schedule.Probation.Window > 0:
		// The levels before could take that probation, or the schedule's, for failed, on the counts that they inherit.
		return max(release.LowestServed, int(release.NoCallerLacksAPast))
	}
	return release.LowestServed
}

// mayRaise waits until the leader has released a batch of its own term, and so knows the latest state.
func (r *voting) mayRaise() bool {
	if !r.raft.Leads() || !r.serving() || r.applier.Shown().Term != r.raft.Term() {
		return false
	}
	able := consensus.SetOf(r.Self)
	for voter := range r.roster.InReach() {
		able = able.With(voter)
	}
	return r.Majority(able) && r.holdOnRaise().why == ""
}
