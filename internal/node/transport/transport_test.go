package transport

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/internal/cluster"
)

func bothWays(t *testing.T, test func(t *testing.T, secure bool)) {
	for _, secure := range []bool{true, false} {
		t.Run(fmt.Sprint("tls=", secure), func(t *testing.T) { test(t, secure) })
	}
}

func TestFramesArriveWholeAndInOrder(t *testing.T) {
	bothWays(t, func(t *testing.T, secure bool) {
		w := newWorld(t, 3, secure)
		to := w.start(3)
		sizes := []int{0, 1, 100, bufferSize - 1, bufferSize, 3 << 20, 7}
		for number := 1; number <= 2; number++ {
			from := w.start(number)
			for _, size := range sizes {
				from.send(3, bytes.Repeat([]byte{byte(size)}, size))
			}
			if from.Send(3, make([]byte, MaxFrame+1)) || from.Send(number, nil) || from.Send(0, nil) || from.Send(4, nil) {
				t.Fatal("queued a frame that cannot be sent")
			}
			for _, size := range sizes {
				if d := <-to.frames; d.from != number || !bytes.Equal(d.frame, bytes.Repeat([]byte{byte(size)}, size)) {
					t.Fatalf("got %d bytes from %d, want %d from %d", len(d.frame), d.from, size, number)
				}
			}
		}
	})
}

func TestADeathIsReportedAndARestartIsFound(t *testing.T) {
	w := newWorld(t, 2, true)
	one, two := w.start(1), w.start(2)
	two.reach(one, "hello")
	two.Close()
	if peer := <-one.downs; peer != 2 {
		t.Fatalf("told that %d is down", peer)
	}
	one.reach(w.start(2), "welcome back")
}

func TestNothingStaleFollowsAPartition(t *testing.T) {
	for name, cut := range map[string][2]bool{"forth": {true, false}, "back": {false, true}, "both": {true, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 2, true)
			one, two, p := w.start(1), w.start(2), w.proxies[1]
			one.send(2, []byte("before"))
			<-two.frames
			p.cutForth.Store(cut[0])
			p.cutBack.Store(cut[1])
			// The sender gives up on its own, and then refuses frames.
			for one.Send(2, []byte("stale")) {
				select {
				case <-two.frames:
				case <-time.After(10 * time.Millisecond):
				}
			}
			for quiet := false; !quiet; {
				select {
				case <-two.frames: // sent while they could still pass
				case <-time.After(2 * overtakeAfter):
					quiet = true
				}
			}
			p.cutForth.Store(false)
			p.cutBack.Store(false)
			if d := one.reach(two, "fresh"); string(d.frame) != "fresh" {
				t.Fatalf("got %q first", d.frame)
			}
		})
	}
}

func TestABusyPeerHoldsBackOnlyItselfAndLosesNothingQueued(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, false)
	one, two, three := w.start(1), w.start(2), w.start(3)
	body := make([]byte, 1<<20)
	one.send(2, body)
	queued := 1
	for ; one.Send(2, body); queued++ {
		if queued > 1000 {
			t.Fatal("the queue has no bound")
		}
	}
	one.reach(three, "unhindered")
	time.Sleep(2 * silence) // neither a busy connection nor an idle one is a silent one
	for range queued {
		<-two.frames
	}
	if len(one.downs)+len(two.downs)+len(three.downs) > 0 {
		t.Fatal("a connection was replaced")
	}
}

func TestStreams(t *testing.T) {
	w := newWorld(t, 2, true)
	one, two := w.start(1), w.start(2)
	near, err := one.Dial(t.Context(), w.file.Voter(2), "snapshot")
	check(t, err)
	far := <-two.streams
	_, err = far.Write([]byte("the listener may speak first"))
	check(t, err)
	two.Close() // ends its streams
	if got, _ := io.ReadAll(near); string(got) != "the listener may speak first" {
		t.Fatalf("got %q", got)
	}
	if _, err := one.Dial(t.Context(), w.file.Voter(2), "snapshot"); err == nil {
		t.Fatal("reached a peer that is gone")
	}
}

