package transport

import (
	"net"
	"testing"
)

// caller is a socket that knows only where it comes from, and whether it was closed.
type caller struct {
	net.Conn
	from   net.IP
	closed bool
}

func (c *caller) RemoteAddr() net.Addr { return &net.TCPAddr{IP: c.from} }
func (c *caller) Close() error         { c.closed = true; return nil }

func (c *caller) conn() *conn { return &conn{socket: c, release: func() bool { return true }} }

func TestStrangersOfManyAddressesEvictNoPeer(t *testing.T) {
	for name, story := range map[string]struct {
		voter    bool
		stranger func(i int) net.IP
	}{
		"a voter among many hosts":      {true, func(i int) net.IP { return net.IPv4(10, 9, byte(i>>8), byte(i)) }},
		"an observer beside one host":   {false, func(int) net.IP { return net.IPv4(10, 9, 0, 1) }},
		"an observer beside one prefix": {false, func(i int) net.IP { return net.IP{0: 0xfd, 14: byte(i >> 8), 15: byte(i)} }},
	} {
		var l lobby
		peer := &caller{from: net.IPv4(10, 0, 0, 1)}
		if story.voter {
			l.expect(1, peer.conn())
		}
		l.enter(peer.conn())
		for i := range 4 * maxWaiting {
			l.enter((&caller{from: story.stranger(i)}).conn())
		}
		if peer.closed || len(l.waiting) != maxWaiting {
			t.Errorf("%s: closed is %v, and %d wait", name, peer.closed, len(l.waiting))
		}
	}
}
