package server

import (
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine"
)

// wouldOutgrow refuses a call that could add to a state which nearly fills a voter's memory. Even a read does so, if it has an id.
//
// The code is not state_full, which the state machine gives only after it has found that no earlier copy ran.
// Nor is it overloaded, at which a client holds back its reads too.
func (s *Server) wouldOutgrow(c *api.Command, catalog *machine.Catalog) *api.Refusal {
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

// pingsOnFullDisks is the least time between the commands that callers may then have ordered. A client needs a few to connect and learn why it is refused.
const pingsOnFullDisks = time.Second

// mayUseLog keeps the last room of full disks for operators.
func (s *Server) mayUseLog(from *conn) bool {
	if from.member.Role == cluster.Operator || !s.advice.DisksFull() {
		return true
	}
	now, next := int64(time.Since(s.began)), s.pingAt.Load()
	return now >= next && s.pingAt.CompareAndSwap(next, now+int64(pingsOnFullDisks))
}
