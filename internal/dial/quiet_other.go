//go:build !linux

package dial

import "net"

// Only Linux has stable raw system calls.
func quiet(conn net.Conn) net.Conn { return conn }
