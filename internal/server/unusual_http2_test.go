package server_test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"example.com/rulebook/internal/server/servertest"
)

// A frameClient sends any frames, and notes what becomes of each stream.
type frameClient struct {
	*http2.Framer
	conn    *net.TCPConn
	block   bytes.Buffer
	encoder *hpack.Encoder
	id      uint32              // of the latest stream
	seen    map[uint32][]string // by stream, with 0 for the connection
}

func newFrameClient(t *testing.T, address string) *frameClient {
	c := &frameClient{conn: dialTCP(t, address), seen: map[uint32][]string{}}
	c.Framer, c.encoder = http2.NewFramer(c.conn, c.conn), hpack.NewEncoder(&c.block)
	c.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	io.WriteString(c.conn, http2.ClientPreface)
	must(t, c.WriteSettings())
	return c
}

func (c *frameClient) encode(fields ...string) []byte {
	c.block.Reset()
	for field := range slices.Chunk(fields, 2) {
		c.encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
	}
	return c.block.Bytes()
}

func requestFields(method, path string, more ...string) []string {
	return append([]string{":method", method, ":scheme", "http", ":authority", "localhost", ":path", path}, more...)
}

func callFields(more ...string) []string { return requestFields("POST", "/v1/call/get", more...) }

// open begins a stream, with its headers in frames of some size.
func (c *frameClient) open(p http2.HeadersFrameParam, size int, fields []string) {
	c.id = (c.id + 1) | 1
	fragments := slices.Collect(slices.Chunk(c.encode(fields...), size))
	p.StreamID, p.BlockFragment, p.EndHeaders = c.id, fragments[0], len(fragments) == 1
	c.WriteHeaders(p)
	for i, fragment := range fragments[1:] {
		c.WriteContinuation(c.id, i == len(fragments)-2, fragment)
	}
}

func (c *frameClient) begin(fields []string) { c.open(http2.HeadersFrameParam{}, 16<<10, fields) }
func (c *frameClient) only(fields []string) {
	c.open(http2.HeadersFrameParam{EndStream: true}, 16<<10, fields)
}
func (c *frameClient) finish() { c.WriteData(c.id, true, []byte(lookUp)) }

func (c *frameClient) call(fields []string) {
	c.begin(fields)
	c.finish()
}

// await reads until a stream has met an event, or has ended, or the connection has.
func (c *frameClient) await(id uint32, event string) {
	for !slices.Contains(c.seen[id], event) && !slices.Contains(c.seen[id], "end") && c.seen[0] == nil {
		frame, err := c.ReadFrame()
		if err != nil {
			c.seen[0] = []string{"no more frames"}
			return
		}
		note := func(event string) {
			stream := frame.Header().StreamID
			if !slices.Contains(c.seen[stream], event) && !slices.Contains(c.seen[stream], "end") {
				c.seen[stream] = append(c.seen[stream], event)
			}
		}
		switch f := frame.(type) {
		case *http2.MetaHeadersFrame:
			if note(f.PseudoValue("status")); f.StreamEnded() {
				note("end")
			}
		case *http2.DataFrame:
			if len(f.Data()) > 0 {
				note("body")
			}
			if f.StreamEnded() {
				note("end")
			}
		case *http2.RSTStreamFrame:
			note(f.ErrCode.String())
			note("end")
		case *http2.GoAwayFrame:
			note(f.ErrCode.String())
		case *http2.SettingsFrame:
			if !f.IsAck() {
				c.WriteSettingsAck()
			}
		}
	}
}

// thenCall makes a plain call, and tells what became of all streams.
func (c *frameClient) thenCall() string {
	c.await(c.id, "end")
	c.call(callFields())
	for id := uint32(1); id <= c.id; id += 2 {
		c.await(id, "end")
	}
	return fmt.Sprint(c.seen)
}

