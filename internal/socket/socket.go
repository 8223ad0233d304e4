// Package socket reads and writes TCP connections without telling Go's scheduler.
//
// Package net announces each system call as one that may block. In a process that was idle, that wakes the
// runtime's monitor thread, which then polls every 20 µs. It costs more than the call itself, and for nothing,
// since these sockets never block: a goroutine that must wait does so in the runtime's poller, as usual.
package socket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// Conn is a connection with cheaper reads and writes. Deadlines and Close work as they did.
type Conn struct {
	net.Conn
	raw     syscall.RawConn // nil unless the connection is plain TCP
	in, out transfer
}

// transfer is the read, or the write, that is under way.
type transfer struct {
	sync.Mutex
	step    func(fd uintptr) (finished bool) // made once, so that a call allocates nothing
	data    []byte
	done    int
	errno   syscall.Errno
	patient bool // a write waits for room
	starved bool // a read has found nothing
}

// Wrap takes over a connection. Any but a *net.TCPConn keeps its own Read and Write.
func Wrap(conn net.Conn) *Conn {
	c := &Conn{Conn: conn}
	if tcp, ok := conn.(*net.TCPConn); ok {
		c.raw, _ = tcp.SyscallConn() // it fails only for a nil connection
	}
	c.in.step, c.out.step = c.in.read, c.out.write
	return c
}

func (c *Conn) Read(p []byte) (int, error) {
	if c.raw == nil || len(p) == 0 {
		return c.Conn.Read(p)
	}
	n, err := c.run("read", &c.in, c.raw.Read, p, true)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

// FoundEmpty reports whether the latest Read had to wait. Only plain TCP can tell.
func (c *Conn) FoundEmpty() bool { return c.in.starved }

// MostUnread is as far as Unread counts.
const MostUnread = 32 << 10

var peeks = sync.Pool{New: func() any { return new([MostUnread]byte) }}

// Unread counts the bytes that have arrived and not been read. Only plain TCP can tell.
func (c *Conn) Unread() (n int, known bool) {
	if c.raw == nil {
		return 0, false
	}
	room := peeks.Get().(*[MostUnread]byte)
	defer peeks.Put(room)
	c.raw.Control(func(fd uintptr) { // it fails only for a closed connection
		peeked, _, err := syscall.Recvfrom(int(fd), room[:], syscall.MSG_PEEK)
		n, known = max(peeked, 0), err == nil || err == syscall.EAGAIN
	})
	return n, known
}

func (c *Conn) Write(p []byte) (int, error) {
	if c.raw == nil {
		return c.Conn.Write(p)
	}
	return c.run("write", &c.out, c.raw.Write, p, true)
}

// Offer writes as much as the kernel takes at once, which may be nothing. It waits only for a Write that is under way.
func (c *Conn) Offer(p []byte) (int, error) {
	if c.raw == nil {
		return 0, nil
	}
	return c.run("write", &c.out, c.raw.Write, p, false)
}

// CloseWrite ends the sending half, if the connection has halves.
func (c *Conn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

func (c *Conn) run(op string, t *transfer, poll func(func(uintptr) bool) error, p []byte, patient bool) (int, error) {
	t.Lock()
	defer t.Unlock()
	t.data, t.done, t.errno, t.patient, t.starved = p, 0, 0, patient, false
	err := poll(t.step)
	t.data = nil
	if failure, ok := err.(*net.OpError); ok {
		failure.Op = op
	}
	if t.errno != 0 {
		err = &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(op, t.errno)}
	}
	return t.done, err
}

// mostAtOnce keeps a call short, since the collector cannot stop a thread that is in one.
const mostAtOnce = 256 << 10

func (t *transfer) rest() []byte { return t.data[t.done:min(len(t.data), t.done+mostAtOnce)] }

func (t *transfer) read(fd uintptr) (finished bool) {
	for {
		switch n, errno := read(fd, t.rest()); errno {
		case 0:
			t.done = n
			return true
		case syscall.EINTR:
		case syscall.EAGAIN:
			t.starved = true
			return false
		default:
			t.errno = errno
			return true
		}
	}
}

func (t *transfer) write(fd uintptr) (finished bool) {
	for t.done < len(t.data) {
		switch n, errno := write(fd, t.rest()); errno {
		case 0:
			t.done += n
		case syscall.EINTR:
		case syscall.EAGAIN:
			return !t.patient
		default:
			t.errno = errno
			return true
		}
	}
	return true
}
