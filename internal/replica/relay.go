package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"example.com/rulebook/internal/consensus"
)

// A leader sends each byte to every voter, so its link is the first to fill.
// Once batches are large, it sends one copy to each site, and the voter that
// gets it passes it on. To Raft, that is only a slower network.

// relayFrom is the smoothed size of a batch, in bytes, from which a site shares a copy.
const relayFrom = 4 << 10

// Addressee is a voter to whom a packet should be passed on.
type Addressee struct {
	Voter int
	Boot  uint64
}

// post takes a packet from package consensus, to go out at the next Flush.
// Every append for a voter takes the same way, or one would overtake another.
func (r *Replica) post(p consensus.Packet) {
	relay := r.relayFor(p)
	if relay == p.To {
		r.outbox = append(r.outbox, Packet{Packet: p})
		return
	}
	to := Addressee{p.To, p.ToBoot}
	if last := len(r.outbox) - 1; last >= 0 && r.outbox[last].To == relay && sameAppend(r.outbox[last].Raft, p.Raft) {
		r.outbox[last].PassTo = append(r.outbox[last].PassTo, to)
		return
	}
	p.To, p.ToBoot = relay, 0 // not for the relay itself
	r.outbox = append(r.outbox, Packet{Packet: p, PassTo: []Addressee{to}})
}

// relayFor returns the first healthy voter of the receiver's site.
func (r *Replica) relayFor(p consensus.Packet) int {
	site := r.File.Voter(p.To).Site
	if r.batchSize < relayFrom || p.Raft.GetType() != raftpb.MsgApp || site == r.File.Voter(r.Self).Site {
		return p.To
	}
	for voter := 1; voter < p.To; voter++ {
		if r.File.Voter(voter).Site == site && r.present(voter) && r.peers[voter].report.State == Serving {
			return voter
		}
	}
	return p.To
}

func sameAppend(a, b *raftpb.Message) bool {
	return a.GetType() == b.GetType() && a.GetTerm() == b.GetTerm() && a.GetIndex() == b.GetIndex() &&
		len(a.GetEntries()) == len(b.GetEntries())
}

func (r *Replica) sendPosted() {
	for _, p := range r.outbox {
		r.World.Send(p)
	}
	clear(r.outbox)
	r.outbox = r.outbox[:0]
}

// passOn forwards the leader's packet, still in the leader's name.
func (r *Replica) passOn(p Packet) {
	for _, to := range p.PassTo {
		m, copy := p.Raft, p.Packet
		copy.To, copy.ToBoot = to.Voter, to.Boot
		copy.Raft = &raftpb.Message{
			Type: m.Type, From: m.From, To: new(uint64(to.Voter)), Term: m.Term,
			LogTerm: m.LogTerm, Index: m.Index, Entries: m.Entries, Commit: m.Commit,
		}
		r.World.Send(Packet{Packet: copy, Relay: r.Self})
	}
}
