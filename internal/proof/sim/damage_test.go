package sim

import (
	"slices"
	"time"

	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/consensus"
)

// loseLog restarts a host as storage would leave it after setting its whole log aside.
func (s *story) loseLog(h *host, _ line) {
	h.crash()
	h.logRots = false
	h.swapDisk(image{
		blank: true, meta: h.disk.meta, state: h.disk.state,
		doubt: &consensus.Doubt{Damaged: true, Cause: "its whole log was set aside"},
	})
	h.start()
}

// loseEnd restarts a host without the saves since its back-up. Its disk knows of the loss, or only suspects it.
func (s *story) loseEnd(h *host, l line) {
	h.crash()
	d := s.backups[h]
	d.meta, d.state = h.disk.meta, h.disk.state
	d.doubt = &consensus.Doubt{Damaged: !slices.Contains(l.words, "torn"), After: d.Commit, Cause: "the end of its log is unreadable"}
	h.swapDisk(d)
	h.start()
}

func (s *story) vouch(h *host, l line) {
	s.checkRefusal(h.boot.replica.Vouch(slices.Contains(l.words, "accepting")), l)
}

// resolve accepts a loss where it must succeed, unless it is "careful". Where it must be refused, it does so only if "accepting".
func (s *story) resolve(h *host, l line) {
	accept := slices.Contains(l.words, "accepting") || l.quote == "" && !slices.Contains(l.words, "careful")
	s.checkRefusal(h.boot.replica.Resolve(accept), l)
}

// readLog reads the start of a host's log, as an operator does.
func (s *story) readLog(h *host, l line) {
	whole, err := h.boot.replica.ReadLog(0, consensus.Position{})
	if err == nil {
		whole, err = h.boot.replica.ReadLog(whole.Base+1, whole.Last)
	}
	if whole.Unread != (replica.Unread{}) {
		_, err = s.readUnread(h, whole.Unread)
	}
	s.checkRefusal(err, l)
}

// readUnread waits for a host's disk, as a node does.
func (s *story) readUnread(h *host, u replica.Unread) (batches []consensus.Batch, err error) {
	done := false
	h.boot.replica.ReadUnread(u, func(found []consensus.Batch, failure error) { batches, err, done = found, failure, true })
	for end := s.now + replica.LongestRead; !done; s.runFor(time.Millisecond) {
		if s.now >= end {
			return nil, replica.ErrReadHangs
		}
	}
	return batches, err
}
