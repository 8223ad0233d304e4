package sim

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/rulebook/internal/replica"
)

// filter is what a story does to one kind of packet. The latest that matches decides.
type filter struct {
	action   string // "drop", "hold", "clip" or "pass"
	kind     string
	from, to []*host // empty: any
	held     []replica.Packet
}

func raftKind(types ...raftpb.MessageType) func(*replica.Packet) bool {
	return func(p *replica.Packet) bool { return p.Raft != nil && slices.Contains(types, p.Raft.GetType()) }
}

var kinds = map[string]func(*replica.Packet) bool{
	"everything":    func(*replica.Packet) bool { return true },
	"raft":          func(p *replica.Packet) bool { return p.Raft != nil },
	"attestations":  func(p *replica.Packet) bool { return p.Attestation.Index != 0 && p.Note == nil },
	"reports":       func(p *replica.Packet) bool { return p.Note != nil && p.Note.Report != nil },
	"suspicions":    func(p *replica.Packet) bool { return p.Note != nil && p.Note.Suspicion != nil },
	"appends":       raftKind(raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap),
	"rolls":         carriesRoll,
	"campaigns":     raftKind(raftpb.MsgPreVote, raftpb.MsgVote, raftpb.MsgTimeoutNow),
	"hand-overs":    raftKind(raftpb.MsgTimeoutNow),
	"vote-requests": raftKind(raftpb.MsgVote),
}

// carriesRoll knows a roll by its first byte, which no batch has.
func carriesRoll(p *replica.Packet) bool {
	return slices.ContainsFunc(p.Raft.GetEntries(), func(e *raftpb.Entry) bool { return len(e.GetData()) > 0 && e.GetData()[0] == 0 })
}

func (f *filter) matches(p *replica.Packet) bool {
	among := func(hosts []*host, voter int) bool {
		return len(hosts) == 0 || slices.ContainsFunc(hosts, func(h *host) bool { return h.voter == voter })
	}
	return kinds[f.kind](p) && among(f.from, p.From) && among(f.to, p.To)
}

func (s *story) passes(p *replica.Packet) bool {
	for _, f := range slices.Backward(s.filters) {
		if !f.matches(p) {
			continue
		}
		switch f.action {
		case "hold":
			f.held = append(f.held, *p)
		case "clip":
			p.Raft = clipped(p.Raft)
		}
		return f.action == "pass" || f.action == "clip"
	}
	return true
}

// clipped ends an append before the leader's own entries, as the limit on its size might.
func clipped(m *raftpb.Message) *raftpb.Message {
	m = proto.CloneOf(m)
	m.Entries = slices.DeleteFunc(m.Entries, func(e *raftpb.Entry) bool { return e.GetTerm() == m.GetTerm() })
	return m
}

// addFilter also lets go of the held packets that the new filter passes.
func (s *story) addFilter(action string, l line) {
	added := &filter{action: action, kind: l.words[0], from: l.hosts, to: l.to}
	for _, f := range s.filters {
		f.held = slices.DeleteFunc(f.held, func(p replica.Packet) bool {
			passed := action == "pass" && added.matches(&p)
			if passed {
				s.deliver(p)
			}
			return passed
		})
	}
	s.filters = append(s.filters, added)
}

func (s *story) part(hosts []*host, oneWay bool) {
	var set uint64
	for _, h := range hosts {
		set |= 1 << h.voter
	}
	s.partition(set, oneWay)
	s.hold = false
}

func (s *story) heal(line) {
	s.part(nil, false)
	s.addFilter("pass", line{words: []string{"everything"}})
	s.filters = nil
}

// nominate lets only the given hosts campaign.
func (s *story) nominate(l line) {
	s.addFilter("drop", line{words: []string{"campaigns"}})
	s.addFilter("pass", line{words: []string{"campaigns"}, hosts: l.hosts, to: l.to})
	s.addFilter("drop", line{words: []string{"hand-overs"}})
}

func (s *story) elect(l line) {
	s.nominate(l)
	s.until(line{hosts: l.hosts, quote: "leader,"})
}
