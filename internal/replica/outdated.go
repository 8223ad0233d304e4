package replica

import (
	"fmt"
	"strings"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica/consensus"
)

// A disk, a backup or an archive may hold a state below release.LowestServed. The voters then replay, elect and attest as usual,
// but refuse callers until the leader has raised the level, with the same command that an operator would send.
// So the raise falls at one index, wherever each disk's log ended. journal/old-levels-are-read-and-not-served.md has the options.

// outdated reports whether the released state is of a level that this binary only reads.
func (r *Replica) outdated() bool {
	c := r.Catalog()
	return c != nil && c.Level < release.LowestServed
}

// awaitingRaise refuses every command while the state is outdated. Not even a ping passes, since a client stays with a replica that answers its pings.
func (r *Replica) awaitingRaise() *Unserved {
	if !r.outdated() {
		return nil
	}
	what := fmt.Sprintf("is at format level %d, and rulebook %s serves from level %d on. ", r.Catalog().Level, release.Version, release.LowestServed)
	advice := fmt.Sprintf("with rulebook %s on the replicas, run `rulebook level --raise %d`", release.Previous, release.LowestServed)
	if earlier := r.earlierReleases(); earlier != nil {
		what += fmt.Sprintf("It changes nothing while an earlier release runs on %s. Raise the level first: %s", strings.Join(earlier, ", "), advice)
	} else {
		what += "A leader of this release raises it. Under an earlier one, raise it yourself: " + advice
	}
	return r.unserved(protocol.Joining, what)
}

// awaitingOldSchedule refuses a call that could run the old version after the time of a schedule which waits behind a migration.
// Only levels 1 and 2 accepted such a schedule. No call takes longer than protocol.Grace to reach the log.
func (r *Replica) awaitingOldSchedule(command []byte) *Unserved {
	c := r.Catalog()
	if c == nil || !c.ScheduleAwaitsMigration() || machine.KindOf(command) != machine.Call || r.Now().Add(protocol.Grace).UnixNano() < c.Schedule.At {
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

// raiseOutdated is the leader's part. It waits until it has released a batch of its own term, and so knows the latest state.
// A raise that is ordered twice changes nothing the second time.
func (r *voting) raiseOutdated() {
	if !r.outdated() || !r.raft.Leads() || !r.serving() || r.applier.Shown().Term != r.raft.Term() || r.earlierReleases() != nil {
		return
	}
	able := consensus.Set(0).With(r.Self)
	for voter := range r.roster.InReach() {
		able = able.With(voter)
	}
	if now := r.loop.Elapsed(); now >= r.nextRaise && r.Majority(able) {
		r.nextRaise = now + nudgeEvery
		r.Log.Warn("raising the format level, since this release serves at no lower one", "from", r.Catalog().Level, "to", release.LowestServed)
		raise := machine.Command{Kind: machine.RaiseLevel, Level: release.LowestServed}
		r.intake.Admit(raise.Append(nil), func(machine.Receipt, error) {})
	}
}
