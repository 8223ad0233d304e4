package sim

import (
	"slices"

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
