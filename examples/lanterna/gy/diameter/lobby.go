package diameter

import (
	"crypto/tls"
	"net"
	"sync"

	"example.com/rulebook/internal/server/conns"
)

// mostStrangers bounds the connections that have yet to exchange capabilities. Each holds a file and a buffer.
const mostStrangers = 256

// lobby holds those connections. When it is full, one makes way, so that idle strangers cannot keep a peer out.
type lobby struct {
	once  sync.Once
	limit *conns.Limit
}

func (l *lobby) enter(socket net.Conn) {
	l.once.Do(func() { l.limit = conns.NewLimit(mostStrangers, 0) })
	l.limit.Enter(bare(socket))
}

func (l *lobby) leave(socket net.Conn, admitted bool) {
	if admitted {
		l.limit.Pass(bare(socket))
	} else {
		l.limit.Leave(bare(socket))
	}
}

// bare returns a connection that closes without waiting, which one with TLS may not.
func bare(socket net.Conn) net.Conn {
	if secured, ok := socket.(*tls.Conn); ok {
		return secured.NetConn()
	}
	return socket
}
