package replica

import (
	"slices"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/replica/state"
)

// A snapshot is taken on its source's word, with its revocations and its list of voters. So it must come from
// a voter. A learner's is the last resort, and takes an operator's vouch.

// triesEach is how often a copy from one source is attempted in a row. The second resumes the first.
const triesEach = 2

// Source is part of state.Others. It waits a moment after the first voter has been heard, or that would be the only choice.
func (r *voting) Source(needed uint64, failures int) (from cluster.Replica, snapshot uint64) {
	all := r.roster.SnapshotSources(needed, r.raft.Leader(), r.scale.batchGap)
	sources := slices.DeleteFunc(slices.Clone(all), func(member int) bool { return !r.entitled(member) })
	lastResort := failures >= triesEach*r.roster.Voters() || len(sources) == 0 && !r.voterMayOfferSnapshot()
	r.passedOver = nil
	switch {
	case lastResort && r.vouchedFor:
		sources = all
	case lastResort && len(sources) == 0:
		for _, learner := range all {
			r.passedOver = append(r.passedOver, r.roster.Name(learner))
		}
	}
	silent := len(r.roster.Silent())
	if silent >= r.roster.Voters()-1 && len(all) == 0 {
		r.aloneAt = r.loop.Ticks()
	}
	if len(sources) == 0 || r.loop.Ticks() < r.aloneAt+meetTicks && silent > 0 {
		return from, 0
	}
	voter := sources[failures/triesEach%len(sources)]
	return r.contacts.Voter(voter), r.roster.Peer(voter).Report.Snapshot
}

// voterMayOfferSnapshot reports whether it is worth waiting for one: a voter serves or is loading, or too few are up for any to serve.
func (r *voting) voterMayOfferSnapshot() bool {
	for _, p := range r.roster.InReach() {
		if p.Report.State == status.Serving || p.Report.Withheld && p.Report.State != status.Halted {
			return true
		}
	}
	return r.raft.Leader() == 0 && r.roster.Voters()-len(r.roster.Silent()) < r.roster.Majority()
}

// awaitedLearners names those whose snapshots are all that this replica could load.
func (r *voting) awaitedLearners() []string {
	if r.keeper.Phase() != state.Empty || !r.keeper.Sourceless() {
		return nil
	}
	return r.passedOver
}
