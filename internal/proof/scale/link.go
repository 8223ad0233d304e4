package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

var (
	delay = flag.Duration("delay", 200*time.Microsecond, "added to every message between processes, each way")
	port  = flag.Int("port", 27100, "of executor 0")
	le    = binary.LittleEndian
)

// A link is a TCP connection that never blocks. A message is its length, the time when it is due, and its bytes.
type link struct {
	file        *os.File
	fd          int
	in, out     []byte
	inbox       []message
	sent, heard int64
}

type message struct {
	due   int64
	bytes []byte
}

func newLink(c net.Conn) *link {
	defer c.Close()
	l := &link{file: must(c.(*net.TCPConn).File())}
	l.fd = int(l.file.Fd())
	check(unix.SetNonblock(l.fd, true))
	return l
}

func address(executor int) string { return fmt.Sprint("127.0.0.1:", *port+executor) }

func dial(executor, self int) *link {
	for range 1000 {
		if c, err := net.Dial("tcp", address(executor)); err == nil {
			must(c.Write([]byte{byte(self)}))
			return newLink(c)
		}
		time.Sleep(10 * time.Millisecond)
	}
	panic("no executor")
}

func (l *link) send(parts ...[]byte) {
	n := 0
	for _, p := range parts {
		n += len(p)
	}
	l.out = le.AppendUint64(le.AppendUint32(l.out, uint32(n)), uint64(time.Now().Add(*delay).UnixNano()))
	for _, p := range parts {
		l.out = append(l.out, p...)
	}
	l.sent += int64(12 + n)
	l.flush()
}

func (l *link) flush() {
	if n, _ := unix.Write(l.fd, l.out); n > 0 {
		l.out = l.out[:copy(l.out, l.out[n:])]
	}
}

func (l *link) read() error {
	l.in = slices.Grow(l.in, 256<<10)
	n, err := unix.Read(l.fd, l.in[len(l.in):cap(l.in)])
	if err == unix.EAGAIN || err == unix.EINTR {
		return nil
	} else if n <= 0 {
		return io.EOF
	}
	l.heard += int64(n)
	rest := l.in[:len(l.in)+n]
	for len(rest) >= 12 && len(rest) >= 12+int(le.Uint32(rest)) {
		end := 12 + int(le.Uint32(rest))
		l.inbox, rest = append(l.inbox, message{int64(le.Uint64(rest[4:])), slices.Clone(rest[12:end])}), rest[end:]
	}
	l.in = append(l.in[:0], rest...)
	return nil
}

// next returns the first message if it is due, and leaves it there.
func (l *link) next() []byte {
	if l == nil || len(l.inbox) == 0 || l.inbox[0].due > time.Now().UnixNano() {
		return nil
	}
	return l.inbox[0].bytes
}

func (l *link) drop() { l.inbox = l.inbox[1:] }

// poll moves bytes. It waits for some, but no longer than a time, or than until a message is due.
func poll(links []*link, wait time.Duration, ignore *link) error {
	var space [16]unix.PollFd
	fds := space[:len(links)]
	for i, l := range links {
		if fds[i].Fd = -1; l == nil {
			continue
		}
		if fds[i] = (unix.PollFd{Fd: int32(l.fd), Events: unix.POLLIN}); len(l.out) > 0 {
			fds[i].Events |= unix.POLLOUT
		}
		if len(l.inbox) > 0 && l != ignore {
			wait = min(wait, time.Duration(l.inbox[0].due-time.Now().UnixNano()))
		}
	}
	timeout := unix.NsecToTimespec(int64(max(wait, 0)))
	unix.Ppoll(fds, &timeout, nil)
	for i, l := range links {
		if fds[i].Revents&unix.POLLOUT != 0 {
			l.flush()
		}
		if fds[i].Revents&^unix.POLLOUT != 0 {
			if err := l.read(); err != nil {
				return err
			}
		}
	}
	return nil
}
