package budget

import (
	"bytes"
	"net"
)

// requestCopies is how often a body is in memory: as it is gathered, and as text.
const requestCopies = 2

// lineBytes is what a header takes once it is parsed, besides its text. Any line may be one.
const lineBytes = 128

// HTTP1 charges for a request until its answer begins, and for the answer until the socket has taken it.
func (a *Account) HTTP1(conn net.Conn) net.Conn { return &http1Conn{Conn: conn, account: a} }

type http1Conn struct {
	net.Conn
	account *Account
}

func (c *http1Conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.account.holdRequests(requestCopies*n + lineBytes*bytes.Count(b[:n], []byte{'\n'}))
	return n, err
}

func (c *http1Conn) Write(b []byte) (int, error) {
	if bytes.HasPrefix(b, []byte("HTTP/1.1 100 ")) { // which only asks for the body
		return c.Conn.Write(b)
	}
	c.account.Hold(len(b) - int(c.account.requests.Swap(0)))
	defer c.account.Hold(-len(b))
	return c.Conn.Write(b)
}
