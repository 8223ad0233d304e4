package sim

import (
	"time"

	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/consensus"
)

// archive does what an archiver does, at once: it reads all that a host has released since the last time, and reports that.
func (s *story) archive(h *host, _ line) {
	r := h.boot.replica
	if s.archived == (consensus.Position{}) {
		s.archived = r.ReportArchive(replica.ArchiveReport{}).Snapshot.Position
	}
	for {
		log := r.ReadReleased(s.archived)
		if log.Unread != (replica.Unread{}) {
			log.Batches = must(s.readUnread(h, log.Unread))
		}
		if n := len(log.Batches); n > 0 {
			s.archived = log.Batches[n-1].Position
			continue
		}
		if log.Released != s.archived.Index {
			s.fail("story", "%s has released batch %d, but its log begins after %d, and the archive ends at %d", h.name(), log.Released, log.Base, s.archived.Index)
		}
		r.ReportArchive(replica.ArchiveReport{Name: "archive", Batch: log.Released, Time: log.Time, AlarmAfter: time.Hour})
		return
	}
}