func TestStrangersAreRefused(t *testing.T) {
	bothWays(t, func(t *testing.T, secure bool) {
		w, other := newWorld(t, 3, secure), newWorld(t, 3, secure)
		w.start(1)
		type attempt struct {
			credentials *cluster.Credentials
			greeting    greeting
		}
		r2, good := w.credentials("r2", cluster.Voter), greeting{protocol, w.file.ID, 2, 1, ""}
		attempts := map[string]attempt{
			"another cluster":  {r2, greeting{protocol, other.file.ID, 2, 1, ""}},
			"another protocol": {r2, greeting{protocol + 1, w.file.ID, 2, 1, ""}},
			"a wrong address":  {r2, greeting{protocol, w.file.ID, 2, 3, ""}},
			"no such voter":    {r2, greeting{protocol, w.file.ID, -1, 1, ""}},
			"itself":           {w.credentials("r1", cluster.Voter), greeting{protocol, w.file.ID, 1, 1, ""}},
		}
		if secure {
			attempts["no TLS"] = attempt{nil, good}
			attempts["another authority"] = attempt{other.credentials("r2", cluster.Voter), good}
			attempts["another voter"] = attempt{w.credentials("r3", cluster.Voter), good}
			for _, role := range []cluster.Role{cluster.Caller, cluster.Operator, cluster.Observer} {
				attempts[string(role)] = attempt{w.credentials("r2", role), good}
			}
		}
		for name, a := range attempts {
			if _, err := w.dialAs(a.credentials, a.greeting, 1); err == nil {
				t.Errorf("%s: admitted", name)
			}
		}
		_, err := w.dialAs(r2, good, 1)
		check(t, err)
	})
}

func TestMalformedFramesEndOnlyTheirConnection(t *testing.T) {
	w := newWorld(t, 2, true)
	one := w.start(1)
	header := func(length uint32) []byte { return binary.BigEndian.AppendUint32(nil, length) }
	for _, nonsense := range [][]byte{
		slices.Concat(header(keepalive), header(MaxFrame+1)),
		slices.Concat(header(keepalive), header(10), []byte("short")),
		slices.Concat(header(3), []byte("too soon")),
	} {
		c, err := w.dialAs(w.credentials("r2", cluster.Voter), greeting{protocol, w.file.ID, 2, 1, ""}, 1)
		check(t, err)
		c.Write(nonsense)
		io.Copy(io.Discard, c) // until it hangs up
	}
	if d := w.start(2).reach(one, "sound"); string(d.frame) != "sound" {
		t.Fatalf("delivered %q", d.frame)
	}
}

func TestIdleStrangersKeepNobodyOut(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, true)
	one := w.start(1)
	var strangers []net.Conn
	for range maxWaiting + 50 {
		c, err := net.Dial("tcp", one.config.Listener.Addr().String())
		check(t, err)
		defer c.Close()
		strangers = append(strangers, c)
	}
	w.start(2).reach(one, "let in")
	for _, c := range strangers {
		io.Copy(io.Discard, c) // until it hangs up
	}
}

// Whatever reads as frames is written back as the same bytes.
func FuzzFrames(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x02hi\xff\xff\xff\xff\x00\x00\x00\x00\x7f"))
	f.Fuzz(func(t *testing.T, input []byte) {
		readJSON(bytes.NewReader(input), new(greeting))
		var output bytes.Buffer
		r, w := bytes.NewReader(input), bufio.NewWriterSize(&output, 16)
		for consumed := 0; ; consumed = len(input) - r.Len() {
			frame, err := readFrame(r, maxGreeting)
			switch {
			case err != nil:
				if w.Flush(); !bytes.Equal(output.Bytes(), input[:consumed]) {
					t.Fatalf("read %x, and wrote %x", input[:consumed], output.Bytes())
				}
				return
			case frame == nil:
				writeHeader(w, keepalive)
			default:
				queue{frames: [][]byte{frame}}.writeTo(w)
			}
		}
	})
}

// Both directions pass through the test's proxy.
func BenchmarkRoundTrip(b *testing.B) {
	for _, size := range []int{100, 40 << 10} {
		b.Run(fmt.Sprint("size=", size), func(b *testing.B) {
			w := newWorld(b, 2, true)
			one, two, body := w.start(1), w.start(2), make([]byte, size)
			for b.Loop() {
				one.send(2, body)
				two.send(1, (<-two.frames).frame[:10])
				<-one.frames
			}
		})
	}
}

// BenchmarkHealing reports how long the first frame takes after a partition of 2 to 3 s.
func BenchmarkHealing(b *testing.B) {
	w := newWorld(b, 2, true)
	one, two, p := w.start(1), w.start(2), w.proxies[1]
	var worst time.Duration
	for i := 0; b.Loop(); i++ {
		p.cutForth.Store(true)
		time.Sleep(2*time.Second + time.Duration(i*137%1000)*time.Millisecond)
		p.cutForth.Store(false)
		start := time.Now()
		one.send(2, nil)
		<-two.frames
		worst = max(worst, time.Since(start))
	}
	b.ReportMetric(worst.Seconds()*1000, "worst-ms")
}
