package budget

import (
	"context"
	"encoding/binary"
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/stats"

	"example.com/rulebook/api"
)

const (
	// CallBytes is the charge for an open gRPC call: its goroutine, and its headers.
	CallBytes = 16 << 10
	// gRPC keeps each frame of half a message apart. One under crumbSize takes far more than its length.
	crumbSize, crumbBytes = 16, 64
	// A header takes fieldBytes beside its text. CallBytes covers the usual ones.
	fieldBytes, usualHeaders = 128, 4 << 10
)

// GRPC watches a server's frames go by, since gRPC tells nothing of half a message,
// nor of a reply that waits for the client. The server must also be given Messages. read hears of each frame that comes.
//
//	           is charged when    and given back when
//	a call     its headers come   its trailers leave, or either end resets it
//	a request  its bytes come     Messages hears that it is used
//	a reply    Messages hears it  its bytes leave
func (a *Account) GRPC(conn net.Conn, read func(http2.FrameType)) net.Conn {
	return &grpcConn{Conn: conn, account: a, read: read, in: frames{skip: len(http2.ClientPreface)}, calls: map[uint32]bool{}}
}

type grpcConn struct {
	net.Conn
	account *Account
	read    func(http2.FrameType)

	// mu is held throughout a write. So a client that takes nothing from the socket is
	// read no further, and cannot have gRPC queue an acknowledgement for each frame.
	mu      sync.Mutex
	in, out frames
	calls   map[uint32]bool // by stream
	latest  uint32          // the highest stream that the client has named
	reused  int             // calls on a stream that was not new, which stay charged
	crumbs  int             // the most that gRPC can still hold
}

func (c *grpcConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.mu.Lock()
	defer c.mu.Unlock()
	before, data := c.overhead(), 0
	c.in.scan(b[:n], func(frame http2.FrameHeader) {
		switch c.read(frame.Type); frame.Type {
		case http2.FrameData:
			if data += int(frame.Length); frame.Length < crumbSize {
				c.crumbs++
			}
		case http2.FrameHeaders:
			if frame.StreamID > c.latest {
				c.calls[frame.StreamID] = true
			} else {
				c.reused++ // A reset for some earlier frame may yet leave, and the call would outlive it.
			}
		case http2.FrameRSTStream:
			delete(c.calls, frame.StreamID)
		}
		c.latest = max(c.latest, frame.StreamID)
	})
	c.account.debt.written(0, len(c.calls))
	c.account.holdRequests(data)
	c.crumbs = min(c.crumbs, int(c.account.requests.Load()))
	c.account.Hold(c.overhead() - before)
	return n, err
}

func (c *grpcConn) overhead() int { return (len(c.calls)+c.reused)*CallBytes + c.crumbs*crumbBytes }

func (c *grpcConn) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n, err := c.Conn.Write(b)
	before, data := c.overhead(), 0
	c.out.scan(b[:n], func(frame http2.FrameHeader) {
		switch {
		case frame.Type == http2.FrameData:
			data += int(frame.Length)
		case frame.Type == http2.FrameRSTStream, frame.Type == http2.FrameHeaders && frame.Flags.Has(http2.FlagHeadersEndStream):
			delete(c.calls, frame.StreamID)
		}
	})
	c.account.debt.written(data, len(c.calls))
	c.account.Hold(c.overhead() - before - data)
	return n, err
}

// frames finds the headers in one direction of HTTP/2, however its bytes are cut up.
type frames struct {
	skip   int // bytes before the next header
	header [9]byte
	have   int
}

func (f *frames) scan(b []byte, found func(http2.FrameHeader)) {
	for len(b) > f.skip {
		n := copy(f.header[f.have:], b[f.skip:])
		b, f.skip, f.have = b[f.skip+n:], 0, f.have+n
		if f.have == len(f.header) {
			frame := http2.FrameHeader{
				Length: binary.BigEndian.Uint32(f.header[:]) >> 8, Type: http2.FrameType(f.header[3]),
				Flags: http2.Flags(f.header[4]), StreamID: binary.BigEndian.Uint32(f.header[5:]) &^ (1 << 31),
			}
			found(frame)
			f.skip, f.have = int(frame.Length), 0
		}
	}
	f.skip -= len(b)
}

// Messages is a stats.Handler. It finds the account of a call's connection.
type Messages func(context.Context) *Account

type callKey struct{}

type call struct {
	account  *Account
	headers  int          // what they take beyond the usual
	requests atomic.Int64 // bytes that its handler may still hold
}

// TagRPC begins a call.
func (m Messages) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context {
	return context.WithValue(ctx, callKey{}, &call{account: m(ctx)})
}

// HandleRPC keeps a request charged until its call ends. A stream of commands may never end, and charges for them itself.
func (Messages) HandleRPC(ctx context.Context, event stats.RPCStats) {
	c, ok := ctx.Value(callKey{}).(*call)
	if !ok {
		return // gRPC refuses a malformed path before TagRPC, and still reports the trailers.
	}
	switch event := event.(type) {
	case *stats.InHeader:
		c.headers = max(sizeOf(event.Header)-usualHeaders, 0)
	case *stats.Begin: // An unknown method has headers, but neither a beginning nor an end.
		c.account.Hold(c.headers)
	case *stats.InPayload:
		if _, streamed := event.Payload.(*api.Commands); streamed {
			c.account.holdRequests(-event.WireLength)
		} else {
			c.requests.Add(int64(event.WireLength))
		}
	case *stats.OutPayload:
		c.account.Hold(event.WireLength)
	case *stats.End:
		c.account.holdRequests(-int(c.requests.Load()))
		c.account.Hold(-c.headers)
	}
}

// sizeOf cannot be told from a frame, in which one byte may stand for any earlier header.
func sizeOf(headers metadata.MD) (bytes int) {
	for name, values := range headers {
		for _, value := range values {
			bytes += fieldBytes + len(name) + len(value)
		}
	}
	return bytes
}

// TagConn has nothing to add.
func (Messages) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }

// HandleConn has nothing to do.
func (Messages) HandleConn(context.Context, stats.ConnStats) {}
