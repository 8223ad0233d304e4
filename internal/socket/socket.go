// Package socket reads and writes TCP connections without telling Go's scheduler.
//
// Package net announces each system call as one that may block. In a process that was idle, that wakes the
// runtime's monitor thread, which then polls every 20 µs. It costs more than the call itself, and for nothing,
// since these sockets never block: a goroutine that must wait does so in the runtime's poller, as usual.
//
// A replica goes further, and gives its Go clients' sockets to a Poller of its own.
package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Conn is a connection with cheaper reads and writes. Deadlines and Close work as they did.
type Conn struct {
	net.Conn
	raw     syscall.RawConn // nil unless the connection is plain TCP
	in, out transfer

	changing sync.Mutex
	adopted  atomic.Pointer[adopted] // once it is set, the connection above has only its addresses
}

// transfer is the read, or the write, that is under way.
type transfer struct {
	sync.Mutex
	step    func(fd uintptr) (finished bool) // made once, so that a call allocates nothing
	data    []byte
	done    int
	errno   syscall.Errno
	patient bool // a write waits for room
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
	n, err := c.run("read", &c.in, p, true)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (c *Conn) Write(p []byte) (int, error) {
	if c.raw == nil {
		return c.Conn.Write(p)
	}
	return c.run("write", &c.out, p, true)
}

// Offer writes as much as the kernel takes at once, which may be nothing. It waits only for a Write that is under way.
func (c *Conn) Offer(p []byte) (int, error) {
	if c.raw == nil {
		return 0, nil
	}
	return c.run("write", &c.out, p, false)
}

// CloseWrite ends the sending half, if the connection has halves.
func (c *Conn) CloseWrite() error {
	if a := c.adopted.Load(); a != nil {
		return a.control(func(fd int) error { return syscall.Shutdown(fd, syscall.SHUT_WR) })
	}
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// Close may be called at any time, from any goroutine.
func (c *Conn) Close() error {
	c.changing.Lock()
	defer c.changing.Unlock()
	if a := c.adopted.Load(); a != nil {
		return a.close()
	}
	return c.Conn.Close()
}

// SetDeadline is part of net.Conn.
func (c *Conn) SetDeadline(at time.Time) error {
	return errors.Join(c.SetReadDeadline(at), c.SetWriteDeadline(at))
}

// SetReadDeadline is part of net.Conn.
func (c *Conn) SetReadDeadline(at time.Time) error {
	if a := c.adopted.Load(); a != nil {
		a.readBy.set(at, a.reader.Wake)
		return nil
	}
	return c.Conn.SetReadDeadline(at)
}

// SetWriteDeadline is part of net.Conn.
func (c *Conn) SetWriteDeadline(at time.Time) error {
	if a := c.adopted.Load(); a != nil {
		a.writeBy.set(at, a.wakeWriter)
		return nil
	}
	return c.Conn.SetWriteDeadline(at)
}

// Reader returns the task that reads an adopted connection, or nil.
func (c *Conn) Reader() *Task {
	if a := c.adopted.Load(); a != nil {
		return a.reader
	}
	return nil
}

func (c *Conn) run(op string, t *transfer, p []byte, patient bool) (int, error) {
	t.Lock()
	defer t.Unlock()
	t.data, t.done, t.errno, t.patient = p, 0, 0, patient
	err := c.poll(t)
	t.data = nil
	if failure, ok := err.(*net.OpError); ok {
		err = failure.Err
	}
	if t.errno != 0 {
		err = os.NewSyscallError(op, t.errno)
	}
	if err != nil {
		err = &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
	}
	return t.done, err
}

// poll repeats a transfer's step until that has finished.
func (c *Conn) poll(t *transfer) error {
	switch a, reading := c.adopted.Load(), t == &c.in; {
	case a != nil && reading:
		return a.read(t)
	case a != nil:
		return a.write(t)
	case reading:
		return c.raw.Read(t.step)
	}
	return c.raw.Write(t.step)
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
