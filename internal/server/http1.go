package server

import (
	"bytes"
	"context"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/server/h1"
	"example.com/rulebook/internal/server/h2"
)

// A request goes to net/http if it is longer than this, or if it takes this long to arrive.
const plainBytes, plainWithin = maxHeaderBytes, 100 * time.Millisecond

// idleBytes is the room that a connection keeps between requests.
const idleBytes = 2 << 10

// Some clients end a body with a blank line. As net/http does, a connection skips this many such bytes, however they are split.
const mostBlanks = 4

// serveHTTP1 answers a connection's requests for as long as they are plain calls. From the first that is not, net/http has the connection.
func (p *port) serveHTTP1(c *conn, first []byte) {
	c.Conn = c.watchPipeline()
	unread, open := p.server.servePlainCalls(c, first)
	if !open {
		c.Close()
		return
	}
	c.raw.SetDeadline(time.Time{})
	unread = bytes.TrimLeft(unread, "\r\n") // which net/http skips only after a body that it has read
	c.Conn = c.account.HTTP1(&peeked{c.Conn, unread})
	p.http.hand(c)
}

func (s *Server) servePlainCalls(c *conn, first []byte) (unread []byte, open bool) {
	s.servingDirectly.RLock()
	defer s.servingDirectly.RUnlock()
	defer context.AfterFunc(s.stopping, func() { c.raw.SetReadDeadline(time.Now()) })()
	defer context.AfterFunc(s.stopped, c.cut)()
	usual, held := make([]byte, 0, idleBytes), 0
	moveTo := func(room []byte) {
		holds := 2 * cap(room) // as they are read, and as they are parsed
		c.account.Hold(holds - held)
		unread, held = append(room, unread...), holds
	}
	defer func() { c.account.Hold(-held) }()

	var request h2.Message
	var due time.Time // for the rest of a request that has begun
	var blanks int    // that may still be skipped
	unread = first
	for moveTo(usual); ; {
		for ; blanks > 0 && len(unread) > 0 && (unread[0] == '\r' || unread[0] == '\n'); blanks-- {
			unread = unread[:copy(unread, unread[1:])]
		}
		switch length := h1.Parse(unread, &request); {
		case length == 0, length > plainBytes:
			return unread, true
		case length > len(unread):
			if due.IsZero() && len(unread) > 0 {
				due = time.Now().Add(plainWithin)
			}
			if len(unread) == cap(unread) {
				moveTo(make([]byte, 0, min(max(length, 2*cap(unread)), plainBytes)))
			}
			n, err := s.readMore(c, unread, due)
			if unread = unread[:len(unread)+n]; n == 0 && err != nil {
				return unread, len(unread) > 0
			}
		default:
			call := new(api.Command)
			if !s.mayCallPlainly(c, &request) || !s.readCall(&request, call) {
				return unread, true
			}
			if !s.answerPlainCall(c, call) {
				return nil, false
			}
			unread, due, blanks = unread[:copy(unread, unread[length:])], time.Time{}, mostBlanks
			if cap(unread) > idleBytes && len(unread) <= idleBytes {
				moveTo(usual)
				request = h2.Message{} // whose fields may be as long
			}
		}
	}
}

// readMore reads into the room beyond what has been read already.
func (s *Server) readMore(c *conn, read []byte, due time.Time) (int, error) {
	if len(read) == 0 {
		due = time.Now().Add(idleWithin)
	}
	if c.raw.SetReadDeadline(due); s.stopping.Err() != nil {
		return 0, s.stopping.Err()
	}
	return c.Read(read[len(read):cap(read)])
}

func (s *Server) answerPlainCall(c *conn, call *api.Command) (open bool) {
	c.payToRead(0)
	c.checkPipeline()
	answer, refusal := s.call(c.singles.ctx, c, call)
	c.chargeFor(refusal)
	last := s.stopping.Err() != nil
	response := h1.AppendResponse(make([]byte, 0, 512), responseTo(make([]byte, 0, 256), answer, refusal), last)
	c.account.Hold(len(response))
	defer c.account.Hold(-len(response))
	c.raw.SetWriteDeadline(time.Now().Add(readWithin))
	_, err := c.Write(response)
	return err == nil && !last
}
