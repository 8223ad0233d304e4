package server

import (
	"errors"
	"net"

	"example.com/rulebook/internal/server/budget"
	"example.com/rulebook/internal/server/conns"
)

const (
	// A handshake takes less than usualGreeting, unless its certificate lists many methods. None takes mostGreeting.
	usualGreeting, mostGreeting = 8 << 10, 64 << 10
	// bufferCopies is how much memory a byte takes in a buffer that grows by doubling.
	bufferCopies = 2
)

var errLongGreeting = errors.New("the handshake is too long")

// stranger is a socket that has yet to show a certificate. TLS would gather 256 KiB of it before checking anything.
type stranger struct {
	net.Conn
	large     *conns.Limit // which it enters once it has sent more than is usual
	turnstile *turnstile
	inside    bool // of that
	read      int
	known     bool // its handshake has ended
}

// newLargeGreetings lets long handshakes take a quarter as much as the budget.
// They are not charged to it, or a stranger could have a member's connection closed.
func newLargeGreetings(b *budget.Budget) *conns.Limit {
	return conns.NewLimit(int(b.Limit()/4/(bufferCopies*mostGreeting))+1, 0)
}

func (s *stranger) Read(b []byte) (int, error) {
	if s.known {
		return s.Conn.Read(b)
	}
	if s.read == mostGreeting {
		return 0, errLongGreeting
	}
	s.stepOut()
	n, err := s.Conn.Read(b[:min(len(b), mostGreeting-s.read)])
	s.inside = err == nil && s.turnstile.enter()
	if s.read <= usualGreeting && s.read+n > usualGreeting {
		s.large.Enter(s.Conn)
	}
	s.read += n
	return n, err
}

// Write may wait for the other end, and must not hold up other handshakes meanwhile.
func (s *stranger) Write(b []byte) (int, error) {
	s.stepOut()
	return s.Conn.Write(b)
}

func (s *stranger) stepOut() {
	if s.inside {
		s.inside = false
		s.turnstile.leave()
	}
}

func (s *stranger) leave() {
	s.stepOut()
	s.known = true
	s.large.Leave(s.Conn)
}
