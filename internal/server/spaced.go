package server

import (
	"net"
	"time"
)

// spaced is a socket that is read at most once in each gap, for HTTP/2 callers, who cannot be asked to leave one.
//
// Requests then gather in the socket, and share a system call, a goroutine's waking and a batch. So their
// answers share a packet too. It lies beneath TLS, which would hand on what has gathered one record at a time.
// A caller that sends less often than that never waits.
type spaced struct {
	net.Conn
	gap       *gap // nil until the connection is known to need it
	emptiedAt time.Time
}

func (s *spaced) Read(b []byte) (int, error) {
	if s.gap == nil {
		return s.Conn.Read(b)
	}
	if length := s.gap.imposed(); length > 0 {
		time.Sleep(time.Until(s.emptiedAt.Add(length)))
	}
	n, err := s.Conn.Read(b)
	if n < len(b) {
		s.emptiedAt = time.Now()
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
