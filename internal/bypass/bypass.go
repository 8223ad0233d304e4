// Package bypass lets a stream's messages go past gRPC, on gRPC's own connection.
//
// gRPC passes each message between goroutines at both ends. A client that sends
// one command at a time pays more for that than for the command. So the Go client
// still opens the stream with gRPC, which decides how it begins and ends, but the
// messages travel beside it. After the Preface, each end sends frames:
//
//	kind (1 byte), length (4 bytes), payload
package bypass

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"
)

// Preface is what a client says first, where gRPC alone would say "PRI".
const Preface = "RB1"

// The kinds of frame.
const (
	grpcBytes byte = iota
	message
)

const (
	headerBytes = 5
	keptBytes   = 4 << 10 // A larger buffer serves only one frame, since no budget counts an idle one.
)

// Conn is the connection as gRPC sees it.
type Conn struct {
	net.Conn
	// Hold, if it is set before the first Read, is told a message's size before
	// room is made for it, and the opposite once the message has been taken.
	Hold func(bytes int)

	limit int
	take  func([]byte) error

	frames *bufio.Reader
	unread int // of a frame of gRPC's
	in     []byte

	writing sync.Mutex
	out     []byte
}

// New wraps a connection whose preface has passed. Whoever reads it calls take
// with each message, of at most limit bytes, which is valid until take returns.
func New(conn net.Conn, limit int, take func([]byte) error) *Conn {
	return &Conn{Conn: conn, limit: limit, take: take, frames: bufio.NewReaderSize(conn, 1<<10)}
}

// Read returns gRPC's bytes, and sees to the messages that come before them.
func (c *Conn) Read(b []byte) (int, error) {
	for c.unread == 0 {
		if err := c.nextFrame(); err != nil {
			return 0, err
		}
	}
	n, err := c.frames.Read(b[:min(len(b), c.unread)])
	c.unread -= n
	return n, err
}

func (c *Conn) nextFrame() error {
	header, err := c.frames.Peek(headerBytes)
	if err != nil {
		return err
	}
	kind, length := header[0], binary.BigEndian.Uint32(header[1:])
	c.frames.Discard(headerBytes)
	switch {
	case kind > message || int64(length) > int64(c.limit):
		return fmt.Errorf("a frame has kind %d and %d bytes, and the limit is %d", kind, length, c.limit)
	case kind == grpcBytes:
		c.unread = int(length)
		return nil
	}
	if c.Hold != nil {
		c.Hold(int(length))
		defer c.Hold(-int(length))
	}
	payload := slices.Grow(c.in[:0], int(length))[:length]
	if cap(payload) <= keptBytes {
		c.in = payload
	}
	if _, err := io.ReadFull(c.frames, payload); err != nil {
		return err
	}
	return c.take(payload)
}

// Write sends gRPC's bytes.
func (c *Conn) Write(b []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if err := c.write(append(c.begin(grpcBytes), b...)); err != nil {
		return 0, err
	}
	return len(b), nil
}

// Send sends a message.
func (c *Conn) Send(m proto.Message) error {
	c.writing.Lock()
	defer c.writing.Unlock()
	frame, err := proto.MarshalOptions{}.MarshalAppend(c.begin(message), m)
	if err != nil {
		return err
	}
	return c.write(frame)
}

func (c *Conn) begin(kind byte) []byte { return append(c.out[:0], kind, 0, 0, 0, 0) }

func (c *Conn) write(frame []byte) error {
	binary.BigEndian.PutUint32(frame[1:], uint32(len(frame)-headerBytes))
	if cap(frame) <= keptBytes {
		c.out = frame
	}
	_, err := c.Conn.Write(frame)
	return err
}
