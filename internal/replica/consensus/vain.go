package consensus

// An override is in vain if its founder draws an era, and the other voters then serve without it. Its return must neither
// change the history's name, nor leave an era that nobody can own up to. So a disk keeps notes on the eras of which it has no batch.

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A note is saved as the mark of an era that no term can have, so an earlier release keeps it and gives it no meaning.
const (
	drawnForAVouch Era = 1 << 62 // and not for a resolve, which may have changed results
	givenUp        Era = 1 << 63
)

type notes []Era

// mostNotes bounds them, since each is in every save. A founder whose requests for votes are lost draws an era every few seconds.
const mostNotes = 32

// splitNotes takes them out of a history that was saved.
func splitNotes(saved History) (h History, found notes) {
	h, h.Marks = saved, nil
	for _, m := range saved.Marks {
		if m.Era >= drawnForAVouch {
			found = append(found, m.Era)
		} else {
			h.Marks = append(h.Marks, m)
		}
	}
	return h, found
}

func (h History) withNotes(all notes) History {
	for _, note := range all {
		h = h.with(Mark{note, 1})
	}
	return h
}

func (n *Node) noted(kind Era) bool { return slices.Contains(n.notes, kind|EraOf(n.hard.Term)) }

// note drops those on eras that a final batch has left behind.
func (n *Node) note(note Era) {
	final := EraOf(n.log.position(n.hard.Commit).Term)
	n.notes = append(slices.DeleteFunc(n.notes, func(old Era) bool { return old == note || old&^(drawnForAVouch|givenUp) <= final }), note)
	n.notes = n.notes[max(len(n.notes)-mostNotes, 0):]
	n.save(Write{History: new(n.history)})
}

// noteGivingUp comes before this voter leaves its era of its own accord.
func (n *Node) noteGivingUp() {
	if n.foundedInVain() {
		n.note(givenUp | EraOf(n.hard.Term))
	}
}

// hasNoEraToSpread reports whether a further era, if a vouch calls for it, stands for nothing else.
func (n *Node) hasNoEraToSpread() bool { return !n.MissedOverride() || n.vouchedInVain() }

// filterNoting is filter. It notes an era that this voter takes from one who passes for vouched.
func (n *Node) filterNoting(p Packet) {
	era := EraOf(p.Raft.GetTerm())
	onlyVouched := p.Standing.onOperatorsWord() && era > EraOf(n.hard.Term) && !fromLeader(p.Raft) && n.hasNoEraToSpread()
	if n.filter(p); onlyVouched && era == EraOf(n.hard.Term) {
		n.note(drawnForAVouch | era)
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

// keepsEraFrom reports whether a voter with such an era withholds a message from one that lacks it. The other would take the era if it
// had no leader just then, or if this one had restarted. So, but for the founder's campaign, it first listens for a majority that needs no override.
func (n *Node) keepsEraFrom(voter int, m *raftpb.Message) bool {
	campaign := m.GetType() == raftpb.MsgVote && !OwnsUp(m)
	return n.vouchedInVain() && !campaign && n.unopposed < outcastTicks && EraOf(n.peers[voter].term) < EraOf(n.hard.Term)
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
	if n.unopposed++; !unopposed {
		n.unopposed = 0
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
