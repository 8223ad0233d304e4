package replica

import (
	"fmt"

	"example.com/rulebook/internal/replica/consensus"
)

// A blank disk's list may name voters that were removed long ago. So it follows a member only if a second disk, which is not
// blank, would too. That usually shows in the second's reports. This file is for when no such disk is in reach.

// askTicks spaces one member's requests for a seconding, since each costs signatures.
const askTicks = 25

// Seconding goes from a blank member through a would-be leader to the other voters, and comes back with the proof of each that
// would follow that leader. A proof names the blank member's boot, so it is of no use after a removal.
type Seconding struct {
	Blank, Leader int
	Boot          uint64
	Proof         []byte `json:",omitempty"`
}

// Notary signs with a replica's key, so that its word can pass through another replica.
type Notary interface {
	Prove(statement string) (proof []byte)
	// Prover names the holder of a voter's key who has made a proof, or returns "".
	Prover(statement string, proof []byte) string
}

type secondings struct {
	proven  consensus.Set                 // the members for which this one has seen a proof
	heardAt [consensus.MostVoters + 1]int // by blank member: the tick of the last request that was heeded
}

// seconded reports whether this blank member has more than another's own word that it may lead.
func (r *voting) seconded(member int) bool {
	return r.roster.Seconded(member) || r.secondings.proven.Has(member)
}

// askForSecondings runs at every tick.
func (r *voting) askForSecondings() {
	if r.raft.Standing() != consensus.Blank || r.raft.Leader() != 0 || r.loop.Ticks()%(2*askTicks) != 0 {
		return
	}
	for member := range r.roster.Following() {
		if r.needsSecond(member) {
			r.sendSeconding(member, Seconding{Blank: r.Self, Leader: member, Boot: r.raft.Boot()})
		}
	}
}

func (r *voting) needsSecond(member int) bool {
	return r.roster.Peer(member).Voice.Standing > consensus.Blank && r.entitled(member) && !r.mayLead(member)
}

// unseconded returns a member that this one would follow but for its blank disk, or 0.
func (r *voting) unseconded() int {
	for member := range r.roster.Following() {
		if r.needsSecond(member) {
			return member
		}
	}
	return 0
}

func (r *voting) hearSeconding(from int, s Seconding) {
	if s.Blank < 1 || s.Blank > len(r.contacts.Replicas) {
		return
	}
	switch asks := s.Proof == nil; {
	case asks && from == s.Blank && s.Leader == r.Self && r.heedsRequest(s.Blank):
		for voter := range r.roster.InReach() {
			r.sendSeconding(voter, s)
		}
	case asks && from == s.Leader && r.raft.Standing() > consensus.Blank && r.wouldFollow(from) && r.heedsRequest(s.Blank):
		s.Proof = r.Notary.Prove(r.statementOf(s))
		r.sendSeconding(from, s)
	case !asks && s.Leader == r.Self && r.entitled(from) && r.roster.Reachable(s.Blank):
		r.sendSeconding(s.Blank, s)
	case !asks && from == s.Leader && s.Boot == r.raft.Boot() && r.entitled(from) && !r.mayLead(from):
		if second, _ := r.contacts.Number(r.Notary.Prover(r.statementOf(s), s.Proof)); r.maySecond(second, from) {
			r.secondings.proven = r.secondings.proven.With(from)
		}
	}
}

func (r *voting) maySecond(second, leader int) bool {
	return second != 0 && second != leader && !r.contacts.Removed(r.roster.Name(second)) && r.entitled(second)
}

func (r *voting) heedsRequest(blank int) bool {
	at := &r.secondings.heardAt[blank]
	if r.loop.Ticks() < *at+askTicks {
		return false
	}
	*at = r.loop.Ticks()
	return true
}

func (r *voting) statementOf(s Seconding) string {
	return fmt.Sprintf("boot %d may follow %q", s.Boot, r.roster.Name(s.Leader))
}

func (r *voting) sendSeconding(to int, s Seconding) { r.send(to, Packet{Note: &Note{Seconding: &s}}) }
