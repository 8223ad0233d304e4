package transport

import (
	"bytes"
	"encoding/binary"
	"testing"
)

// A sender writes small frames itself, until the kernel takes only a part of one. The writer must go on from just there.
func TestSmallFramesNeitherWaitForABusyPeerNorGetLost(t *testing.T) {
	bothWays(t, func(t *testing.T, secure bool) {
		w := newWorld(t, 2, secure)
		one, two := w.start(1), w.start(2)
		frame := func(n int) []byte { return bytes.Repeat(binary.BigEndian.AppendUint32(nil, uint32(n)), 1+n%3000) }
		one.send(2, frame(0))
		<-two.frames
		sent := 1
		for one.Send(2, frame(sent)) {
			sent++
		}
		for n := 1; n < sent; n++ {
			if d := <-two.frames; !bytes.Equal(d.frame, frame(n)) {
				t.Fatalf("frame %d of %d has %d bytes, and begins with %x", n, sent, len(d.frame), d.frame[:4])
			}
		}
	})
}
