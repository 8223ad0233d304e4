package replica

import (
	"cmp"
	"slices"
	"time"

	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/govern"
	"example.com/rulebook/internal/replica/order"
	"example.com/rulebook/internal/replica/wire"
)

// A takeover replaces a leader that has fallen silent, long before its lease ends. Each voter that notices tells all the others,
// and so gives its consent. Once a neighbour of the leader and any second voter have, or else a quorum, all can tell which of them should lead.
// That heir campaigns as in a hand-over, with no pre-vote. Any voter may campaign at any time, so only speed rests on this.
// See journal/taking-over.md.

const (
	// A suspicion is repeated every suspicionEvery, until suspicionFor after its last news. It lapses when a repeat is well overdue.
	suspicionEvery, suspicionLasts, suspicionFor = 20 * time.Millisecond, 45 * time.Millisecond, 200 * time.Millisecond
	// neighboursWithin is how long a voter waits for its neighbours' word.
	neighboursWithin = 2 * time.Millisecond
	// earlyEvery spaces the offers for the next term.
	earlyEvery = 5 * time.Millisecond
	// Each term adds work. So nobody takes over once terms have come faster than termEvery, by more than spareTerms.
	termEvery, spareTerms = 500 * time.Millisecond, 6
)

// Suspicion tells the other voters whom its sender finds silent.
type Suspicion struct {
	Silent consensus.Set `json:",omitzero"`
	// Consents says that it would have another leader than that of the packet's term. The other fields serve to choose one.
	Consents bool               `json:",omitempty"`
	End      consensus.Position `json:",omitzero"`  // of its log
	Rank     int                `json:",omitempty"` // see govern.Plan
	Stands   bool               `json:",omitempty"` // it would campaign
}

// suspicion is the latest from one voter.
type suspicion struct {
	Suspicion
	term uint64
	at   time.Duration
}

type takeover struct {
	suspicions [consensus.MostVoters + 1]suspicion // by voter, this one included
	newsAt     time.Duration                       // when its own last gained anything
	consentAt  time.Duration                       // since when its own has consented

	term        uint64
	termAt      time.Duration
	leader      int           // of that term, if one has been heard
	wronged     bool          // this voter led the term before, had not stood still, and has refused an heir that cannot win
	siteLostAt  time.Duration // with that leader, or 0
	termsRepaid time.Duration // when the recent terms will have been made up for
}

func (r *voting) hearSuspicion(p Packet) {
	if r.roster.Votes(p.From) && r.wouldFollow(p.From) {
		r.takeover.suspicions[p.From] = suspicion{*p.Note.Suspicion, p.Term, r.loop.Elapsed()}
	}
}

// loseSite notes that the leader's whole site is silent, which shows even while the log is idle.
func (r *voting) loseSite(leader int) {
	if r.raft.LostSite(leader); r.loop.Slack() == 0 {
		r.takeover.leader, r.takeover.siteLostAt = leader, r.loop.Elapsed()
	}
}

// keepWatch sends beacons, and acts on the others' silence. It returns how soon it wants to run again, or 0.
func (r *voting) keepWatch(now time.Duration) time.Duration {
	r.followTerm(now)
	due, wait := r.watch.Look(now, r.raft.Leader())
	for voter := range due.All() {
		r.send(voter, Packet{})
	}
	why := r.whyTakeOver(now)
	r.tellSuspicion(now, why != "")
	if why != "" {
		if r.raft.Suspect(why); r.isHeir(now) {
			r.raft.TakeOver()
		}
	}
	r.warnClients(now)
	return wait
}

func (r *voting) followTerm(now time.Duration) {
	t := &r.takeover
	if term := r.raft.Term(); term != t.term {
		t.wronged = t.leader == r.Self && term == t.term+1 && r.watch.Watching() && !r.watch.Slept(now) && !r.raft.Voted() && r.raft.Leader() == 0 && r.heirsLag(now)
		t.term, t.termAt, t.leader, t.siteLostAt = term, now, 0, 0
		t.termsRepaid = min(max(t.termsRepaid, now), now+spareTerms*termEvery) + termEvery
	}
	if leader := r.raft.Leader(); leader != 0 {
		t.leader, t.siteLostAt = leader, 0
	}
}

