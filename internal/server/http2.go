package server

import (
	"bytes"
	"errors"
	"io"
	"net"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// maxOpening bounds what a client may send up to the end of its first request's headers.
	maxOpening       = 2 * maxHeaderBytes
	frameHeaderBytes = 9
	hpackTableBytes  = 4096 // as HTTP/2 starts with
)

// sortHTTP2 reads an HTTP/2 connection as far as its first request, which says whether it is for gRPC.
// It returns the connection as if it had not been touched.
//
// A gRPC client sends no request until the server has sent its settings, so these are sent
// from here, and their acknowledgement is hidden from the server that takes over.
func sortHTTP2(c net.Conn) (untouched net.Conn, isGRPC bool, err error) {
	hiding := &ackHider{Conn: c, left: len(http2.ClientPreface)}
	var opening bytes.Buffer
	read := io.TeeReader(io.LimitReader(hiding, maxOpening), &opening)
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(read, preface); err != nil || string(preface) != http2.ClientPreface {
		return nil, false, errors.Join(err, errors.New("the connection does not begin as HTTP/2 does"))
	}
	framer := http2.NewFramer(c, read)
	framer.SetMaxReadFrameSize(maxOpening)
	framer.ReadMetaHeaders = hpack.NewDecoder(hpackTableBytes, nil)
	framer.MaxHeaderListSize = maxOpening
	err = framer.WriteSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxCallsPerConnection})
	for err == nil {
		start := opening.Len()
		var frame http2.Frame
		frame, err = framer.ReadFrame()
		if _, ok := errors.AsType[http2.StreamError](err); ok {
			return &peeked{hiding, opening.Bytes()}, true, nil // which refuses it properly
		}
		switch frame := frame.(type) {
		case *http2.PingFrame: // An idle client must not take the connection for dead.
			if opening.Truncate(start); !frame.IsAck() {
				err = framer.WritePing(true, frame.Data)
			}
		case *http2.MetaHeadersFrame:
			return &peeked{hiding, opening.Bytes()}, asksForGRPC(frame), nil
		}
	}
	return nil, false, err
}

func asksForGRPC(request *http2.MetaHeadersFrame) bool {
	for _, field := range request.RegularFields() {
		if field.Name == "content-type" {
			return strings.HasPrefix(field.Value, "application/grpc")
		}
	}
	return false
}

// ackHider drops the first acknowledgement of settings from what a client sends.
type ackHider struct {
	net.Conn
	hidden bool
	left   int    // bytes before the next frame
	header []byte // what has been read of a frame's header, and not yet passed on
}

func (h *ackHider) Read(b []byte) (n int, err error) {
	if !h.hidden && h.left == 0 {
		header := make([]byte, frameHeaderBytes)
		if _, err := io.ReadFull(h.Conn, header); err != nil {
			return 0, err
		}
		frame, _ := http2.ReadFrameHeader(bytes.NewReader(header))
		if h.hidden = frame.Type == http2.FrameSettings && frame.Flags.Has(http2.FlagSettingsAck) && frame.Length == 0; !h.hidden {
			h.header, h.left = header, frameHeaderBytes+int(frame.Length)
		}
	}
	switch {
	case h.hidden:
		return h.Conn.Read(b)
	case len(h.header) > 0:
		n = copy(b, h.header)
		h.header = h.header[n:]
	default:
		n, err = h.Conn.Read(b[:min(len(b), h.left)])
	}
	h.left -= n
	return n, err
}
