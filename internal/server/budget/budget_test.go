package budget

import (
	"bytes"
	"slices"
	"sync"
	"testing"

	"golang.org/x/net/http2"
	"pgregory.net/rapid"
)

func TestTheMemberThatHoldsMostLosesItsLargestConnection(t *testing.T) {
	b := New(100)
	var evicted []int64
	open := func(member string, bytes int) *Account {
		a := b.Open(member, func(held int64) { evicted = append(evicted, held) })
		a.Hold(bytes)
		return a
	}
	upload, small, large := open("operator", 40), open("caller", 19), open("caller", 21)
	open("caller", 20)
	if evicted != nil {
		t.Fatalf("within the limit, it closed those that held %v", evicted)
	}
	if upload.Hold(1); !slices.Equal(evicted, []int64{21}) || !large.Closed() || upload.Closed() || small.Closed() {
		t.Fatalf("it closed those that held %v", evicted)
	}
	large.Hold(1000)
	large.Close()
	small.Close()
	small.Hold(-19)
	if b.Held() != 61 || len(evicted) != 1 {
		t.Errorf("closed accounts still count: %d are held, and %v closed", b.Held(), evicted)
	}
}

func TestNothingIsLeftOnceAllHaveClosed(t *testing.T) {
	b := New(1000)
	var all sync.WaitGroup
	for range 20 {
		a := b.Open("caller", func(int64) {})
		all.Go(a.Close)
		all.Go(func() {
			for i := range 1000 {
				a.Hold(i%7*100 - 200)
			}
		})
	}
	if all.Wait(); b.Held() != 0 || len(b.accounts) != 0 {
		t.Errorf("%d bytes are held, and %d accounts open", b.Held(), len(b.accounts))
	}
}

func TestFramesAreFoundHoweverTheyAreCut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		wire := bytes.NewBufferString(http2.ClientPreface)
		var want, got []http2.FrameHeader
		for _, length := range rapid.SliceOf(rapid.Uint32Max(300)).Draw(t, "lengths") {
			frame := http2.FrameHeader{Type: http2.FrameType(length % 5), Flags: http2.Flags(length), Length: length, StreamID: length << 20}
			http2.NewFramer(wire, nil).WriteRawFrame(frame.Type, frame.Flags, frame.StreamID|1<<31, make([]byte, length))
			want = append(want, frame)
		}
		f := frames{skip: len(http2.ClientPreface)}
		for wire.Len() > 0 {
			f.scan(wire.Next(rapid.IntRange(1, 40).Draw(t, "cut")), func(frame http2.FrameHeader) { got = append(got, frame) })
		}
		if !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}
