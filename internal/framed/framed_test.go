package framed

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"testing/iotest"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func TestMessagesArriveWholeAndLeaveLittleBehind(t *testing.T) {
	wire, held := new(tape), 0
	w, r := NewWriter(wire), NewReader(wire, 1<<20)
	r.Hold = func(bytes int) { held += bytes }
	want := []int{1, 0, 3 * keptBytes, 2}
	for _, size := range want {
		if err := w.Send(wrapperspb.Bytes(make([]byte, size))); err != nil {
			t.Fatal(err)
		}
	}
	var got []int
	err := r.Each(func(message []byte) error {
		if held != len(message) {
			t.Errorf("%d bytes are held for a message of %d", held, len(message))
		}
		var m wrapperspb.BytesValue
		err := proto.Unmarshal(message, &m)
		got = append(got, len(m.Value))
		return err
	})
	if err != io.EOF || !slices.Equal(got, want) || held != 0 {
		t.Errorf("got sizes %v and %v, with %d bytes held", got, err, held)
	}
}

func TestAMessageOverTheLimitTakesNoRoom(t *testing.T) {
	wire := new(tape)
	wire.Write([]byte{255, 255, 255, 255})
	r := NewReader(wire, 1<<20)
	r.Hold = func(bytes int) { t.Errorf("%d bytes are held", bytes) }
	if err := r.Each(nil); err == io.EOF {
		t.Error("it was not refused")
	}
}

// tape gives back what was written to it, a byte at a time.
type tape struct{ bytes bytes.Buffer }

func (t *tape) Read(b []byte) (int, error)  { return iotest.OneByteReader(&t.bytes).Read(b) }
func (t *tape) Write(b []byte) (int, error) { return t.bytes.Write(b) }
