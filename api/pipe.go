package api

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"
)

// PipeStart is what a client says first on a connection that is to be a Pipe.
const PipeStart = "RB1"

const (
	lengthBytes = 4
	keptBytes   = 64 << 10 // a larger buffer serves only one message
)

// A Pipe carries the messages of Stream over a connection of their own, each
// after its length. That spares a lone command most of what gRPC costs it.
// One goroutine may send while another receives.
type Pipe struct {
	conn    io.ReadWriter
	limit   int
	length  [lengthBytes]byte
	in, out []byte
}

// NewPipe returns a pipe that receives messages of at most limit bytes.
func NewPipe(conn io.ReadWriter, limit int) *Pipe { return &Pipe{conn: conn, limit: limit} }

// Send writes a message.
func (p *Pipe) Send(m proto.Message) error {
	b, err := proto.MarshalOptions{}.MarshalAppend(append(p.out[:0], make([]byte, lengthBytes)...), m)
	if err != nil {
		return err
	}
	binary.BigEndian.PutUint32(b, uint32(len(b)-lengthBytes))
	if cap(b) <= keptBytes {
		p.out = b
	}
	_, err = p.conn.Write(b)
	return err
}

// Receive reads the next message into m.
func (p *Pipe) Receive(m proto.Message) error {
	if _, err := io.ReadFull(p.conn, p.length[:]); err != nil {
		return err
	}
	length := binary.BigEndian.Uint32(p.length[:])
	if int64(length) > int64(p.limit) {
		return fmt.Errorf("a message has %d bytes, and the limit is %d", length, p.limit)
	}
	b := slices.Grow(p.in[:0], int(length))[:length]
	if cap(b) <= keptBytes {
		p.in = b
	}
	if _, err := io.ReadFull(p.conn, b); err != nil {
		return err
	}
	return proto.Unmarshal(b, m)
}
