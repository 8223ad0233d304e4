package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"

	"example.com/rulebook/internal/cluster"
)

// maxStreams keeps one peer from using up a replica's files and memory. An honest
// one needs a single stream, but may leave a few behind that have yet to time out.
const maxStreams = 4

// Dial opens a separate stream to a voter or an observer, so that bulk data delays no frames.
// The context covers only the dialling. Close ends any stream still open.
func (m *Mesh) Dial(ctx context.Context, to cluster.Replica, purpose string) (net.Conn, error) {
	if purpose == "" {
		return nil, errors.New("a stream needs a purpose")
	}
	c, err := m.dial(ctx, to, purpose)
	if err != nil {
		return nil, fmt.Errorf("reach %s: %w", to.Name, err)
	}
	return c, nil
}

func (m *Mesh) serveStream(g greeting, c *conn) {
	peer := m.memberAt(c).Name
	if g.From != 0 {
		peer = m.name(g.From)
	}
	defer m.streams.add(peer, -1)
	if m.streams.add(peer, 1) > maxStreams {
		c.Close()
		m.complain("closed a stream, since its peer has too many open", "peer", peer)
		return
	}
	m.config.OnStream(g.From, g.Purpose, c)
}

// streams counts those that are being served, by the name at the other end.
type streams struct {
	mu   sync.Mutex
	open map[string]int
}

func (s *streams) add(peer string, n int) (open int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open[peer] += n
	return s.open[peer]
}
