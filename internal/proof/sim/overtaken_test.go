package sim

import (
	"time"

	"example.com/rulebook/internal/machine"
)

// These verbs are for the stories resolve-overtaken-*.txt.
func init() {
	hostVerbs["no-room"] = func(_ *story, h *host, _ line) { h.noRoom = true }
	hostVerbs["make-room"] = func(_ *story, h *host, _ line) { h.noRoom = false }
	hostVerbs["lacks-payment"] = (*story).checkLacksPayment
	hostVerbs["resend"] = (*story).resend
}

// checkLacksPayment wants a host that got the last payment wrong not to show it as released.
func (s *story) checkLacksPayment(h *host, _ line) {
	if index := s.requests[len(s.requests)-1].receipt.Index; h.boot.replica.Status().Index >= index {
		s.fail("wrong digest", "%s shows a result that no majority attested", h.name())
	}
}

// resend gives a host the last payment again, and waits a while. It need not answer, but must not contradict an answer.
func (s *story) resend(h *host, _ line) {
	r, done := s.requests[len(s.requests)-1], false
	h.boot.on(0, func() {
		h.boot.replica.Submit(r.Append(nil), func(receipt machine.Receipt, err error) {
			if done = true; err == nil {
				s.record(r, receipt)
			}
		})
	})
	s.runUntil(time.Second, func() bool { return done })
}
