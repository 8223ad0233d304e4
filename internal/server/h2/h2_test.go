package h2

import (
	"bytes"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

var limits = Limits{
	MaxRequests: 8, MaxHeaderBytes: 4 << 10, MaxBodyBytes: 1 << 20,
	RequestWithin: time.Minute, ResponseWithin: 2 * time.Minute, IdleWithin: time.Hour,
}

type echo []byte

func (e echo) Respond(buffer []byte) Response {
	return Response{Status: http.StatusOK, Body: append(buffer, e...)}
}

// rig is a service that takes /echo at once and keeps /wait. Its handler has the rest.
type rig struct {
	Service
	held    atomic.Int64
	waiting chan *Request
	leave   chan struct{}
}

func newRig() *rig {
	g := &rig{waiting: make(chan *Request, 100), leave: make(chan struct{})}
	g.Service = Service{
		Limits: limits, Log: slog.New(slog.DiscardHandler), Hold: func(bytes int) { g.held.Add(int64(bytes)) },
		Take: func(r *Request) bool {
			switch r.Path {
			case "/echo":
				r.Reply(echo(r.Body), len(r.Body))
			case "/wait":
				g.waiting <- r
			default:
				return false
			}
			return true
		},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case "/panic":
				panic("as asked")
			case "/count":
				n, _ := io.Copy(io.Discard, r.Body)
				io.WriteString(w, strconv.Itoa(int(n)))
			default:
				w.Header().Set("Long", strings.Repeat("~", 40<<10))
				io.Copy(w, r.Body)
			}
		}),
	}
	return g
}

func TestGoesWithTheStandardClient(t *testing.T) {
	g := newRig()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			g.Serve(t.Context(), conn, g.leave)
		}
	}()
	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1000, MaxDecoderHeaderTableSize: 100}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	conn, err := transport.NewClientConn(t.Context(), "http", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	post := func(path string, body []byte) string {
		request, _ := http.NewRequest("POST", "http://a"+path, bytes.NewReader(body))
		response, err := conn.RoundTrip(request)
		if err != nil {
			return err.Error()
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return response.Status[:4] + string(text)
	}
	for path, want := range map[string]string{"/panic": "500 ", "/count": "200 1048577"} {
		if got := post(path, make([]byte, 5<<20)); got != want {
			t.Errorf("%s got %.80q", path, got)
		}
	}
	var all sync.WaitGroup
	for i := range 100 {
		all.Go(func() {
			body := bytes.Repeat([]byte{byte(i)}, rand.N(1<<(i%18)))
			if got := post([]string{"/echo", "/other"}[i%2], body); got != "200 "+string(body) {
				t.Errorf("%d bytes came back as %.80q", len(body), got)
			}
		})
	}
	all.Wait()
}

// peer is a client that sends any frames, on a connection without buffers.
type peer struct {
	*rig
	*http2.Framer
	t     *testing.T
	conn  net.Conn
	ended chan struct{}
}

// play runs a script in fake time.
func play(t *testing.T, script func(*peer)) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer near.Close()
		p := &peer{rig: newRig(), Framer: http2.NewFramer(near, near), t: t, conn: near, ended: make(chan struct{})}
		go func() {
			defer close(p.ended)
			p.Serve(t.Context(), far, p.leave)
		}()
		io.WriteString(near, http2.ClientPreface)
		p.want("SETTINGS", "WINDOW_UPDATE")
		script(p)
	})
}

func (p *peer) open(id uint32, path string, end bool, more ...string) {
	var block bytes.Buffer
	for field := range slices.Chunk(append([]string{":method", "POST", ":scheme", "http", ":path", path}, more...), 2) {
		hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	p.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: end})
}

// want reads frames, each given by its type, and by its error code or the length of its data.
func (p *peer) want(frames ...string) {
	p.t.Helper()
	for _, want := range frames {
		got := "the end"
		frame, err := p.ReadFrame()
		switch f := frame.(type) {
		case nil:
		case *http2.RSTStreamFrame:
			got = "RST_STREAM " + f.ErrCode.String()
		case *http2.GoAwayFrame:
			got = "GOAWAY " + f.ErrCode.String()
		case *http2.DataFrame:
			got = "DATA " + strconv.Itoa(len(f.Data()))
		default:
			got = f.Header().Type.String()
		}
		if got != want {
			p.t.Fatalf("got %s (%v), want %s", got, err, want)
		}
	}
}

func (p *peer) wantHeld(least, most int64) {
	p.t.Helper()
	if synctest.Wait(); p.held.Load() < least || p.held.Load() > most {
		p.t.Fatalf("%d bytes are held, want %d to %d", p.held.Load(), least, most)
	}
}

