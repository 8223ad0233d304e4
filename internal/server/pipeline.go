package server

import (
	"net"
	"time"

	"example.com/rulebook/internal/stall"
)

// pipeline knows how long an HTTP/1.1 request may have waited behind the earlier ones of its connection, which are answered one at a time.
// Its times are the earliest at which some bytes can have arrived.
type pipeline struct {
	inSocket time.Time // those that have not been read
	latest   time.Time // those of the latest read
	inHand   time.Time // the request that is being served
}

// watchPipeline puts a reader beneath the connection's TLS, and returns one above it.
func (c *conn) watchPipeline() net.Conn {
	now := time.Now()
	c.pipeline = &pipeline{now, now, now}
	c.socket.Conn = pipelineSocket{&c.toll}
	return pipelineRequests{c.plain, c.pipeline}
}

// checkPipeline comes before a call is dated.
func (c *conn) checkPipeline() {
	if c.pipeline != nil && time.Since(c.pipeline.inHand) >= stall.Long {
		c.heldBack.Store(true)
	}
}

type pipelineSocket struct{ *tolled }

func (s pipelineSocket) Read(b []byte) (int, error) {
	began := time.Now()
	n, err := s.tolled.Read(b)
	s.of.pipeline.noteRead(began, time.Now(), s.FoundEmpty(), n < len(b))
	return n, err
}

// noteRead takes a read that may have begun by waiting at an empty socket, and may have left it empty.
// The time within a read is idle, or else is counted by a backlog.
func (p *pipeline) noteRead(began, ended time.Time, foundEmpty, leftEmpty bool) {
	if p.inSocket = p.inSocket.Add(ended.Sub(began)); foundEmpty {
		p.inSocket = ended
	}
	if p.latest = p.inSocket; leftEmpty {
		p.inSocket = ended
	}
}

type pipelineRequests struct {
	net.Conn
	*pipeline
}

// Read relies on TLS and the parsers to read only when they have no whole request left.
// The exception is the one byte that net/http reads ahead, to notice a hang-up.
func (r pipelineRequests) Read(b []byte) (int, error) {
	n, err := r.Conn.Read(b)
	if len(b) > 1 {
		r.inHand = r.latest
	}
	return n, err
}
