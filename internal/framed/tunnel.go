package framed

import (
	"encoding/binary"
	"fmt"
	"net"
	"sync"

	"google.golang.org/protobuf/proto"
)

// TunnelPreface is what a Go client of release 1.0 says first, where gRPC alone would say "PRI".
const TunnelPreface = "RB1"

// The kinds of frame in a Tunnel.
const (
	grpcBytes byte = iota
	message
)

// Tunnel is the connection of a Go client of release 1.0, as gRPC sees it. That client opens its stream with gRPC,
// and mixes the stream's messages with gRPC's own bytes, so each frame begins with a byte for its kind.
// Replicas accept it only so that they can be upgraded before their callers. It goes when format level 1 does.
type Tunnel struct {
	net.Conn
	*Reader
	take   func([]byte) error
	unread int // of a frame of gRPC's

	writing sync.Mutex
}

// NewTunnel wraps a connection whose preface has passed. Whoever reads it calls take with each message.
func NewTunnel(conn net.Conn, limit int, take func([]byte) error) *Tunnel {
	return &Tunnel{Conn: conn, Reader: NewReader(conn, limit), take: take}
}

// Read returns gRPC's bytes, and sees to the messages that come before them.
func (t *Tunnel) Read(b []byte) (int, error) {
	for t.unread == 0 {
		header, err := t.from.Peek(1 + lengthBytes)
		if err != nil {
			return 0, err
		}
		kind := header[0]
		switch t.from.Discard(1); kind {
		case grpcBytes:
			t.unread, err = t.length()
		case message:
			err = t.next(t.take)
		default:
			err = fmt.Errorf("a frame has kind %d", kind)
		}
		if err != nil {
			return 0, err
		}
	}
	n, err := t.from.Read(b[:min(len(b), t.unread)])
	t.unread -= n
	return n, err
}

// Write sends gRPC's bytes.
func (t *Tunnel) Write(b []byte) (int, error) {
	if err := t.write(grpcBytes, b); err != nil {
		return 0, err
	}
	return len(b), nil
}

// Send sends a message.
func (t *Tunnel) Send(m proto.Message) error {
	encoded, err := proto.Marshal(m)
	if err != nil {
		return err
	}
	return t.write(message, encoded)
}

func (t *Tunnel) write(kind byte, payload []byte) error {
	t.writing.Lock()
	defer t.writing.Unlock()
	_, err := t.Conn.Write(append(binary.BigEndian.AppendUint32([]byte{kind}, uint32(len(payload))), payload...))
	return err
}