func TestAResponseIsChargedUntilTheClientTakesIt(t *testing.T) {
	play(t, func(p *peer) {
		p.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 100})
		p.want("SETTINGS")
		p.open(1, "/echo", false)
		p.WriteData(1, true, make([]byte, 10_000))
		p.want("HEADERS", "DATA 100")
		p.wantHeld(20_000, 50_000)
		p.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 50})
		p.want("SETTINGS")
		p.WriteWindowUpdate(1, 60)
		p.want("DATA 10")
		p.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 20_000})
		p.want("SETTINGS", "DATA 9890")
		p.wantHeld(0, 0)
	})
}

func TestAResponseThatWaitsKeepsNothingOfItsMaker(t *testing.T) {
	play(t, func(p *peer) {
		p.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
		p.want("SETTINGS")
		p.open(1, "/wait", true)
		r := <-p.waiting
		r.Reply(echo("answer"), 0)
		p.want("HEADERS")
		if synctest.Wait(); r.responder != nil {
			t.Error("the responder is kept")
		}
	})
}

// Reply waits for the lock under which a write is put together, and the replica's loop calls Reply.
func TestAWindowThatOpensWideIsFilledALittleAtATime(t *testing.T) {
	play(t, func(p *peer) {
		const size = 1 << 20
		p.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
		p.want("SETTINGS")
		p.WriteWindowUpdate(0, 1<<30)
		for i := range uint32(limits.MaxRequests) {
			p.open(1+2*i, "/wait", true)
			(<-p.waiting).Reply(make(echo, size), 0)
			p.want("HEADERS")
		}
		p.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: size})
		p.want("SETTINGS")
		p.WritePing(false, [8]byte{})
		synctest.Wait()
		sent := p.dataUntil(func(f http2.Frame) bool { return f.Header().Type == http2.FramePing })
		if sent >= size {
			t.Fatalf("one write took %d bytes", sent)
		}
		p.takeResponses(limits.MaxRequests)
		p.wantHeld(0, 0)
	})
}

// A response may be many times the size of the reply that it is made from.
func TestResponsesAreMadeOnlyAsFastAsTheyAreTaken(t *testing.T) {
	play(t, func(p *peer) {
		const size = 1 << 20
		p.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: size})
		p.want("SETTINGS")
		p.WriteWindowUpdate(0, 1<<30)
		p.WritePing(false, [8]byte{}) // whose answer holds the writer up
		for i := range uint32(limits.MaxRequests) {
			p.open(1+2*i, "/wait", true)
			synctest.Wait()
			(<-p.waiting).Reply(make(echo, size), 0)
		}
		p.want("PING")
		p.wantHeld(size, 2*size)
		p.takeResponses(limits.MaxRequests)
		p.wantHeld(0, 0)
	})
}

// dataUntil reads frames up to the one that last picks, and returns their bytes of data.
func (p *peer) dataUntil(last func(http2.Frame) bool) (bytes int) {
	for {
		frame, err := p.ReadFrame()
		if err != nil {
			p.t.Fatal(err)
		}
		if data, ok := frame.(*http2.DataFrame); ok {
			bytes += len(data.Data())
		}
		if last(frame) {
			return bytes
		}
	}
}

func (p *peer) takeResponses(count int) {
	for range count {
		p.dataUntil(func(f http2.Frame) bool {
			data, ok := f.(*http2.DataFrame)
			return ok && data.StreamEnded()
		})
	}
}

func TestResettingRequestsDoesNotMakeRoomForMore(t *testing.T) {
	play(t, func(p *peer) {
		id := uint32(1)
		for ; len(p.waiting) < limits.MaxRequests; id += 2 {
			p.open(id, "/wait", true)
			p.WriteRSTStream(id, http2.ErrCodeCancel)
			synctest.Wait()
		}
		p.open(id, "/wait", true)
		p.want("RST_STREAM REFUSED_STREAM")
		for range limits.MaxRequests {
			(<-p.waiting).Reply(echo("unwanted"), 100)
		}
		p.wantHeld(0, 0)
		p.open(id+2, "/echo", true)
		p.want("HEADERS")
	})
}

func TestAClientThatReadsNothingIsReadNoFurther(t *testing.T) {
	play(t, func(p *peer) {
		pings := 0
		for p.WritePing(false, [8]byte{}) == nil {
			if pings++; pings > 10_000 {
				p.t.Fatal("the acknowledgements pile up")
			}
		}
		<-p.ended
	})
}

// curl 7 reports a stream that is reset while it sends, and not the response before that.
func TestABodyThatIsFarTooLongIsAnsweredAtItsEnd(t *testing.T) {
	play(t, func(p *peer) {
		p.open(1, "/count", false)
		go func() {
			for frame, sent := make([]byte, frameBytes), 0; sent < 50<<20; sent += frameBytes {
				p.WriteData(1, false, frame)
			}
			p.WriteData(1, true, nil)
			p.WritePing(false, [8]byte{})
		}()
		for answered, pinged := false, false; !answered || !pinged; {
			frame, err := p.ReadFrame()
			if err != nil || frame.Header().Type == http2.FrameRSTStream {
				t.Fatalf("got %v, and %v", frame, err)
			}
			answered, pinged = answered || frame.Header().Type == http2.FrameData, pinged || frame.Header().Type == http2.FramePing
		}
		p.wantHeld(0, 0)
	})
}

