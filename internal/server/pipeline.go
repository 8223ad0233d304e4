package server

import (
	"net"
	"sync"
	"time"

	"example.com/rulebook/internal/socket"
	"example.com/rulebook/internal/stall"
)

const (
	// A socket with this much unread is crowded: its window may have closed, so that older requests wait at their sender.
	crowdBytes = socket.MostUnread
	// Those would crowd it again within this time of its running dry.
	refillWithin = time.Second
	// The marks of a connection are at least this far apart.
	markEvery = 250 * time.Millisecond
)

// pipeline knows how long an HTTP/1.1 request may have waited behind the earlier ones of its connection, which are answered one at a time.
// Its times are the earliest at which some bytes can have been sent, but for the network's delay.
type pipeline struct {
	inHand time.Time // the request that is being served

	mu       sync.Mutex // net/http reads ahead while a handler writes
	inSocket time.Time  // the bytes that have not been read
	latest   time.Time  // those of the latest read
	read     int64
	marks    []pipelineMark // for a socket that never runs dry
	reading  bool
	behind   bool // the latest read may have left something
	crowded  bool
	dryAt    time.Time // when the socket first ran dry since it was last seen crowded
}

// pipelineMark says that all but the first so many bytes of a connection came after some time.
type pipelineMark struct {
	bytes int64
	at    time.Time
}

// watchPipeline puts a reader beneath the connection's TLS, and returns one above it.
func (c *conn) watchPipeline() net.Conn {
	now := time.Now()
	c.pipeline = &pipeline{inHand: now, inSocket: now, latest: now, behind: true}
	c.socket.Conn = pipelineSocket{&c.toll}
	return pipelineRequests{c.plain, c.pipeline, c.toll.Unread}
}

// checkPipeline comes before a call is dated.
func (c *conn) checkPipeline() {
	if c.pipeline != nil && time.Since(c.pipeline.inHand) >= stall.Long {
		c.heldBack.Store(true)
	}
}

type pipelineSocket struct{ *tolled }

func (s pipelineSocket) Read(b []byte) (int, error) {
	p, began := s.of.pipeline, time.Now()
	p.mu.Lock()
	p.reading = true
	p.mu.Unlock()
	n, err := s.tolled.Read(b)
	p.noteRead(began, time.Now(), n, s.FoundEmpty(), 0 < n && n < len(b))
	return n, err
}

// noteRead takes a read that may have begun by waiting at an empty socket, and may have left it empty.
// The time within a read is idle, or else is counted by a backlog.
func (p *pipeline) noteRead(began, ended time.Time, n int, foundEmpty, leftEmpty bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.inSocket = p.inSocket.Add(ended.Sub(began)); foundEmpty {
		p.runDry(began, ended)
	}
	p.latest, p.read, p.reading, p.behind = p.inSocket, p.read+int64(n), false, !leftEmpty
	for ; len(p.marks) > 0 && p.marks[0].bytes <= p.read; p.marks = p.marks[1:] {
		if at := p.marks[0].at; at.After(p.inSocket) {
			p.inSocket = at
		}
	}
	if leftEmpty {
		p.runDry(ended, ended)
	}
}

// runDry takes a time throughout which the socket was empty.
func (p *pipeline) runDry(from, until time.Time) {
	if p.dryAt.IsZero() {
		p.dryAt = from
	}
	if p.crowded = p.crowded && until.Sub(p.dryAt) < refillWithin; !p.crowded {
		p.inSocket = until
	}
}

// noteAnswer looks at what waits as an answer leaves. Only a caller that pipelines has anything there then.
func (p *pipeline) noteAnswer(now time.Time, unread func() (int, bool)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.reading || !p.behind && !p.crowded {
		return
	}
	switch n, known := unread(); {
	case n >= crowdBytes:
		p.crowded, p.dryAt = true, time.Time{}
	case known && !p.crowded && (len(p.marks) == 0 || now.Sub(p.marks[len(p.marks)-1].at) >= markEvery):
		p.marks = append(p.marks, pipelineMark{p.read + int64(n), now})
	}
}

type pipelineRequests struct {
	net.Conn
	*pipeline
	unread func() (int, bool)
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

func (r pipelineRequests) Write(b []byte) (int, error) {
	r.noteAnswer(time.Now(), r.unread)
	return r.Conn.Write(b)
}
