package server

import "time"

// EarnBy sets the clock by which a name earns its requests. It must not have connected yet.
func (s *Server) EarnBy(name string, now func() time.Time) {
	s.paces.Store(name, pace{serving: &purse{now: now}, reading: &purse{now: time.Now}})
}

// BudgetHeld returns the bytes that all connections hold.
func (s *Server) BudgetHeld() int64 { return s.budget.Held() }

// QueueRoom returns the bytes of commands that a new caller could send.
func (s *Server) QueueRoom() int { return s.queue.Connection("", "").Bytes() }

// BeginToStop does the first step of Stop.
func (s *Server) BeginToStop() { s.stop() }
