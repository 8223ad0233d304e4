package sim

import (
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
)

// schedule has a version activated after a delay. Its module must fit in one chunk.
func (s *story) schedule(l line) {
	code := module(l.number(0))
	hash := protocol.HashOf(code)
	s.scheduledFor = epoch.Add(s.now + l.duration(1)).UnixNano()
	activate := &request{Command: command.Command{Body: command.Activate{Module: hash, Replaces: uint32(l.number(0) - 1), At: s.scheduledFor}}}
	s.issue(&request{Command: command.Command{Body: command.Stage{Module: hash, Size: uint32(len(code)), Chunk: code}}}, false, func() {
		s.issue(activate, true, func() {})
	})
	if !s.runUntil(10*time.Second, func() bool { return activate.receipt != nil }) || activate.receipt.Outcome != machine.OK {
		s.fail("story", "it was not scheduled: %+v", activate.receipt)
	}
}

// checkSchedule tells the model where a host says that the scheduled version began,
// and requires that it began exactly at its time.
func (s *story) checkSchedule(h *host, _ line) {
	v := h.boot.replica.Catalog().Active()
	if v.Why != protocol.BySchedule {
		s.fail("story", "version %d came by %s", v.Number, v.Why)
	}
	s.activations = append(s.activations, v.First-1)
	for _, r := range s.requests {
		if got := r.receipt; got != nil && (got.Index >= v.First) != (got.Time >= s.scheduledFor) {
			s.fail("wrong version", "index %d is on the wrong side of the schedule", got.Index)
		}
	}
}
