package framed

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// tape plays back what was written to it, a byte at a time.
type tape struct {
	net.Conn
	bytes bytes.Buffer
}

func (t *tape) Read(b []byte) (int, error)  { return iotest.OneByteReader(&t.bytes).Read(b) }
func (t *tape) Write(b []byte) (int, error) { return t.bytes.Write(b) }

func TestMessagesAndBytesShareAConnection(t *testing.T) {
	var got []string
	conn := NewTunnel(new(tape), 4*keptBytes, func(b []byte) error {
		var m wrapperspb.StringValue
		err := proto.Unmarshal(b, &m)
		got = append(got, m.Value)
		return err
	})
	want := []string{"one", "", strings.Repeat("large", keptBytes/2), "two"}
	for _, text := range want {
		if err := conn.Send(wrapperspb.String(text)); err != nil {
			t.Fatal(err)
		}
		io.WriteString(conn, text)
	}
	read, err := io.ReadAll(conn)
	if err != nil || string(read) != strings.Join(want, "") || !slices.Equal(got, want) {
		t.Errorf("read %d bytes and %d messages: %v", len(read), len(got), err)
	}
}

func TestAnIdleConnectionKeepsLittle(t *testing.T) {
	conn := NewTunnel(new(tape), 1<<20, func([]byte) error { return nil })
	for size := 1; size < 1<<20; size *= 2 {
		conn.Send(wrapperspb.Bytes(make([]byte, size)))
		io.Copy(io.Discard, conn)
	}
	if kept := cap(conn.room); kept > 4<<10 {
		t.Errorf("it keeps %d bytes", kept)
	}
}

// transcript reads a whole wire at once. It gives gRPC's bytes with each message quoted in its place,
// and whether the wire ends at a frame that is not allowed.
func transcript(wire []byte, limit int) (text []byte, refused bool) {
	for len(wire) >= 5 {
		kind, length := wire[0], int(wire[1])<<24|int(wire[2])<<16|int(wire[3])<<8|int(wire[4])
		if kind > 1 || length > limit {
			return text, true
		}
		payload := wire[5:min(5+length, len(wire))]
		if kind == 0 {
			text = append(text, payload...)
		} else if len(payload) == length {
			text = fmt.Appendf(text, "%q", payload)
		}
		wire = wire[5+len(payload):]
	}
	return text, false
}

type cutUp struct {
	net.Conn
	wire *bytes.Buffer
	size int
}

func (c cutUp) Read(b []byte) (int, error) { return c.wire.Read(b[:min(len(b), c.size)]) }

// FuzzRead holds a Conn to the transcript, however the wire and the reads are cut. Each message is held while it is taken.
func FuzzRead(f *testing.F) {
	const limit = keptBytes + 8
	f.Add([]byte{message, 0, 0, 0, 1, 7, grpcBytes, 0, 0, 0, 2, 7, 8, message, 0, 0, 0, 0}, uint16(0), uint8(0))
	f.Add([]byte{grpcBytes, 0, 0, 0, 0, message, 0, 0, 0, 9, 1, 2, 3}, uint16(3), uint8(1))
	f.Add([]byte{2, 0, 0, 0, 0}, uint16(9), uint8(9))
	for _, length := range []uint32{limit, limit + 1} {
		f.Add(append(binary.BigEndian.AppendUint32([]byte{message}, length), make([]byte, length+7)...), uint16(2000), uint8(0))
	}
	f.Fuzz(func(t *testing.T, wire []byte, wireCut uint16, readCut uint8) {
		var got []byte
		held := 0
		conn := NewTunnel(cutUp{wire: bytes.NewBuffer(wire), size: 1 + int(wireCut)}, limit, func(b []byte) error {
			if got = fmt.Appendf(got, "%q", b); held != len(b) {
				t.Errorf("%d bytes are held for a message of %d", held, len(b))
			}
			return nil
		})
		conn.Hold = func(bytes int) { held += bytes }
		var err error
		for b := make([]byte, 1+int(readCut)); err == nil; {
			var n int
			n, err = conn.Read(b)
			got = append(got, b[:n]...)
		}
		want, refused := transcript(wire, limit)
		if !bytes.Equal(got, want) || refused == (err == io.EOF || err == io.ErrUnexpectedEOF) || held != 0 {
			t.Fatalf("got %q and %v, with %d bytes still held; want %q, and refused %v", got, err, held, want, refused)
		}
	})
}
