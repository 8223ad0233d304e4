package consensus

// A voter that hears its leader helps to elect no other, and a leader that hears no majority
// steps down. That is the library's CheckQuorum, which is switched off, because its one fixed
// timeout loses early requests for votes, and deposes leaders that nobody could replace.
// No answer rests on a lease, so these rules can only cost time.

import (
	"cmp"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A leader that no majority answers steps down after deafTicks if those who have stopped
// answering could elect another. Otherwise an election would need the same voters, so it waits for patientTicks.
const deafTicks, patientTicks = 30, 80

type lease struct {
	early     Packet // the best request for a vote that came before the lease ended
	electedAt int    // tick
}

// Lost reports that a voter's connection was closed. If it led, there is no need to wait at all.
func (n *Node) Lost(voter int) { n.cutShort(voter, leaseTicks+n.slack, "closed its connection") }

// LostSite reports that a voter's whole site has fallen silent. If it led, that ends its lease.
func (n *Node) LostSite(voter int) { n.cutShort(voter, leaseTicks, "fell silent, with its whole site") }

func (n *Node) cutShort(voter, quiet int, how string) {
	if voter == n.leader && !n.Leads() {
		n.quiet = max(n.quiet, quiet)
		n.endLease(how)
		n.deliverLocal()
	}
}

// endLease forgets the leader, and answers the candidate that has been waiting for that.
func (n *Node) endLease(how string) {
	n.vacancy = cmp.Or(n.vacancy, n.cfg.Name(n.leader)+" "+how)
	n.cfg.Log.Warn("lost the leader", "why", n.vacancy, "term", Elections(n.hard.Term))
	_ = n.raft.ForgetLeader() // cannot fail
	n.drain()
	if p := n.early; p.Raft != nil {
		n.early = Packet{}
		n.filter(p)
	}
}

// leaseForbids reports whether a message asks for a vote against the leader, without the leader's consent.
func (n *Node) leaseForbids(m *raftpb.Message) bool {
	asks := m.GetType() == raftpb.MsgPreVote || m.GetType() == raftpb.MsgVote
	return asks && n.leader != 0 && m.GetTerm() > n.hard.Term && len(m.GetContext()) == 0
}

// keepEarly holds a request that this voter could grant, until it hears its leader or gives it up.
// Leases end at different times, and a candidate is slow to ask again. It keeps only the
// first with the longest log, since answering several at once would split the vote.
func (n *Node) keepEarly(p Packet) {
	theirs := logEnd(p.Raft)
	if !theirs.before(n.log.position(n.log.last)) && (n.early.Raft == nil || logEnd(n.early.Raft).before(theirs)) {
		n.early = p
	}
}

// deserted reports whether this leader should step down.
func (n *Node) deserted() bool {
	silent, stopped := 0, 0
	voters := n.Voters()
	for id := range voters.Without(n.cfg.Self).All() {
		p := &n.peers[id]
		quiet := n.ticks - max(p.answeredAt, n.electedAt) - n.slack
		if quiet > patientTicks {
			silent++
		}
		if quiet > deafTicks && p.answeredAt > n.electedAt {
			stopped++
		}
	}
	return stopped >= voters.Majority() || voters.Len()-silent < voters.Majority()
}

// stepDown makes the leader a follower in the same term, which only the library's own check can do.
// The first check forgets who has answered, and so the second fails.
func (n *Node) stepDown() {
	for range 2 {
		n.step(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalApplyThread)})
	}
	n.vacancy = n.cfg.Name(n.cfg.Self) + " no longer heard from a majority"
	n.cfg.Log.Warn("no longer leading", "why", n.vacancy, "term", Elections(n.hard.Term))
}
