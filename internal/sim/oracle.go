package sim

import (
	"bytes"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/rulebook/internal/consensus"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica"
)

// oracle watches the wire, the disks and the statuses. It finds a broken
// promise sooner than a client would, and some that no client happened to meet.
type oracle struct {
	leaders    map[uint64]uint64 // term to boot
	lastLeader int
	entries    map[consensus.Position][]byte
	committed  map[uint64]uint64 // index to term
	digests    map[uint64]machine.Digest
}

func newOracle() oracle {
	return oracle{
		leaders: map[uint64]uint64{}, entries: map[consensus.Position][]byte{},
		committed: map[uint64]uint64{}, digests: map[uint64]machine.Digest{},
	}
}

func (w *world) checkPacket(p replica.Packet) {
	m := p.Raft
	if m.GetType() != raftpb.MsgApp && m.GetType() != raftpb.MsgHeartbeat {
		return
	}
	if boot, known := w.leaders[m.GetTerm()]; !known {
		w.leaders[m.GetTerm()], w.lastLeader = p.FromBoot, p.From
		w.note("election", p.From, "term", m.GetTerm())
		w.plotAgainst(w.machines[p.From])
	} else if boot != p.FromBoot {
		w.fail("two leaders", "r%d is the second leader of term %d", p.From, m.GetTerm())
	}
	for _, e := range m.GetEntries() {
		at := consensus.Position{Term: e.GetTerm(), Index: e.GetIndex()}
		if data, known := w.entries[at]; !known {
			w.entries[at] = e.GetData()
		} else if !bytes.Equal(data, e.GetData()) {
			w.fail("forked log", "there are two batches at %v", at)
		}
	}
}

// checkCommitted checks the batches that a disk has just come to hold as committed.
func (w *world) checkCommitted(h *host, before uint64) {
	for index := max(before, h.disk.base.Index) + 1; index <= h.disk.Commit; index++ {
		term := h.disk.entry(index).GetTerm()
		if other, known := w.committed[index]; known && other != term {
			w.fail("lost", "r%d commits batch %d of term %d, where one of term %d was committed", h.voter, index, term, other)
		}
		w.committed[index] = term
	}
}

func (w *world) pollStatus() {
	h := w.anyHost()
	if h.boot == nil {
		return
	}
	s := h.boot.replica.Status()
	if s.Version == 0 {
		return
	}
	if s.Digest.Index != s.Index/digestEvery*digestEvery {
		w.fail("wrong digest", "%s is at index %d, and its last digest at %d", s.Name, s.Index, s.Digest.Index)
	}
	if digest, known := w.digests[s.Digest.Index]; known && digest != s.Digest.Value {
		w.fail("wrong digest", "%s shows a second digest for index %d", s.Name, s.Digest.Index)
	}
	w.digests[s.Digest.Index] = s.Digest.Value
	if newest := h.programs.newest; newest != 0 && int(s.Version) > newest {
		w.fail("wrong version", "%s shows version %d, which it cannot run", s.Name, s.Version)
	}
}
