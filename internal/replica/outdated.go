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

// belowServedLevel refuses all but what an operator needs to get a schedule out of the way of the raise.
// That begins with a ping. No other passes, since a client stays with a replica that answers its pings.
func (r *Replica) belowServedLevel(command []byte) *Unserved {
	if !r.outdated() {
		return nil
	}
	switch machine.KindOf(command) {
	case machine.Ping, machine.Cancel, machine.Resume:
		if r.Catalog().ScheduleAwaitsMigration() {
			return nil
		}
	}
	return r.awaitingRaise()
}

func (r *Replica) awaitingRaise() *Unserved {
	what := fmt.Sprintf("is at format level %d, and serves once the leader has raised that to %d", r.Catalog().Level, release.LowestServed)
	if obstacle := r.obstacleToRaise(); obstacle != "" {
		what += ". " + obstacle
	}
	return r.unserved(protocol.Joining, what)
}

// obstacleToRaise says what an operator may have to do before the level can rise, or is empty.
func (r *Replica) obstacleToRaise() string {
	var old []string
	for member, p := range r.roster.Following() {
		if !p.Report.Raises {
			old = append(old, r.roster.Name(member))
		}
	}
	switch {
	case old != nil:
		return fmt.Sprintf("That waits while an earlier release runs on %s: upgrade those replicas too, or go back to that release here", strings.Join(old, ", "))
	case r.Catalog().ScheduleAwaitsMigration():
		return "That waits while a scheduled upgrade is behind the running migration, and might miss its time. " +
			"Let the migration end, with `rulebook migration resume` if it is paused, or run `rulebook cancel`"
	}
	return ""
}

// raiseOutdated is the leader's part. It waits until it has released a batch of its own term, and so knows the latest state.
// A raise that is ordered twice changes nothing the second time.
func (r *voting) raiseOutdated() {
	if !r.outdated() || !r.raft.Leads() || !r.serving() || r.applier.Shown().Term != r.raft.Term() || r.obstacleToRaise() != "" {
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
