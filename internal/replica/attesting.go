package replica

import (
	"cmp"
	"time"

	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/replica/attest"
	"example.com/rulebook/internal/replica/consensus"
)

// This file sends and counts a voter's attestations. Whom one reaches, and when, bears only on speed: any may be lost.

const (
	// After attestEvery without an attestation a member gets the latest, even if it does not wait for it. So sparse commands reach every feed at once.
	attestEvery = 30 * time.Millisecond
	// While a module is staged, and for waryFor after a change of the catalog, everyone gets every attestation. New rules are where forks
	// begin, and an operator who settles one can choose only among the voters that have released the most.
	waryFor = 500 * time.Millisecond
)

// attesting is what a voter remembers of the attestations that it has sent.
type attesting struct {
	attestedCatalog *lifecycle.Catalog // as of the latest
	waryUntil       time.Duration
	toldLatest      consensus.Set                           // the members that were sent that one
	toldAt          [consensus.MostVoters + 1]time.Duration // by member: when it was last sent any
}

// corroborate tells those who wait for it our hash at the last batch that we may vouch for.
// The others learn from the log's next seals what a majority attested, or from our next report.
func (r *voting) corroborate() {
	if b := r.applier.Through(r.raft.Commit()); b.Roll != r.applier.Base().Roll && r.raft.Holds(b.Position) && r.raft.Leader() != 0 {
		r.applier.Tally().Committed(b.Index, r.raft.Term())
	}
	p, ok := r.raft.Attestable(r.applier.Head().Index)
	if !ok || r.keeper.Choice.Abstains() {
		return
	}
	last := r.applier.Attested().Position
	if a, news := r.applier.Attest(p); news {
		if catalog := r.applier.Through(p.Index).Catalog; catalog != r.attestedCatalog {
			r.attestedCatalog, r.waryUntil = catalog, r.loop.Elapsed()+waryFor
		}
		r.toldLatest = consensus.Set{}
		r.attestTo(r.waitingFor(last, p))
		r.count(r.Self, a, true)
	}
	if r.applier.Attested().Position == p && p.Index > 0 {
		r.attestTo(r.overdue())
	}
}

// attestTo sends our latest attestation to those of some members that have not had it.
func (r *voting) attestTo(members consensus.Set) {
	for member := range r.roster.Everyone() {
		if members.Has(member) && !r.toldLatest.Has(member) {
			r.toldAt[member] = r.loop.Elapsed()
			r.send(member, Packet{Attestation: r.applier.Attested()})
		}
	}
	r.toldLatest = r.toldLatest.Or(members)
}

// overdue returns the members that should have our latest attestation now, whether or not their callers wait for it.
func (r *voting) overdue() (members consensus.Set) {
	// Without a leader no seal will follow. In a dispute this voter may give up its state, and the others need its word to see the fork.
	if disputes, _ := r.applier.Tally().Dispute(); disputes > 0 || r.raft.Leader() == 0 {
		return consensus.Everyone()
	}
	now := r.loop.Elapsed()
	for member := range r.roster.Everyone() {
		every := attestEvery
		if r.watch.Neighbours().Has(member) { // which watches how far this voter has executed
			every = r.watch.Beacon()
		}
		if now >= r.toldAt[member]+every {
			members = members.With(member)
		}
	}
	return members
}

// waitingFor returns who waits for the batches after last, up to next: the leader, which paces
// and seals the log by attestations, and each member whose commands they hold.
func (r *voting) waitingFor(last, next consensus.Position) consensus.Set {
	if r.concernsEveryone(last, next) {
		return consensus.Everyone()
	}
	waiting := consensus.SetOf(r.raft.Leader())
	for index := last.Index + 1; index <= next.Index; index++ {
		boots := r.applier.Through(index).Boots
		if len(boots) == 0 { // a roll, or the seal that begins a lull
			return consensus.Everyone()
		}
		for _, boot := range boots {
			member := cmp.Or(r.roster.ByBoot(boot), r.queue.Carrier(boot))
			if member == 0 { // only the leader knows whence a learner's or an observer's parcels come
				return consensus.Everyone()
			}
			waiting = waiting.With(member)
		}
	}
	return waiting
}

// concernsEveryone reports whether those batches are out of the ordinary, or may be.
func (r *voting) concernsEveryone(last, next consensus.Position) bool {
	forgotten := last.Index+1 < r.applier.Base().Index
	newLeader := last.Term != next.Term || r.raft.Leader() == 0
	newCatalog := r.loop.Elapsed() < r.waryUntil
	staged := len(r.attestedCatalog.Staged) > 0
	return forgotten || newLeader || newCatalog || staged
}

// count notes an attestation. A leader with no state can release nothing, but it still paces the log by them.
func (r *voting) count(voter int, a attest.Attestation, counts bool) {
	r.attestedBy[voter] = a.Index
	if counts && r.keeper.Live() {
		r.applier.Tally().Hear(voter, a)
	}
}
