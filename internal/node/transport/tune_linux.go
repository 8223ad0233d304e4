package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// tune asks for Cubic, where the system would use BBR. BBR paces a burst by the
// trickle that came before it, and every ten seconds keeps to four packets for
// 200 ms. Both delay commands. A kernel that declines is only slower.
func tune(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic")
	})
}
