package server

import (
	"sync/atomic"
	"time"

	"example.com/rulebook/internal/size"
)

// HeldTolls is a name's purse for tolls, whose clock a test sets.
type HeldTolls struct {
	purse
	Elapsed atomic.Int64
	Asked   atomic.Bool
}

// HoldTolls takes a name that has not connected yet.
func (s *Server) HoldTolls(name string) *HeldTolls {
	h := new(HeldTolls)
	h.overdraft, h.now = overdraft, func() time.Time { h.Asked.Store(true); return time.Unix(0, h.Elapsed.Load()) }
	s.paces.Store(name, pace{tolls: &h.purse})
	return h
}

// Leave spends all but so much of one core's time.
func (h *HeldTolls) Leave(left time.Duration) {
	h.spend(mostSaved+mostOwed-left/time.Duration(size.Cores()), mostOwed+overdraft)
}

// Overdrawn reports whether that is gone too.
func (h *HeldTolls) Overdrawn() bool { return h.spend(0, 0) >= mostOwed }

// EarnBy sets the clock by which a name earns its requests. It must not have connected yet.
func (s *Server) EarnBy(name string, now func() time.Time) {
	s.paces.Store(name, pace{serving: &purse{now: now}, reading: &purse{now: time.Now}, errands: newErrands()})
}

// BudgetHeld returns the bytes that all connections hold.
func (s *Server) BudgetHeld() int64 { return s.budget.Held() }

// QueueRoom returns the bytes of commands that a new caller could send.
func (s *Server) QueueRoom() int { return s.queue.Connection("", "").Bytes() }

// BeginToStop does the first step of Stop.
func (s *Server) BeginToStop() { s.stop() }

// RPCs returns the full names of all the gRPC methods that it serves, by their short ones.
func (s *Server) RPCs() map[string][]string {
	methods := map[string][]string{}
	for name, service := range s.grpc.GetServiceInfo() {
		for _, m := range service.Methods {
			methods[m.Name] = append(methods[m.Name], "/"+name+"/"+m.Name)
		}
	}
	return methods
}

// PingWaits reports whether one of a name's waits for a place.
func (s *Server) PingWaits(name string) bool {
	p, _ := s.paces.Load(name)
	e := p.(pace).errands
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.nextPing != nil && len(e.places) == errandPlaces
}
