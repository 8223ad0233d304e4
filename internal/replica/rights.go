package replica

import (
	"fmt"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/order"
	"example.com/rulebook/internal/replica/wire"
)

// A replica talks to learners, and to members that it has only heard of. Their keys look like a voter's, and a voter's
// can lead, and so write any log. This file gives that right only on evidence, for which a peer's own word is not enough.
// What it withholds is as if lost on the way, so the rules of trust hold as before.

// withinRights returns a packet without the parts that its sender has no right to send, or false if nothing is left.
func (r *voting) withinRights(p Packet) (Packet, bool) {
	entitled := r.entitled(p.From)
	if !entitled && !wire.ValidParcels(p.Parcels.Data, func(_ uint64, command []byte) bool { return mayComeFromLearner(p.From, command) }) {
		p.Parcels = wire.Parcels{}
	}
	if r.wouldFollow(p.From) {
		return p, true
	}
	if p.Level > release.Highest {
		return p, entitled // that halts only this replica, until it is started again
	}
	if p.Level > r.level { // this replica would pass it on
		p.Level, p.Parcels = r.level, wire.Parcels{}
	}
	if p.Raft != nil {
		p.Raft = r.fromFollower(p.Raft, entitled)
	}
	if !entitled && p.Note != nil {
		p.Note = r.fromLearner(*p.Note)
	}
	return p, true
}

// fromFollower returns as much of a message as one who may not lead needs to be able to say, or nil. It may answer
// this voter. Only a voter may own up to an override, since that begins a history in an operator's place.
// No term is taken from it, since a term is saved and passed on, and there is a last one.
func (r *voting) fromFollower(m *raftpb.Message, entitled bool) *raftpb.Message {
	kind, term, own := m.GetType(), m.GetTerm(), r.raft.Term()
	answersLeader := kind == raftpb.MsgAppResp || kind == raftpb.MsgHeartbeatResp
	switch {
	case answersLeader && term == own && m.GetIndex() <= r.raft.Last():
		return &raftpb.Message{Type: m.Type, From: m.From, To: m.To, Term: m.Term, Index: m.Index, LogTerm: m.LogTerm, Reject: m.Reject, RejectHint: m.RejectHint, Context: m.Context}
	case answersLeader && term > own && r.raft.MayYieldToALearner() && consensus.EraOf(term) == consensus.EraOf(own):
		// It cannot follow until the leader's term has caught up, so each such answer is worth one election.
		return &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: m.From, To: m.To, Term: new(own + 1)}
	case kind == raftpb.MsgPreVoteResp && !m.GetReject() && entitled: // it names the term that was asked for
		return m
	case term <= own && entitled && (consensus.OwnsUp(m) || kind == raftpb.MsgPreVoteResp || kind == raftpb.MsgVoteResp):
		return m
	}
	return nil
}

// fromLearner returns a note without word of who has ended, and with no more inquiries than an observer may make.
func (r *voting) fromLearner(n Note) *Note {
	if n.Report != nil && n.Report.Endings != nil {
		n.Report = new(*n.Report)
		n.Report.Endings = nil
	}
	if n.Inquiry != nil {
		if r.loop.Ticks() < r.testifyAt {
			return nil
		}
		r.testifyAt = r.loop.Ticks() + testifyTicks
	}
	return &n
}

// entitled reports whether a member is known to be a voter, or to be leaving as one.
func (r *voting) entitled(member int) bool {
	return r.raft.Quorum().Voters().Has(member) || r.Book.Entitled(r.roster.Name(member))
}

// unconfirmedAlarm is for a replica that has missed promotions whose orders are void, or were never signed, as below format level 3.
func (r *Replica) unconfirmedAlarm() string {
	names := r.Book.Unconfirmed()
	if r.Self == 0 || names == nil {
		return ""
	}
	return fmt.Sprintf("it will not follow %s, whose promotion neither a voter that it knows nor a valid order confirms. "+
		"If `rulebook voters` lists them as voters, give this replica a current cluster.json, and start it again", strings.Join(names, ", "))
}

func (r *voting) wouldFollow(member int) bool { return member == r.raft.Leader() || r.mayLead(member) }

// mayLead is more than entitled on a blank disk: see seconding.go. An override goes to any member's log.
func (r *voting) mayLead(member int) bool {
	switch r.raft.Standing() {
	case consensus.Vouched, consensus.Doubted:
		return true
	case consensus.Blank:
		return r.entitled(member) && (r.seconded(member) || r.mayHaveOneVoter())
	}
	return r.entitled(member)
}

// mayHaveOneVoter reports whether there may be nobody to second a leader.
func (r *voting) mayHaveOneVoter() bool {
	others := 0
	for i, m := range r.File.Replicas {
		if i+1 != r.Self && m.Stage.Votes() && !r.contacts.Removed(m.Name) {
			others++
		}
	}
	return others <= 1
}

func (r *Replica) learning() bool { return r.Self != 0 && r.File.Voter(r.Self).Stage == voters.Learner }

// mayComeFromLearner allows a ping that leaves no trace, and the learner's own vote on a module. A call could be in any name,
// so it must bear an observer's stamp, for which the state machine holds it to the list of relays.
func mayComeFromLearner(learner int, cmd []byte) bool {
	var e command.Envelope
	if !command.IsCallOrPing(cmd) || e.Parse(cmd) != nil {
		return command.IsVoteBy(cmd, learner)
	}
	return len(e.Stamps) > 0 || e.Kind == command.KindPing && e.ID == command.ID{}
}

// beyondRights refuses at a learner what the leader would not take from it.
func (r *Replica) beyondRights(b order.Bundle) *Unserved {
	for commands := (wire.Reader{Rest: b.Commands}); r.learning() && len(commands.Rest) > 0; {
		if !mayComeFromLearner(r.Self, commands.Sized()) {
			return r.unserved(protocol.Joining, "is a learner, and passes on no call and no operator's command; try a voter")
		}
	}
	return nil
}
