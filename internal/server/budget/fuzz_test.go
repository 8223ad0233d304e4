package budget

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"example.com/rulebook/api"
)

// FuzzFrames holds the scanner to the reader that gRPC uses, however the bytes are cut.
func FuzzFrames(f *testing.F) {
	f.Add([]byte("\x00\x00\x02\x00\x01\x80\x00\x00\x01hi\x00\x00\x00\x04\x00\x00\x00\x00\x00\xff\xff\xff\x01\x04\x7f\xff\xff\xffx"), []byte{3, 0, 30})
	f.Fuzz(func(t *testing.T, wire, cuts []byte) {
		var want, got []http2.FrameHeader
		for r := bytes.NewBuffer(wire); ; {
			h, err := http2.ReadFrameHeader(r)
			if err != nil {
				break
			}
			want = append(want, http2.FrameHeader{Type: h.Type, Flags: h.Flags, Length: h.Length, StreamID: h.StreamID})
			r.Next(int(h.Length))
		}
		scanner, r := frames{skip: len(http2.ClientPreface)}, bytes.NewBuffer(append([]byte(http2.ClientPreface), wire...))
		found := func(h http2.FrameHeader) { got = append(got, h) }
		for _, cut := range cuts {
			scanner.scan(r.Next(int(cut)), found)
		}
		if scanner.scan(r.Bytes(), found); !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

// A script is steps of four bytes: one of these, a stream, and two bytes that the step reads as it likes.
const (
	opWait     = iota // opens a call that reads nothing, with some headers
	opEcho            // opens one that returns each message
	opMisnamed        // opens one with a malformed path or header
	opMessage
	opBytes
	opReset
	opWindow
	opSetting
	opRaw
	opSettle // lets the server catch up
	ops
)

// FuzzAccount plays a script to a real gRPC server. Whenever that has settled, the account must
// cover the calls that are still running, with their headers and what they have not read.
func FuzzAccount(f *testing.F) {
	f.Add([]byte{opWait, 1, 0, 0, opBytes, 1, 200, 0, opEcho, 3, 0, 0, opMessage, 3, 9, 0, opSettle, 0, 0, 0, opReset, 1, 0, 0})
	f.Add([]byte{opSetting, 0, 4, 0, opEcho, 1, 0, 0, opMessage, 1, 200, 1, opSettle, 0, 0, 0, opWindow, 1, 9, 0})
	f.Add([]byte{opWait, 1, 255, 0})                    // many headers
	f.Add([]byte{opMisnamed, 1, 0, 0})                  // a call that is never tagged
	f.Add([]byte{opWindow, 1, 0, 0, opWait, 1, 0, 0})   // gRPC resets the stream, and then opens it
	f.Add([]byte{opMisnamed, 1, 1, 0, opWait, 1, 0, 0}) // the same, after a malformed header
	f.Fuzz(func(t *testing.T, script []byte) {
		synctest.Test(t, func(t *testing.T) {
			p := newPlayer(t)
			for step := range slices.Chunk(script[:min(len(script)/4, 200)*4], 4) {
				p.play(step[0]%ops, uint32(step[1]), step[2], step[3])
			}
			p.settle()
		})
	})
}

// player is both ends of one connection.
type player struct {
	*testing.T
	*http2.Framer
	budget *Budget
	conn   net.Conn
	unsent bytes.Buffer

	calls   int               // opened so far, which names them
	latest  map[uint32]string // by stream
	owed    map[string]int    // by call: the least that it holds while it runs
	running sync.Map
}

type watched struct {
	net.Listener
	account *Account
}

func (w watched) Accept() (net.Conn, error) {
	conn, err := w.Listener.Accept()
	return w.account.GRPC(conn, func(http2.FrameType) {}), err
}

func newPlayer(t *testing.T) *player {
	p := &player{T: t, budget: New(math.MaxInt64), latest: map[uint32]string{}, owed: map[string]int{}}
	account, listener := p.budget.Open("caller", nil), bufconn.Listen(1<<20)
	server := grpc.NewServer(grpc.StatsHandler(Messages(func(context.Context) *Account { return account })), grpc.UnknownServiceHandler(p.handle))
	go server.Serve(watched{listener, account})
	t.Cleanup(server.Stop)
	p.conn, _ = listener.Dial()
	go io.Copy(io.Discard, p.conn)
	p.unsent.WriteString(http2.ClientPreface)
	p.Framer = http2.NewFramer(&p.unsent, nil)
	p.AllowIllegalWrites = true
	p.WriteSettings()
	return p
}

func (p *player) handle(_ any, stream grpc.ServerStream) error {
	name, _ := grpc.MethodFromServerStream(stream)
	p.running.Store(name, nil)
	defer p.running.Delete(name)
	for m := new(api.Commands); strings.HasPrefix(name, "/echo/"); {
		if err := stream.RecvMsg(m); err != nil {
			return err
		}
		stream.SendMsg(m)
	}
	<-stream.Context().Done()
	return nil
}

func (p *player) play(op byte, stream uint32, a, b byte) {
	switch op {
	case opWait:
		p.open(stream, "/wait/", b, slices.Repeat([]string{"extra", "x"}, int(a))...)
	case opEcho:
		p.open(stream, "/echo/", b)
	case opMisnamed:
		p.open(stream, "", b, slices.Repeat([]string{"UPPER", "x"}, int(a%2))...)
	case opMessage:
		p.data(stream, append([]byte{0, 0, 0, 0, a &^ 1}, bytes.Repeat([]byte{16, 1}, int(a/2))...), b)
	case opBytes:
		p.data(stream, make([]byte, 4*int(a)), b)
	case opReset:
		p.WriteRSTStream(stream, http2.ErrCode(a))
	case opWindow:
		p.WriteWindowUpdate(stream, uint32(a)<<(b%24))
	case opSetting:
		p.WriteSettings(http2.Setting{ID: http2.SettingID(a), Val: uint32(b)})
	case opRaw:
		p.WriteRawFrame(http2.FrameType(a%16), http2.Flags(b), stream, make([]byte, a/16))
	case opSettle:
		p.settle()
	}
}

func (p *player) open(stream uint32, kind string, flags byte, extra ...string) {
	p.calls++
	name := fmt.Sprint(kind, p.calls)
	p.latest[stream], p.owed[name] = name, max(CallBytes, len(extra)/2*fieldBytes)
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	fields := []string{":method", "POST", ":scheme", "http", ":authority", "a", ":path", name, "content-type", "application/grpc"}
	for field := range slices.Chunk(append(fields, extra...), 2) {
		encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	p.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: flags&1 != 0, PadLength: flags / 2})
}

func (p *player) data(stream uint32, data []byte, flags byte) {
	if name := p.latest[stream]; strings.HasPrefix(name, "/wait/") {
		p.owed[name] += len(data)
	}
	p.WriteDataPadded(stream, flags&1 != 0, data, make([]byte, flags/2))
}

func (p *player) settle() {
	p.conn.Write(p.unsent.Next(p.unsent.Len()))
	synctest.Wait()
	owed := 0
	for name := range p.running.Range {
		owed += p.owed[name.(string)]
	}
	if held := p.budget.Held(); held < int64(owed) {
		p.Fatalf("the calls that run hold at least %d bytes, and the account %d", owed, held)
	}
}
