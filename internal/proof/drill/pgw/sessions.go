package pgw

import "example.com/rulebook/internal/proof/drill/workload"

// sessionsPerSite keeps a pooled account to about the 64 sessions that it has under the other ways, over three sites.
const sessionsPerSite = 22

// Sessions turns a workload's reports and charges into the requests of numbered sessions.
type Sessions struct {
	serial uint64 // of the last session; its upper half names the link
	open   map[slot]session
}

// NewSessions returns those of the link with a number.
func NewSessions(link uint32) Sessions {
	return Sessions{serial: uint64(link) << 32, open: map[slot]session{}}
}

// A slot is one of the sessions that an account can have.
type slot struct{ account, session uint32 }

type session struct{ serial, number uint32 }

func slotOf(op workload.Op) slot { return slot{op.Account, uint32(op.Session % sessionsPerSite)} }

// Next returns the request for a report or a charge. It reports and wants the very same amounts,
// so the first request of a session reports usage too, as a real one would not.
func (s *Sessions) Next(op workload.Op) workload.Op {
	charge, at := op.Kind == workload.Charge, slotOf(op)
	op.Kind = workload.Credit
	last, open := s.open[at]
	if charge || !open {
		s.serial++
		op.Serial, op.Step = s.serial, workload.Initial
	} else {
		op.Serial, op.Number, op.Step = s.serial>>32<<32|uint64(last.serial), last.number+1, workload.Update
	}
	switch {
	case charge:
		op.Step, op.Amount, op.Want = workload.SingleEvent, 0, op.Amount
	case open && op.Want == 0:
		op.Step = workload.Termination
		delete(s.open, at)
	default:
		s.open[at] = session{uint32(op.Serial), op.Number}
	}
	return op
}

// failed gives up the session of a request that was refused as a whole, as a network would.
func (s *Sessions) failed(op workload.Op) {
	if at := slotOf(op); s.open[at].serial == uint32(op.Serial) {
		delete(s.open, at)
	}
}
