package sim

import (
	"time"

	"example.com/rulebook/internal/machine/command"
)

// These verbs send a payment under a caller's own key, as a front door does. The audit sends it once more.
func init() {
	hostVerbs["pay-by-key"] = func(s *story, h *host, _ line) {
		r := s.payment()
		s.enter(r, true)
		r.Life = int64(5 * time.Minute)
		s.sendByKey(h, r)
	}
	hostVerbs["repeat-key"] = func(s *story, h *host, _ line) { s.sendByKey(h, s.requests[len(s.requests)-1]) }
	// drift moves the clock of a host that is down, and its timer with it.
	hostVerbs["drift"] = func(s *story, h *host, l line) {
		before := h.skew
		s.skew(h, l)
		h.noted += int64(h.skew - before)
	}
	// outlast-keys waits until every receipt so far has expired, so the audit must not send those commands again.
	verbs["outlast-keys"] = func(s *story, _ line) {
		s.runFor(10 * time.Minute)
		s.forgetOldKeys()
	}
}

// forgetOldKeys keeps the audit from sending again any command whose key has expired, or is about to.
func (s *story) forgetOldKeys() {
	for _, r := range s.requests {
		if s.now-r.sentAt > 4*time.Minute {
			r.ID = command.ID{}
		}
	}
}

// sendByKey gives each copy a new deadline, by a host's idea of the time.
func (s *story) sendByKey(h *host, r *request) {
	r.Deadline = h.boot.replica.Now().Add(45 * time.Second).UnixNano()
	s.persist(r, func() {})
	s.awaitAnswers()
}
