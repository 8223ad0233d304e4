package sim

// These verbs are for the stories resolve-overtaken-*.txt.
func init() {
	hostVerbs["no-room"] = func(_ *story, h *host, _ line) { h.noRoom = true }
	hostVerbs["make-room"] = func(_ *story, h *host, _ line) { h.noRoom = false }
	hostVerbs["lacks-payment"] = (*story).checkLacksPayment
}

// checkLacksPayment wants a host that got the last payment wrong not to show it as released.
func (s *story) checkLacksPayment(h *host, _ line) {
	if index := s.requests[len(s.requests)-1].receipt.Index; h.boot.replica.Status().Index >= index {
		s.fail("wrong digest", "%s shows a result that no majority attested", h.name())
	}
}