func TestEveryWaitEnds(t *testing.T) {
	play(t, func(p *peer) {
		p.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
		p.want("SETTINGS")
		p.open(1, "/count", false)
		p.open(3, "/echo", false)
		p.WriteData(3, true, []byte("unread"))
		p.want("HEADERS", "HEADERS", "RST_STREAM CANCEL", "RST_STREAM CANCEL") // The late request gets a response too.
		p.wantHeld(0, 0)
		p.want("GOAWAY NO_ERROR", "the end")
	})
}

func TestLeavingAnswersWhatWasTaken(t *testing.T) {
	play(t, func(p *peer) {
		p.open(1, "/wait", true)
		taken := <-p.waiting
		close(p.leave)
		p.want("GOAWAY NO_ERROR")
		p.open(3, "/wait", true)
		p.want("RST_STREAM REFUSED_STREAM")
		taken.Reply(echo("late"), 0)
		p.want("HEADERS", "DATA 4", "the end")
	})
}

func TestMalformedRequestsAreNeverServed(t *testing.T) {
	const reset, fatal = "RST_STREAM PROTOCOL_ERROR", "GOAWAY PROTOCOL_ERROR"
	for name, test := range map[string]struct {
		send func(*peer)
		want string
	}{
		"a short body":       {func(p *peer) { p.open(1, "/wait", true, "content-length", "5") }, reset},
		"a header of HTTP/1": {func(p *peer) { p.open(1, "/wait", true, "transfer-encoding", "chunked") }, reset},
		"a capital":          {func(p *peer) { p.open(1, "/wait", true, "Origin", "x") }, reset},
		"no path":            {func(p *peer) { p.open(1, "", true) }, reset},
		"too many headers":   {func(p *peer) { p.open(1, "/wait", true, slices.Repeat([]string{"x", ""}, 200)...) }, "HEADERS"},
		"an even stream":     {func(p *peer) { p.open(2, "/wait", true) }, fatal},
		"an earlier stream":  {func(p *peer) { p.open(3, "/wait", false); p.open(1, "/wait", true) }, fatal},
		"data from nowhere":  {func(p *peer) { p.WriteData(1, true, nil) }, fatal},
		"too wide a window":  {func(p *peer) { p.WriteWindowUpdate(0, mostWindow) }, "GOAWAY FLOW_CONTROL_ERROR"},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(p *peer) {
				test.send(p)
				if p.want(test.want); len(p.waiting) > 0 {
					t.Error("it was served")
				}
			})
		})
	}
}

// FuzzFrames sends any bytes. Unless they end the connection, all that it held must come back in time.
func FuzzFrames(f *testing.F) {
	var seed bytes.Buffer
	p := &peer{Framer: http2.NewFramer(&seed, nil)}
	p.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 3})
	p.open(1, "/echo", false)
	p.WriteData(1, true, []byte("hello"))
	p.open(3, "/count", false, "content-length", "1")
	p.WriteDataPadded(3, true, []byte("a"), make([]byte, 3))
	p.WriteWindowUpdate(1, 1)
	p.open(5, "/panic", true)
	p.WriteRSTStream(5, http2.ErrCodeCancel)
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, frames []byte) {
		if bytes.Contains(frames, []byte("/wait")) {
			t.Skip()
		}
		play(t, func(p *peer) {
			go io.Copy(io.Discard, p.conn)
			p.conn.Write(frames)
			select {
			case <-p.ended:
			case <-time.After(limits.IdleWithin / 2):
				p.wantHeld(0, 0)
				<-p.ended
			}
		})
	})
}

func TestHeadersAreChargedForUntilTheyEndAndAreBounded(t *testing.T) {
	play(t, func(p *peer) {
		p.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
		for range mostBlockBytes / frameBytes {
			p.WriteContinuation(1, false, make([]byte, frameBytes))
		}
		p.wantHeld(mostBlockBytes, 2*mostBlockBytes)
		p.WriteContinuation(1, true, []byte{0})
		p.want("GOAWAY ENHANCE_YOUR_CALM")
	})
}

func TestAGETIsServedWithoutWaitingForItsEnd(t *testing.T) {
	play(t, func(p *peer) {
		began := time.Now()
		p.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte("\x82\x86\x04\x06/count"), EndHeaders: true}) // GET, http, and a path
		if p.want("HEADERS", "DATA 1", "RST_STREAM NO_ERROR"); time.Since(began) > 0 {
			t.Errorf("it waited for %v", time.Since(began))
		}
	})
}
