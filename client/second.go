package client

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"example.com/rulebook/api"
)

// mostProbes may go unanswered, at silentAfter each, before a second connection counts as dead.
const mostProbes = 4

// Probes queue behind an upload, so each probeBytes of that earn one more. A replica answers within mostUnanswered bytes.
const probeBytes, mostUnanswered = 4 << 10, 128 << 10

// probeMethod is answered or refused at once, whatever the replica's state.
const probeMethod = "/grpc.health.v1.Health/Check"

// second watches the connection on which a link makes its requests. Pings and pulses go by the stream, so they say nothing of it.
type second struct {
	rpc    *grpc.ClientConn
	socket atomic.Pointer[watched] // the latest that gRPC has dialled

	// These are guarded by the client's lock.
	abandoned bool // a request has ended without a reply
	probes    int
	checkedAt time.Time
}

// watched is a connection that notes when anything arrives.
type watched struct {
	net.Conn
	heard atomic.Bool
	sent  atomic.Int64 // bytes, since it was last idle
}

func (w *watched) Read(b []byte) (int, error) {
	n, err := w.Conn.Read(b)
	w.heard.Store(true)
	return n, err
}

func (w *watched) Write(b []byte) (int, error) {
	w.sent.Add(int64(len(b)))
	return w.Conn.Write(b)
}

// patience returns how many probes may go unanswered.
func (w *watched) patience() int {
	return mostProbes + int(min(w.sent.Load(), mostUnanswered)/probeBytes)
}

// watching has gRPC dial a link's second connection so that checkSecond can see it.
func (c *Client) watching(l *link) grpc.DialOption {
	return grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
		conn, err := c.config.Dial(ctx, l.replica)
		if err != nil {
			return nil, err
		}
		socket := &watched{Conn: conn}
		l.second.socket.Store(socket)
		return socket, nil
	})
}

// checkSecond closes a second connection that stays silent while the stream speaks. Its requests then fail over, and the next dials again.
// If both are silent, the link's other rules decide.
func (l *link) checkSecond(now time.Time) {
	s := &l.second
	socket := s.socket.Load()
	if socket == nil || now.Sub(s.checkedAt) < silentAfter {
		return
	}
	suspect := l.requests+l.lent > 0 || s.abandoned
	if s.probes > 0 {
		suspect = l.heardAt.After(s.checkedAt)
	}
	s.checkedAt, s.abandoned = now, false
	if !suspect && s.probes == 0 {
		socket.sent.Store(0)
	}
	switch {
	case socket.heard.Swap(false) || !suspect:
		s.probes = 0
	case s.probes >= socket.patience():
		s.probes = 0
		socket.Close()
	default:
		s.probes++
		l.nudge()
		go s.probe(l.ctx)
	}
}

func (s *second) probe(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, mostProbes*silentAfter)
	defer cancel()
	s.rpc.Invoke(ctx, probeMethod, &api.PingRequest{}, &api.PingRequest{}) // any empty message will do, and so will any reply
}