// heirsLag reports whether every neighbour that would replace this leader lacks a committed batch, and so cannot win.
// That its own log is longer proves nothing, since its last batches may be as late as the packets that they missed.
func (r *voting) heirsLag(now time.Duration) bool {
	heirs := r.consenting(now).And(r.siteOf(r.Self))
	for voter := range heirs.All() {
		if r.takeover.suspicions[voter].End.Index >= r.raft.Commit() {
			return false
		}
	}
	return !heirs.Empty()
}

// whyTakeOver says why this voter consents to a takeover, or returns "".
func (r *voting) whyTakeOver(now time.Duration) string {
	switch t := &r.takeover; {
	case !r.serving() || !r.roster.VotesHere():
	case t.siteLostAt != 0 && now < t.siteLostAt+suspicionFor:
		return r.roster.Name(t.leader) + " fell silent, with its whole site"
	case !r.watch.Watching():
	case r.watch.Silent().Has(t.leader):
		return r.roster.Name(t.leader) + " fell silent in the midst of its work"
	case t.leader == 0 && r.givesUpElection(now):
		return "the last candidate did not win"
	}
	return ""
}

// givesUpElection reports whether this voter has refused the term's candidate, or so many have that it cannot win, or it has had its time.
func (r *voting) givesUpElection(now time.Duration) bool {
	takes := r.farthest() + r.watch.LongStall() + time.Duration(r.saving)*consensus.TickInterval
	refusing := r.consenting(now)
	return !r.raft.Voted() || !refusing.Empty() && !r.elects(r.roster.Counted().Except(refusing.Or(r.watch.Silent()))) || now > r.takeover.termAt+takes
}

// farthest returns the longest round trip to another voter.
func (r *voting) farthest() time.Duration { return slices.Max(r.roster.Own().RoundTrips) }

func (r *voting) tellSuspicion(now time.Duration, consents bool) {
	t := &r.takeover
	own, next := &t.suspicions[r.Self], Suspicion{Silent: r.watch.Silent(), Consents: consents}
	if consents {
		next.End = r.raft.Position(r.raft.Last())
	}
	switch {
	case !next.Silent.Except(own.Silent).Empty(), consents && (!own.Consents || next.End != own.End || own.term != t.term):
		t.newsAt = now
	case own.Consents && !consents && own.term == t.term: // it takes that back
	case next == Suspicion{} || now < own.at+suspicionEvery || now > t.newsAt+suspicionFor:
		own.Silent = next.Silent
		return
	}
	if consents && own.Consents && own.term == t.term { // the others must not choose by different words
		next.Rank, next.Stands = own.Rank, own.Stands
	} else if consents {
		t.consentAt = now
		next.Rank, next.Stands = r.rankWithout(t.leader), now+spareTerms*termEvery >= t.termsRepaid && !r.leaving && !r.departing()
	}
	*own = suspicion{next, t.term, now}
	for voter := range r.roster.InReach() {
		r.send(voter, Packet{Note: &Note{Suspicion: &next}})
	}
}

// rankWithout counts the voters that would be better leaders than this one.
func (r *voting) rankWithout(leader int) int {
	others := slices.DeleteFunc(slices.Clone(r.voters), func(v govern.Voter) bool { return v.Number == leader })
	return govern.Decide(govern.Plan{}, govern.Cluster{Size: r.roster.Counted().Len(), Voters: others, Gap: r.scale.batchGap}).Rank
}

// suspecting returns the voters whose present suspicions pass a test.
func (r *voting) suspecting(now time.Duration, test func(*suspicion) bool) (voters consensus.Set) {
	for voter := range r.roster.Counted().Except(r.watch.Silent()).All() {
		if s := &r.takeover.suspicions[voter]; s.at != 0 && now < s.at+suspicionLasts && test(s) {
			voters = voters.With(voter)
		}
	}
	return voters
}

// consenting returns the voters that would have another leader than this term's.
func (r *voting) consenting(now time.Duration) consensus.Set {
	return r.suspecting(now, func(s *suspicion) bool { return s.Consents && s.term == r.takeover.term })
}

// isHeir reports whether this voter should campaign now.
func (r *voting) isHeir(now time.Duration) bool {
	t, consenting := &r.takeover, r.consenting(now)
	if t.wronged && t.leader == 0 && now == t.termAt {
		return t.suspicions[r.Self].Stands
	}
	running := r.roster.Counted().Except(r.watch.Silent())
	// Others may be noticing at this moment too, and all would campaign: neighbours as a rule, and anyone after a failed election.
	awaited, within := r.watch.Neighbours(), neighboursWithin
	if t.leader == 0 {
		awaited, within = running, r.farthest()
	}
	if !awaited.And(running).Except(consenting).Empty() && now < t.consentAt+within {
		return false
	}
	// A neighbour is the first to notice, and has the longest log as a rule. It needs only a second opinion.
	switch r.bestOf(consenting.And(r.siteOf(t.leader)), consenting, running) {
	case r.Self:
		return r.hasSecond(now, consenting) || r.elects(consenting)
	case 0:
		return r.bestOf(consenting, consenting, consenting) == r.Self
	}
	return false
}

