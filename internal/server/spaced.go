package server

import (
	"net"
	"time"
)

// restAfterRefusal replaces the gap once a call has been refused as too many. It is about a third of what calls then wait.
// Refusals are therefore read and written in batches, and callers who offer more cause no more system calls.
const restAfterRefusal = 100 * time.Millisecond

// spaced is a socket that is read at most once in each gap, for HTTP/2 callers, who cannot be asked to leave one.
//
// Requests then gather in the socket, and share a system call, a goroutine's waking and a batch. So their
// answers share a packet too. It lies beneath TLS, which would hand on what has gathered one record at a time.
// A caller that sends less often than that never waits.
type spaced struct {
	net.Conn
	gap       *gap // nil until the connection is known to need it
	emptiedAt time.Time
	refused   bool // a call since then, by the connection's reader
}

func (s *spaced) Read(b []byte) (int, error) {
	if s.gap == nil {
		return s.Conn.Read(b)
	}
	length := s.gap.imposed()
	if s.refused {
		length = restAfterRefusal
	}
	if length > 0 {
		time.Sleep(time.Until(s.emptiedAt.Add(length)))
	}
	n, err := s.Conn.Read(b)
	if n < len(b) {
		s.emptiedAt, s.refused = time.Now(), false
		s.gap.heard()
	}
	return n, err
}

// CloseWrite lets a server finish an answer to a request that it has not read to the end.
func (s *spaced) CloseWrite() error {
	if half, ok := s.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}
