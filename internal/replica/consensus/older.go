package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// A disk may hang, so nobody waits for one. Whoever asks for entries that are only there gets none, and asks again once
// they have been read. Such entries are final, so what has been read cannot go out of date.

const (
	// StretchBytes is how much is read at once.
	StretchBytes = 1 << 20
	// mostStretches allows two for each reader: the one that it is in, and the next.
	mostStretches = 32
	// stretchTicks is how long one is kept that nobody uses.
	stretchTicks = 200
)

// A stretch is some entries from before the tail.
type stretch struct {
	lo      uint64
	entries []*raftpb.Entry // nil while they are being read
	idle    int             // ticks
}

func (s *stretch) hi() uint64 { return s.lo + uint64(len(s.entries)) }

func (s *stretch) covers(index uint64) bool { return index == s.lo || index > s.lo && index < s.hi() }

// older returns entries from lo, which is before the tail, if they have been read. It has the next ones read meanwhile.
func (l *log) older(lo, hi, maxBytes uint64) []*raftpb.Entry {
	s := l.stretchAt(lo)
	if s == nil || s.entries == nil {
		return nil
	}
	entries := limited(s.entries[lo-s.lo:min(hi, s.hi())-s.lo], maxBytes)
	if s.idle = 0; lo+uint64(len(entries)) == s.hi() {
		l.forget(s)
	}
	if s.hi() < l.tailStart() {
		l.stretchAt(s.hi())
	}
	return entries
}

// stretchAt returns the one that has an index, or will have. It returns nil while too many are being read.
func (l *log) stretchAt(index uint64) *stretch {
	var idlest *stretch
	for _, s := range l.stretches {
		if s.covers(index) {
			return s
		}
		if s.entries != nil && (idlest == nil || s.idle > idlest.idle) {
			idlest = s
		}
	}
	if len(l.stretches) >= mostStretches {
		if idlest == nil {
			return nil
		}
		l.forget(idlest)
	}
	s := &stretch{lo: index}
	l.stretches = append(l.stretches, s)
	l.cfg.Fetch(index, l.tailStart())
	return s
}

func (l *log) forget(s *stretch) {
	l.stretches = slices.DeleteFunc(l.stretches, func(other *stretch) bool { return other == s })
}

func (l *log) fetched(lo uint64, entries []*raftpb.Entry) {
	switch at := slices.IndexFunc(l.stretches, func(s *stretch) bool { return s.lo == lo }); {
	case at < 0: // the log has started afresh
	case len(entries) == 0:
		l.forget(l.stretches[at])
	default:
		l.stretches[at].entries, l.stretches[at].idle = entries, 0
	}
}

func (l *log) tick() {
	for _, s := range l.stretches {
		s.idle++
	}
	l.stretches = slices.DeleteFunc(l.stretches, func(s *stretch) bool { return s.entries != nil && s.idle > stretchTicks })
}

// Fetched takes what Config.Fetch was asked for, or no entries if they have been trimmed.
func (n *Node) Fetched(lo uint64, entries []*raftpb.Entry) {
	if n.log.fetched(lo, entries); !n.Leads() {
		return
	}
	var waiting []uint64
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id != uint64(n.cfg.Self) && p.RecentActive && !p.IsPaused() && p.Next >= lo && p.Next < lo+uint64(len(entries)) {
			waiting = append(waiting, id)
		}
	})
	for _, id := range waiting { // With no context, this only prompts the library to send.
		n.step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &id, To: new(uint64(n.cfg.Self)), Term: new(n.hard.Term)})
	}
	n.deliverLocal()
}

// Fetched takes what Config.Fetch was asked for, or no entries if they have been trimmed.
func (f *Follower) Fetched(lo uint64, entries []*raftpb.Entry) { f.log.fetched(lo, entries) }

// NeedsNoRead reports whether a voter has acknowledged to this leader all of the log that is only on the disk.
func (n *Node) NeedsNoRead(voter int) bool { return n.Leads() && n.acknowledged(voter)+1 >= n.Cached() }

// Cached returns the index from which the log is in memory.
func (n *Node) Cached() uint64 { return n.log.tailStart() }

// Cached returns the index from which the log is in memory.
func (f *Follower) Cached() uint64 { return f.log.tailStart() }
