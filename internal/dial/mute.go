package dial

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// An address that accepts connections and says nothing, as a hung proxy does, would win every race. So it goes last for a while.

// shunFor outlasts any caller's wait between two attempts. It ends, since the next address may answer and be of no use.
const shunFor = time.Minute

var mutes = &shunned{since: map[string]time.Time{}}

// shunned holds when each address last gave no answer, by ip:port.
type shunned struct {
	mu    sync.Mutex
	since map[string]time.Time
}

// Shun notes that a connection's other end has not answered.
func Shun(conn net.Conn) {
	mutes.mu.Lock()
	defer mutes.mu.Unlock()
	maps.DeleteFunc(mutes.since, func(_ string, since time.Time) bool { return time.Since(since) > shunFor })
	mutes.since[conn.RemoteAddr().String()] = time.Now()
}

// inOrder keeps the resolver's order, but for those that are shunned. The latest of them comes last.
func (s *shunned) inOrder(ips []string, port string) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	since := func(ip string) time.Time {
		if at := s.since[net.JoinHostPort(ip, port)]; time.Since(at) <= shunFor {
			return at
		}
		return time.Time{}
	}
	return slices.SortedStableFunc(slices.Values(ips), func(a, b string) int { return since(a).Compare(since(b)) })
}

// Watched is TCP for a caller that does not see the handshake. It shuns a connection on which nothing came, unless the caller soon gave that up.
func Watched(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	conn, err := TCP(ctx, dialer, address)
	if err != nil {
		return nil, err
	}
	return &watched{Conn: conn, opened: time.Now()}, nil
}

// Within returns Watched in the form that libraries take, with a limit for each address.
func Within(limit time.Duration) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		return Watched(ctx, &net.Dialer{Timeout: limit}, address)
	}
}

type watched struct {
	net.Conn
	opened time.Time
	judged atomic.Bool
}

func (w *watched) Read(p []byte) (int, error) {
	n, err := w.Conn.Read(p)
	if !w.judged.Swap(true) && n == 0 && err != nil {
		Shun(w)
	}
	return n, err
}

func (w *watched) Close() error {
	if !w.judged.Swap(true) && time.Since(w.opened) >= nextAfter {
		Shun(w)
	}
	return w.Conn.Close()
}
