package budget

import (
	"net"
	"sync"

	"golang.org/x/net/http2"
)

// requestCopies is how often a body is in memory: as it is gathered, and as text.
const requestCopies = 2

// HTTP1 charges for a request until its answer begins, and for the answer until the socket has taken it.
func (a *Account) HTTP1(conn net.Conn) net.Conn { return &http1Conn{Conn: conn, account: a} }

type http1Conn struct {
	net.Conn
	account *Account
}

func (c *http1Conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.account.holdRequests(requestCopies * n)
	return n, err
}

func (c *http1Conn) Write(b []byte) (int, error) {
	c.account.Hold(len(b) - int(c.account.requests.Swap(0)))
	defer c.account.Hold(-len(b))
	return c.Conn.Write(b)
}

// HTTP2 charges for each request, and for its body, from its headers until its answer has left or either
// end resets it. An answer that waits for the client is not on the wire yet, so its handler must charge for it.
func (a *Account) HTTP2(conn net.Conn) net.Conn {
	return &http2Conn{Conn: conn, account: a, in: frames{skip: len(http2.ClientPreface)}, requests: map[uint32]int{}}
}

type http2Conn struct {
	net.Conn
	account *Account
	in, out frames // net/http reads on one goroutine at a time, and writes on one

	mu       sync.Mutex
	requests map[uint32]int // what is charged, by stream
	latest   uint32         // the highest stream that the client has opened
}

func (c *http2Conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.in.scan(b[:n], func(frame http2.FrameHeader) {
		switch id := frame.StreamID; {
		case frame.Type == http2.FrameHeaders && id > c.latest:
			c.latest = id
			c.charge(id, CallBytes)
		case frame.Type == http2.FrameData && c.requests[id] > 0:
			c.charge(id, requestCopies*int(frame.Length))
		case frame.Type == http2.FrameRSTStream:
			c.end(id)
		}
	})
	return n, err
}

func (c *http2Conn) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.out.scan(b[:n], func(frame http2.FrameHeader) {
		last := (frame.Type == http2.FrameData || frame.Type == http2.FrameHeaders) && frame.Flags.Has(http2.FlagDataEndStream)
		if last || frame.Type == http2.FrameRSTStream {
			c.end(frame.StreamID)
		}
	})
	return n, err
}

func (c *http2Conn) charge(stream uint32, bytes int) {
	c.requests[stream] += bytes
	c.account.Hold(bytes)
}

func (c *http2Conn) end(stream uint32) {
	c.account.Hold(-c.requests[stream])
	delete(c.requests, stream)
}
