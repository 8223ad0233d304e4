// Package framed is the framed protocol: the messages of the gRPC method Stream, on a connection of their own.
//
// gRPC passes each message between goroutines at both ends, and a client that sends one command
// at a time pays more for that than for the command. So a client may ask for Protocol in its TLS
// handshake. Each end then sends nothing but protobuf messages, each after its length in 4 bytes,
// big-endian: api.Commands one way, and api.Answers the other. docs/grpc.md has the rest.
package framed

import (
	"encoding/binary"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"
)

// Protocol is its name in ALPN.
const Protocol = "rulebook/1"

const lengthBytes = 4

// Reader reads one end's messages.
type Reader struct {
	// Hold, if it is set, is told a message's size before room
	// is made for it, and the opposite once the message has been taken.
	Hold func(bytes int)

	from   io.Reader
	limit  int
	header [lengthBytes]byte
}

// NewReader returns a Reader of messages of at most limit bytes. It reads each in two parts, so from should have a buffer, as TLS does.
func NewReader(from io.Reader, limit int) *Reader {
	return &Reader{from: from, limit: limit}
}

// Each calls take with every message, which is valid until take returns. It returns the first error of either.
func (r *Reader) Each(take func([]byte) error) (err error) {
	for err == nil {
		err = r.next(take)
	}
	return err
}

func (r *Reader) next(take func([]byte) error) error {
	length, err := r.length()
	if err != nil {
		return err
	}
	if r.Hold != nil {
		r.Hold(length)
		defer r.Hold(-length)
	}
	room := takeBuffer(length)
	defer room.giveBack()
	message := room.bytes[:length]
	if _, err := io.ReadFull(r.from, message); err != nil {
		return err
	}
	return take(message)
}

func (r *Reader) length() (int, error) {
	if _, err := io.ReadFull(r.from, r.header[:]); err != nil {
		return 0, err
	}
	length := binary.BigEndian.Uint32(r.header[:])
	if int64(length) > int64(r.limit) {
		return 0, fmt.Errorf("a message has %d bytes, and the limit is %d", length, r.limit)
	}
	return int(length), nil
}

// Writer sends one end's messages, each in one write. One goroutine uses it at a time.
type Writer struct{ to io.Writer }

// NewWriter returns a Writer.
func NewWriter(to io.Writer) *Writer { return &Writer{to: to} }

// Send sends a message.
func (w *Writer) Send(m proto.Message) error {
	room := takeBuffer(likelySize(m))
	defer room.giveBack()
	frame, err := appendMessage(room.bytes[:lengthBytes], m)
	if err != nil {
		return err
	}
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-lengthBytes))
	_, err = w.to.Write(frame)
	return err
}
