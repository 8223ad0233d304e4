package server

import "time"

// EarnBy sets the clock by which a name earns its requests. It must not have connected yet.
func (s *Server) EarnBy(name string, now func() time.Time) {
	s.paces.Store(name, pace{serving: &purse{now: now}, reading: &purse{now: time.Now}})
}
