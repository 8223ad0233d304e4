package bypass

import (
	"bytes"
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
	conn := New(new(tape), 4*keptBytes, func(b []byte) error {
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

func FuzzRead(f *testing.F) {
	f.Add([]byte{message, 0, 0, 0, 1, 7, grpcBytes, 0, 0, 0, 1, 7})
	f.Add([]byte{message, 0, 0, 0, 9, 1, 2, 3, 4, 5, 6, 7, 8, 9})
	f.Add([]byte{2, 255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, data []byte) {
		const limit = 8
		wire := new(tape)
		wire.Write(data)
		io.Copy(io.Discard, New(wire, limit, func(b []byte) error {
			if len(b) > limit {
				t.Errorf("a message of %d bytes got through", len(b))
			}
			return nil
		}))
	})
}