var unusualFrames = map[string]func(c *frameClient){
	"plain":               func(c *frameClient) { c.call(callFields()) },
	"no body":             func(c *frameClient) { c.only(callFields()) },
	"a length with zeros": func(c *frameClient) { c.call(callFields("content-length", "0018")) },
	"an escape":           func(c *frameClient) { c.call(requestFields("POST", "/v1/call/%67et?")) },
	"cookies in crumbs":   func(c *frameClient) { c.call(callFields("cookie", "a=b", "cookie", "c=d", "empty", "")) },
	"trailers wanted":     func(c *frameClient) { c.call(callFields("te", "trailers")) },
	"no codings wanted":   func(c *frameClient) { c.call(callFields("te", "")) },
	"a long header":       func(c *frameClient) { c.call(callFields("cookie", strings.Repeat("~", 15<<10))) },
	"HEAD":                func(c *frameClient) { c.only(requestFields("HEAD", "/livez")) },
	"an unknown method":   func(c *frameClient) { c.only(requestFields("PURGE", "/")) },
	"options":             func(c *frameClient) { c.only(requestFields("OPTIONS", "*")) },
	"a GET with a body":   func(c *frameClient) { c.call(requestFields("GET", "/livez")) },
	"a GET left open":     func(c *frameClient) { c.begin(requestFields("GET", "/livez")) },
	"expecting 100": func(c *frameClient) {
		c.begin(callFields("expect", "100-Continue"))
		c.await(c.id, "100")
		c.finish()
	},
	"a host and no authority": func(c *frameClient) {
		c.call([]string{":path", "/v1/call/get", ":scheme", "http", ":method", "POST", "host", "localhost"})
	},
	"headers a byte at a time": func(c *frameClient) {
		c.open(http2.HeadersFrameParam{}, 1, callFields())
		c.finish()
	},
	"padding and priorities": func(c *frameClient) {
		c.WritePriority(101, http2.PriorityParam{Weight: 7})
		c.open(http2.HeadersFrameParam{PadLength: 9, Priority: http2.PriorityParam{StreamDep: 101, Exclusive: true}}, 20, callFields())
		c.WriteDataPadded(c.id, false, nil, make([]byte, 255))
		c.WriteDataPadded(c.id, false, []byte(lookUp), []byte{})
		c.WriteData(c.id, true, nil)
	},
	"trailers": func(c *frameClient) {
		c.begin(callFields("trailer", "sum"))
		c.WriteData(c.id, false, []byte(lookUp))
		c.WriteHeaders(http2.HeadersFrameParam{StreamID: c.id, BlockFragment: c.encode("sum", "1"), EndHeaders: true, EndStream: true})
	},
	"frames and settings that are unknown": func(c *frameClient) {
		c.WriteRawFrame(0xfa, 0xff, 0, []byte("grease"))
		c.WriteSettings(http2.Setting{ID: 0x1a2a, Val: 1}, http2.Setting{ID: http2.SettingMaxFrameSize, Val: 1<<24 - 1})
		c.WritePing(false, [8]byte{1})
		c.begin(callFields())
		c.WriteRawFrame(0xfa, 0xff, c.id, nil)
		c.finish()
	},
	"no tables": func(c *frameClient) {
		c.WriteSettings(http2.Setting{ID: http2.SettingHeaderTableSize})
		c.encoder.SetMaxDynamicTableSize(0)
		c.call(callFields())
	},
	"a window that opens late": func(c *frameClient) {
		c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
		c.call(callFields())
		c.await(c.id, "200")
		c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 16})
	},
	"frames for a stream that has ended": func(c *frameClient) {
		c.call(callFields())
		c.await(c.id, "end")
		c.WriteWindowUpdate(c.id, 1)
		c.WriteRSTStream(c.id, http2.ErrCodeCancel)
	},
	"bodies out of order": func(c *frameClient) {
		c.begin(callFields())
		c.call(callFields())
		c.await(c.id, "end")
		c.WriteData(c.id-2, true, []byte(lookUp))
	},
	"half closed, after its answer": func(c *frameClient) {
		c.call(callFields())
		c.await(c.id, "end")
		c.conn.CloseWrite()
	},
}

func TestUnusualHTTP2RequestsFareAsAtGosServer(t *testing.T) {
	t.Parallel()
	replica, standard := servertest.Start(t, false, "a").Replicas[0].Client, startStandard(t)
	for name, send := range unusualFrames {
		for _, first := range []bool{true, false} { // The first request also chooses between JSON and gRPC.
			at := func(address string) string {
				c := newFrameClient(t, address)
				if !first {
					c.call(callFields())
					c.await(c.id, "end")
				}
				send(c)
				return c.thenCall()
			}
			if got, want := at(replica), at(standard); got != want || !strings.Contains(want, "200") {
				t.Errorf("%s (first: %v) got %s, and from Go's server %s", name, first, got, want)
			}
		}
	}
}

// Go's server allows more, and beyond that ends the connection. Behind a proxy, the other calls may be other callers'.
func TestOverlongHeadersCostOnlyTheirOwnRequest(t *testing.T) {
	t.Parallel()
	replica := servertest.Start(t, false, "a").Replicas[0].Client
	for _, fields := range [][]string{
		{"cookie", strings.Repeat("x", 17_000)}, {"cookie", strings.Repeat("~", 900_000)}, slices.Repeat([]string{"a", strings.Repeat("~", 5000)}, 20),
	} {
		for _, others := range []int{0, 50} {
			c := newFrameClient(t, replica)
			for range others {
				c.call(callFields())
			}
			c.call(callFields(append(fields, "indexed", "late")...))
			long := c.id
			c.call(callFields("indexed", "late"))
			if all := c.thenCall(); strings.Count(all, "[200 body end]") != others+2 || fmt.Sprint(c.seen[long]) != "[431 end]" {
				t.Errorf("with %d bytes in each of %d headers, after %d calls: %s", len(fields[1]), len(fields)/2, others, all)
			}
		}
	}
}
