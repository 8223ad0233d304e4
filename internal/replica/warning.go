package replica

import (
	"time"

	"example.com/rulebook/internal/replica/consensus"
)

// A voter that stands still cannot send its clients elsewhere. They keep standby connections, so the other voters warn them there.
// Its neighbours do so first. Voters further away wait for a majority's word, since a cut link looks the same to them.
// While stalls are common they also wait for longer than those last, since a client loses more by going to another site.

type warnings struct {
	given consensus.Set
	// stuck is by neighbour: the last batch that it attested, and since when this voter has been ahead of that.
	stuck [consensus.MostVoters + 1]struct {
		batch uint64
		since time.Duration
	}
}

func (r *voting) warnClients(now time.Duration) {
	w, silent := &r.warnings, r.watch.Silent()
	still := silent.Or(r.stuckNeighbours(now))
	if w.given = w.given.And(still); still == w.given || !r.watch.Watching() || !r.watch.HearsOthers() || r.plan.Elsewhere != nil {
		return
	}
	for voter := range still.Except(w.given).All() {
		if !r.watch.Neighbours().Has(voter) {
			agreed := r.suspecting(now, func(s *suspicion) bool { return s.Silent.Has(voter) })
			if r.watch.MayGoOn(voter) || agreed.Len() < r.roster.Majority() || !agreed.And(r.siteOf(voter)).Empty() {
				continue
			}
		}
		w.given = w.given.With(voter)
		r.advice.Warn(r.roster.Member(voter).Site, r.roster.Name(voter))
	}
}

// stuckNeighbours returns those that send packets but execute nothing, as when a host has taken one of their cores.
func (r *voting) stuckNeighbours(now time.Duration) (stuck consensus.Set) {
	for voter := range r.watch.Neighbours().All() {
		s, report := &r.warnings.stuck[voter], r.roster.Peer(voter).Report
		if batch := r.attestedBy[voter]; batch != s.batch || batch >= r.attestedBy[r.Self] || !r.watch.Watching() || report == nil || report.Beacon == 0 {
			s.batch, s.since = batch, now
		} else if now > s.since+r.watch.LongStall()+report.Sync {
			stuck = stuck.With(voter)
		}
	}
	return stuck
}
