package replica

import (
	"fmt"
	"slices"
	"strings"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/replica/consensus"
)

// A few old disks can be all the voters that the cluster once had. This file keeps them from forming a second ledger, by rule 19 of
// package consensus.
//
// Only the voter that counts a quorum needs the evidence. It has shaken hands with every boot that it counts, and so has had all their lists.

// checkSuperseded runs at every tick, before the log can be asked to elect or to prove anybody.
func (r *voting) checkSuperseded() {
	r.laterVoters = nil
	for _, l := range r.Book.Lists() {
		if r.lacksChangeIn(l) && (r.laterVoters == nil || l.After(r.laterVoters.Revision)) {
			r.laterVoters = &l
		}
	}
	if r.raft.SetSuperseded(r.laterVoters != nil); r.laterVoters != nil && r.reachesLaterLog() {
		r.raft.LeaveFounding()
	}
}

// reachesLaterLog reports whether one of the later voters has a longer log. This one's campaign would not ask it, and so never find that out.
func (r *voting) reachesLaterLog() bool {
	for member, p := range r.roster.Following() {
		votes := member <= len(r.laterVoters.Members) && r.laterVoters.Members[member-1].Stage.Votes()
		if votes && !r.raft.Voters().Has(member) && p.Voice.Standing > consensus.Blank && p.Report.Last > r.raft.Last() {
			return true
		}
	}
	return false
}

// lacksChangeIn reports whether a list has settled a change of voters that the log does not hold.
// An override may have lost the changes of an earlier history, so those count for nothing. Those of a later history do count, although
// it may have been abandoned: the log cannot tell, and a needless wait is the lesser harm.
func (r *voting) lacksChangeIn(l voters.List) bool {
	era := uint64(consensus.EraOf(r.raft.Position(r.raft.Last()).Term))
	if l.Era < era || r.hasExecuted(l) || r.knowsOfLaterThan(l) {
		return false
	}
	counted := r.raft.Voters()
	for i, m := range l.Members {
		if m.Stage == voters.Voter && !counted.Has(i+1) || m.Stage == voters.Removed && counted.Has(i+1) {
			return true
		}
	}
	return false
}

// hasExecuted reports whether the log is known to hold a list, so that its rolls differ only because they are later.
func (r *voting) hasExecuted(l voters.List) bool {
	return r.keeper.Live() && r.applier.Head().Catalog.Voters.Changes >= l.Changes
}

// knowsOfLaterThan spares a replica the wait for its state, when a list is merely stale.
func (r *voting) knowsOfLaterThan(l voters.List) bool {
	return slices.ContainsFunc(r.Book.Lists(), func(other voters.List) bool { return other.Era == l.Era && other.After(l.Revision) })
}

// supersededObstacle is for a voter that has no leader, and whose log would name the wrong voters to wait for.
func (r *voting) supersededObstacle() *Unserved {
	var silent []string
	for i, m := range r.laterVoters.Members {
		if i+1 != r.Self && m.Stage.Votes() && !r.roster.Reachable(i+1) {
			silent = append(silent, m.Name)
		}
	}
	const why = "the voters have changed, and this disk is empty or from before that"
	if silent != nil {
		waits := "waits for " + strings.Join(silent, ", ")
		if all := len(r.laterVoters.Voting()); 2*len(silent) >= all {
			waits = fmt.Sprintf("reaches only %d of %d voters, and %s", all-len(silent), all, waits)
		}
		return r.unserved(protocol.NoMajority, fmt.Sprintf("%s: %s. Start the missing ones. If they are gone for good, see `rulebook salvage --help`", waits, why))
	}
	return r.unserved(protocol.NoMajority, fmt.Sprintf("waits for a leader with a later disk: %s. "+
		"If none is elected, put the real disks back, or see `rulebook salvage --help`", why))
}