// hasSecond takes a distant voter's consent only if no neighbour runs, since one that does not consent still hears the leader.
func (r *voting) hasSecond(now time.Duration, consenting consensus.Set) bool {
	if near := r.siteOf(r.takeover.leader).Without(r.Self).Except(r.watch.Silent()); !near.Empty() {
		return !near.And(consenting).Empty()
	}
	for second := range consenting.Without(r.Self).All() {
		// Its word may be about an earlier silence, unless this one has lasted for as long as that was on its way.
		if now >= r.takeover.consentAt+r.roster.Peer(second).RoundTrip()/2 {
			return true
		}
	}
	return false
}

// elects reports whether some voters' votes would be enough.
func (r *voting) elects(voters consensus.Set) bool {
	return r.raft.Quorum().Spare(func(voter int) consensus.Voice {
		if !voters.Has(voter) {
			return consensus.Voice{}
		}
		return r.voice(voter)
	}) >= 0
}

// bestOf returns the best of some candidates, if the electors can elect it, or 0. Only those who consent have said where their logs end.
func (r *voting) bestOf(candidates, consenting, electors consensus.Set) (best int) {
	said := &r.takeover.suspicions
	for voter := range candidates.All() {
		if s, b := &said[voter], &said[best]; s.Stands && (best == 0 || cmp.Or(b.End.Compare(s.End), cmp.Compare(s.Rank, b.Rank)) < 0) {
			best = voter
		}
	}
	for voter := range consenting.All() {
		if said[voter].End.Compare(said[best].End) > 0 {
			electors = electors.Without(voter)
		}
	}
	if !r.elects(electors) {
		return 0
	}
	return best
}

// siteOf returns the other voters at a voter's site. It takes 0 too.
func (r *voting) siteOf(voter int) (neighbours consensus.Set) {
	if !r.roster.Votes(voter) {
		return consensus.Set{}
	}
	for other := range r.roster.Counted().Without(voter).All() {
		if r.roster.Votes(other) && r.roster.Member(other).Site == r.roster.Member(voter).Site {
			neighbours = neighbours.With(other)
		}
	}
	return neighbours
}

// offer sends parcels along with a vote, in any election, or early. It returns how soon it wants to run again, or 0.
func (r *voting) offer(now time.Duration) (wait time.Duration) {
	if !r.serving() {
		return 0
	}
	to, term, gap := r.earlyHeirs(), r.raft.Term()+1, earlyEvery
	if candidate := r.raft.Awaited(); candidate != 0 {
		to, term, gap = consensus.SetOf(candidate), r.raft.Term(), r.plan.Gap/2
	}
	if to.Empty() {
		return 0
	}
	head := r.applier.Head().Position
	if !r.raft.Holds(head) || head.Term >= term || consensus.EraOf(head.Term) != consensus.EraOf(term) {
		return 0
	}
	return r.intake.Offer(now, gap, term, to, head, func(o order.Offer) {
		for voter := range to.All() {
			r.send(voter, Packet{Note: &Note{Offer: &o}})
		}
	})
}

// earlyHeirs returns the leader's neighbours, if stalls are expected and one of them would win before this voter's vote had arrived.
func (r *voting) earlyHeirs() consensus.Set {
	leader := r.raft.Leader()
	if !r.watch.Wary() || leader == r.Self || !r.roster.Reachable(leader) || r.applier.Head().Term != r.raft.Term() {
		return consensus.Set{}
	}
	if report := r.roster.Peer(leader).Report; report.RoundTrips[r.Self] < report.MajorityTrip(r.roster.Counted())+earlyEvery {
		return consensus.Set{}
	}
	return r.siteOf(leader)
}

func (r *voting) hearOffer(p Packet) {
	o := p.Note.Offer
	era := consensus.EraOf(o.After.Term)
	if r.entitled(p.From) && p.History.Mark(era) == r.raft.History().Mark(era) && wire.ValidParcels(o.Data, anyCommand) {
		r.queue.AddOffer(*o, p.From)
	}
}
