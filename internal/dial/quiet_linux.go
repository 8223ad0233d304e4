package dial

import (
	"net"

	"example.com/rulebook/internal/socket"
)

// quiet keeps a connection's reads and writes from waking the runtime's monitor thread.
func quiet(conn net.Conn) net.Conn { return socket.Wrap(conn) }
