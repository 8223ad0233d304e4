package server

import (
	"bytes"
	"encoding/binary"
	"strconv"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
)

// retiredPreface is what a Go client of release 1.0 says first. It then speaks gRPC, in pieces that each begin with a zero and a length.
const retiredPreface = "RB1"

const retiredAdvice = "it no longer serves a Go client of release 1.0, and nothing ran: build this program with release 1.2.0 or later"

// turnAwayRetired tells such a client why it is not served, and hangs up. Nothing that it sends is decoded.
// It ignores an answer to a call that it has yet to make, so the refusal of its first few is repeated after whatever it sends.
func turnAwayRetired(c *conn) {
	defer c.Close()
	c.raw.SetDeadline(time.Now().Add(farewellWithin))
	var frames, fields bytes.Buffer
	send := func() error {
		defer frames.Reset()
		_, err := c.plain.Write(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(frames.Len())), frames.Bytes()...))
		return err
	}
	framer, encoder := http2.NewFramer(&frames, nil), hpack.NewEncoder(&fields)
	for _, field := range [][2]string{
		{":status", "200"}, {"content-type", "application/grpc"}, {"grpc-status", strconv.Itoa(int(codes.Unavailable))}, {"grpc-message", retiredAdvice},
	} {
		encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	framer.WriteSettings()
	for room := make([]byte, 1<<10); send() == nil; {
		if _, err := c.plain.Read(room); err != nil {
			return
		}
		for _, stream := range []uint32{1, 3, 5} {
			framer.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: fields.Bytes(), EndHeaders: true, EndStream: true})
		}
	}
}
