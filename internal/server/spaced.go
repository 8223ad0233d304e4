package server

import (
	"net"
	"time"
)

// restAfterRefusal replaces the gap once a call has been refused as too many. It is about a third of what calls then wait.
// Refusals are therefore read and written in batches, and callers who offer more cause no more system calls.
const restAfterRefusal = 100 * time.Millisecond

// worthReading holds some sixteen small calls. A read then adds little to what each costs, so a longer gap would only delay them.
const worthReading = 4 << 10

// spaced is a socket that is read at most once in each gap, for HTTP/2 callers, who cannot be asked to leave one.
//
// Requests then gather in the socket, and share a system call, a goroutine's waking and a batch. So their
// answers share a packet too. It lies beneath TLS, which would hand on what has gathered one record at a time.
// A caller that sends less often than that never waits, and a busy one only until its requests are worth reading.
type spaced struct {
	net.Conn
	gap       *gap // nil until the connection is known to need it
	emptiedAt time.Time
	bytes     int           // read since then
	fillsIn   time.Duration // the time in which worthReading came, at the pace before then
	refused   bool          // a call since then, by the connection's reader
}

func (s *spaced) Read(b []byte) (int, error) {
	if s.gap == nil {
		return s.Conn.Read(b)
	}
	length := min(s.gap.imposed(), s.fillsIn)
	if s.refused {
		length = restAfterRefusal
	}
	if length > 0 {
		time.Sleep(time.Until(s.emptiedAt.Add(length)))
	}
	n, err := s.Conn.Read(b)
	if s.bytes += n; n < len(b) {
		now := time.Now()
		s.fillsIn = min(now.Sub(s.emptiedAt), longestGap) * worthReading / time.Duration(max(s.bytes, 1))
		s.emptiedAt, s.bytes, s.refused = now, 0, false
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
