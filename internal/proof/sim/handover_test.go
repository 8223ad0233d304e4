package sim

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica"
)

func init() {
	verbs["answers-within"] = (*story).answersWithin
	verbs["drop-early-hand-overs"] = (*story).dropEarlyHandOvers
}

// dropEarlyHandOvers loses each order to campaign that leaves before its heir has acknowledged all that it was sent.
func (s *story) dropEarlyHandOvers(line) {
	sent, acknowledged := map[int]uint64{}, map[int]uint64{}
	s.censor = func(p *replica.Packet) bool {
		switch m := p.Raft; m.GetType() {
		case raftpb.MsgApp:
			sent[p.To] = max(sent[p.To], m.GetIndex()+uint64(len(m.GetEntries())))
		case raftpb.MsgAppResp:
			acknowledged[p.From] = max(acknowledged[p.From], m.GetIndex())
		case raftpb.MsgTimeoutNow:
			if acknowledged[p.To] < sent[p.To] {
				return false
			}
		}
		return s.passes(p)
	}
}

// answersWithin gives some replicas a command every 2 ms, while the story goes on. Each must be answered in time.
func (s *story) answersWithin(l line) {
	limit := l.duration(0)
	for _, h := range l.hosts {
		for at := time.Duration(0); at < l.duration(2); at += 2 * time.Millisecond {
			s.after(at, func() { s.pingWithin(h.boot, limit) })
		}
	}
}

func (s *story) pingWithin(b *boot, limit time.Duration) {
	answered := false
	b.on(0, func() { b.replica.Submit(ping, func(_ machine.Receipt, err error) { answered = err == nil }) })
	s.after(limit, func() {
		if !answered {
			s.fail("slow", "a command at %s has had no answer for %v", b.who.Name, limit)
		}
	})
}
