package consensus

// An override begins when one voter, its founder, draws a new era and asks for votes in it (see founding.go). The override is
// "in vain" if no batch of that era is ever written, as when the founder is cut off and the other voters go on serving without it.
// The founder's disk still has a term of the new era, and so may the disks of those who heard from it. That brings two dangers:
//
//   - If such a voter returned and spread its term, a cluster that has lost nothing would take a new history. So a voter keeps
//     an era to itself if only a vouch called for it, and gives the era up once it sees a majority serve without it.
//   - Voters that have an era's term and none of its batches cannot tell an interrupted override from the loss of a whole history.
//     They wait for an operator, unless the founder tells them that it wrote nothing (see ownUp). So a founder that gives up
//     an era must remember that it drew it.
//
// Both facts must outlast a restart. So a voter saves a note of each, for the eras of which it has no batch.

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// vainEras is what a voter knows of the eras of which it has no batch.
type vainEras struct {
	notes      []eraNote // saved
	cutShortIn uint64    // the latest term whose founder has said that it wrote no batch: see ownUp
	unopposed  int       // ticks: see keepsEraFrom
}

// An eraNote is one fact about one era.
type eraNote struct {
	fact eraFact
	era  Era
}

// An eraFact's value is the bit under which it is saved.
type eraFact uint64

const (
	drawnForAVouch eraFact = 1 << 62 // a vouch called for the era. A resolve is different, since it may have changed results
	givenUp        eraFact = 1 << 63 // this voter drew the era, and left it with no batch
)

// mostNotes bounds the notes, since each is in every save. A founder whose requests for votes are lost draws an era every few seconds.
const mostNotes = 32

// withNotes returns a history as it is saved. Each note becomes the mark of an era that no term can have,
// so an earlier release keeps it and gives it no meaning.
func (h History) withNotes(notes []eraNote) History {
	for _, note := range notes {
		h = h.with(Mark{note.era | Era(note.fact), 1})
	}
	return h
}

// splitNotes undoes withNotes.
func splitNotes(saved History) (h History, notes []eraNote) {
	h, h.Marks = saved, nil
	for _, m := range saved.Marks {
		if fact := eraFact(m.Era) & (drawnForAVouch | givenUp); fact != 0 {
			notes = append(notes, eraNote{fact, m.Era &^ Era(fact)})
		} else {
			h.Marks = append(h.Marks, m)
		}
	}
	return h, notes
}

func (n *Node) noted(fact eraFact) bool {
	return slices.Contains(n.vain.notes, eraNote{fact, EraOf(n.hard.Term)})
}

// note saves a note. It drops those on the era of the last committed batch, and on earlier eras.
func (n *Node) note(fact eraFact, era Era) {
	note, final := eraNote{fact, era}, EraOf(n.log.position(n.hard.Commit).Term)
	notes := slices.DeleteFunc(n.vain.notes, func(old eraNote) bool { return old == note || old.era <= final })
	notes = append(notes, note)
	n.vain.notes = notes[max(len(notes)-mostNotes, 0):]
	n.save(Write{History: new(n.history)})
}

// noteGivingUp must be called before this voter leaves its era of its own accord.
func (n *Node) noteGivingUp() {
	if n.foundedInVain() {
		n.note(givenUp, EraOf(n.hard.Term))
	}
}

// hasNoEraToSpread reports whether this voter has no unfinished override but a vouch. Only then may it give up a further era that a vouch calls for.
func (n *Node) hasNoEraToSpread() bool { return !n.MissedOverride() || n.vouchedInVain() }

// filterNoting calls filter. If this voter thereby takes a new era from a peer that an operator has vouched for, it notes that a vouch called for that era.
func (n *Node) filterNoting(p Packet) {
	era := EraOf(p.Raft.GetTerm())
	onlyVouched := p.Standing.onOperatorsWord() && era > EraOf(n.hard.Term) && !fromLeader(p.Raft) && n.hasNoEraToSpread()
	if n.filter(p); onlyVouched && era == EraOf(n.hard.Term) {
		n.note(drawnForAVouch, era)
	}
}

// foundedInVain reports whether this voter drew the era of its term, and has saved no batch of it. Nobody else votes
// for itself in an era without one, and no copy from before the override says so. Another voter may bring back one that it gave up.
func (n *Node) foundedInVain() bool {
	return n.MissedOverride() && (n.hard.Vote == uint64(n.cfg.Self) || n.noted(givenUp)) && n.Standing() != Blank
}

// vouchedInVain reports whether nothing but a vouch called for the era of this voter's term, and it has no batch of that.
// Such an era has changed nothing here, and may be given up. That of a resolve must spread.
func (n *Node) vouchedInVain() bool {
	return n.noted(drawnForAVouch) && n.MissedOverride() && n.Standing() != Blank
}

// keepsEraFrom reports whether this voter, with an era that only a vouch called for, withholds a message from a voter that lacks that era.
// The other would take the era if it had no leader just then, or if this one had restarted. So this voter first listens for a majority
// that needs no override. Only the founder's own requests for votes go out at once.
func (n *Node) keepsEraFrom(voter int, m *raftpb.Message) bool {
	campaign := m.GetType() == raftpb.MsgVote && !OwnsUp(m)
	return n.vouchedInVain() && !campaign && n.vain.unopposed < outcastTicks && EraOf(n.peers[voter].term) < EraOf(n.hard.Term)
}

// listenForAMajority runs at every tick.
func (n *Node) listenForAMajority() {
	unopposed := false
	for id := range n.Quorum().Voters().All() { // one that is being removed may be the candidate to which the rest give way
		if theirs := n.peers[id].term; id != n.cfg.Self && EraOf(theirs) < EraOf(n.hard.Term) && n.lately(id).Standing != Absent {
			if unopposed = !n.servesWithout(theirs); !unopposed {
				break
			}
		}
	}
	if n.vain.unopposed++; !unopposed {
		n.vain.unopposed = 0
	}
}

// servesWithout reports whether the voters in the era of some lower term are a proven majority, even without those that are excused.
func (n *Node) servesWithout(term uint64) bool {
	return n.provenMajorityIn(EraOf(term)) && n.quorumAt(n.log.last, term).Spare(func(voter int) Voice {
		if voter == n.cfg.Self || EraOf(n.peers[voter].term) != EraOf(term) {
			return Voice{}
		}
		return n.lately(voter)
	}) >= 0
}
