package server

import (
	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
)

// wouldOutgrow refuses every call while the disks are full, and any that could add to a state which nearly fills a voter's memory. Even a read does so, if it has an id.
//
// The code is not state_full, which the state machine gives only after it has found that no earlier copy ran.
// Nor is it overloaded, at which a client holds back its reads too.
func (s *Server) wouldOutgrow(c *api.Command, catalog *machine.Catalog) *api.Refusal {
	if s.advice.DisksFull() { // a read takes room in the log too
		return disksFull()
	}
	memory := s.advice.Memory()
	if !memory.Full {
		return nil
	}
	if method := catalog.Active().Description.Find(c.Method); len(c.Id) == 0 && (method == nil || method.ReadOnly) {
		return nil
	}
	return &api.Refusal{Code: protocol.MemoryFull, Message: memory.Alarm, Retryable: true}
}

func disksFull() *api.Refusal {
	const message = "the voters' disks are full, so calls are refused until they have room. `rulebook status` says how much they need"
	return &api.Refusal{Code: protocol.DiskFull, Message: message, Retryable: true}
}
