package server

import (
	"bytes"
	"errors"
	"io"
	"math"
	"net"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// maxOpening bounds what is read in search of the first request. One with longer headers is none that gRPC would take.
	maxOpening = 2 * maxHeaderBytes
	// What HTTP/2 starts with.
	hpackTableBytes, firstWindow = 4096, 1<<16 - 1
)

var errNoPreface = errors.New("the connection does not begin as HTTP/2 does")

// sortHTTP2 reads an HTTP/2 connection as far as its first request, which says whether it is for gRPC.
// It returns the connection as if it had not been touched.
//
// A client may send no request until settings have been exchanged, so that is done from here, with those of package h2.
// If gRPC takes over, it sends its own as a change. Either server reads the client's settings again, and its acknowledgement is dropped.
func sortHTTP2(c net.Conn, hold func(bytes int)) (untouched net.Conn, isGRPC bool, err error) {
	var opening bytes.Buffer
	acks, window := 0, int64(firstWindow)
	charge := &charge{hold: hold}
	defer func() { hold(-charge.held) }()
	limited := &io.LimitedReader{R: c, N: maxOpening}
	read := io.TeeReader(limited, io.MultiWriter(&opening, charge))
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(read, preface); err != nil || string(preface) != http2.ClientPreface {
		return nil, false, errors.Join(err, errNoPreface)
	}
	framer := http2.NewFramer(c, read)
	framer.SetMaxReadFrameSize(maxOpening)
	framer.ReadMetaHeaders = hpack.NewDecoder(hpackTableBytes, nil)
	framer.MaxHeaderListSize = maxOpening
	err = framer.WriteSettings(http2Limits.Settings()...)
	replay := func() net.Conn { return &ackDropper{Conn: &peeked{c, opening.Bytes()}, acks: acks} }
	for err == nil {
		start := opening.Len()
		var frame http2.Frame
		frame, err = framer.ReadFrame()
		// A client's mistake is left to a server, which knows how to refuse it.
		switch err.(type) {
		case http2.StreamError:
			return replay(), true, nil
		case http2.ConnectionError:
			return replay(), false, nil
		}
		switch frame := frame.(type) {
		case *http2.DataFrame, *http2.RSTStreamFrame, *http2.PushPromiseFrame:
			return replay(), false, nil
		case *http2.WindowUpdateFrame:
			if window += int64(frame.Increment); frame.StreamID != 0 || window > math.MaxInt32 {
				return replay(), false, nil
			}
		case *http2.PriorityFrame:
			if frame.StreamDep == frame.StreamID {
				return replay(), false, nil
			}
		case *http2.SettingsFrame:
			if frame.ForeachSetting(http2.Setting.Valid) != nil {
				return replay(), false, nil
			} else if !frame.IsAck() {
				acks, err = acks+1, framer.WriteSettingsAck()
			}
		case *http2.PingFrame: // An idle client must not take the connection for dead.
			if opening.Truncate(start); !frame.IsAck() {
				err = framer.WritePing(true, frame.Data)
			}
		case *http2.MetaHeadersFrame:
			return replay(), asksForGRPC(frame), nil
		}
	}
	if limited.N == 0 {
		return replay(), false, nil
	}
	return nil, false, err
}

// charge holds memory for what is written to it: once for the opening, and once for the frame that it is in.
type charge struct {
	hold func(bytes int)
	held int
}

func (c *charge) Write(b []byte) (int, error) {
	c.held += (bufferCopies + 1) * len(b)
	c.hold((bufferCopies + 1) * len(b))
	return len(b), nil
}

func asksForGRPC(request *http2.MetaHeadersFrame) bool {
	for _, field := range request.RegularFields() {
		if field.Name == "content-type" {
			return strings.HasPrefix(field.Value, "application/grpc")
		}
	}
	return false
}

// ackDropper leaves the first acknowledgements of settings out of what a server writes.
type ackDropper struct {
	net.Conn
	acks    int    // still to drop
	partial []byte // the start of a frame
}

var settingsAck = []byte{0, 0, 0, byte(http2.FrameSettings), byte(http2.FlagSettingsAck), 0, 0, 0, 0}

func (d *ackDropper) Write(b []byte) (int, error) {
	if d.acks == 0 {
		return d.Conn.Write(b)
	}
	var out []byte
	rest := append(d.partial, b...)
	for d.acks > 0 {
		header, err := http2.ReadFrameHeader(bytes.NewReader(rest))
		size := len(settingsAck) + int(header.Length)
		if err != nil || len(rest) < size {
			break
		}
		if bytes.Equal(rest[:size], settingsAck) {
			d.acks--
		} else {
			out = append(out, rest[:size]...)
		}
		rest = rest[size:]
	}
	if d.partial = rest; d.acks == 0 {
		out, d.partial = append(out, rest...), nil
	}
	_, err := d.Conn.Write(out)
	return len(b), err
}
