package replica

import (
	"cmp"
	"time"

	"example.com/rulebook/internal/replica/attest"
	"example.com/rulebook/internal/replica/consensus"
)

// This file sends and counts a voter's attestations. Whom one reaches, and when, bears only on speed: any may be lost.

const (
	everyone = ^consensus.Set(0)
	// After attestEvery without an attestation a member gets the next, even if it does not wait for it. So sparse commands reach every feed at once.
	attestEvery = 30 * time.Millisecond
)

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
	a, news := r.applier.Attest(p)
	if !news {
		return
	}
	waiting, now := r.waitingFor(last, p), r.loop.Elapsed()
	for voter := range r.roster.Everyone() {
		if waiting.Has(voter) || now >= r.attestedToAt[voter]+attestEvery {
			r.attestedToAt[voter] = now
			r.send(voter, Packet{Attestation: a})
		}
	}
	r.attestedCatalog = r.applier.Through(p.Index).Catalog
	r.count(r.Self, a, true)
}

// waitingFor returns who waits for the batches after last, up to next: the leader, which paces
// and seals the log by attestations, and each member whose commands they hold.
func (r *voting) waitingFor(last, next consensus.Position) consensus.Set {
	if r.concernsEveryone(last, next) {
		return everyone
	}
	waiting := consensus.Set(0).With(r.raft.Leader())
	for index := last.Index + 1; index <= next.Index; index++ {
		boots := r.applier.Through(index).Boots
		if len(boots) == 0 { // a roll, or the seal that begins a lull
			return everyone
		}
		for _, boot := range boots {
			member := cmp.Or(r.roster.ByBoot(boot), r.queue.Carrier(boot))
			if member == 0 { // only the leader knows whence a learner's or an observer's parcels come
				return everyone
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
	newCatalog := r.applier.Through(next.Index).Catalog != r.attestedCatalog
	disputes, _ := r.applier.Tally().Dispute()
	return forgotten || newLeader || newCatalog || disputes > 0
}

// count notes an attestation. A leader with no state can release nothing, but it still paces the log by them.
func (r *voting) count(voter int, a attest.Attestation, counts bool) {
	r.attestedBy[voter] = a.Index
	if counts && r.keeper.Live() {
		r.applier.Tally().Hear(voter, a)
	}
}
