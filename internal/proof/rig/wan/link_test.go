package wan

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"
)

func echoServer(t testing.TB) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				io.Copy(conn, conn)
			}()
		}
	}()
	return listener.Addr().String()
}

// dialEcho connects to an echo server through a link that a Network controls.
func dialEcho(t testing.TB, roundTrip time.Duration) (*Network, *net.TCPConn) {
	requestsOut, requestsIn := io.Pipe()
	repliesOut, repliesIn := io.Pipe()
	go Serve(requestsOut, repliesIn)
	t.Cleanup(func() { requestsIn.Close() })
	network := Connect(requestsIn, repliesOut)
	addr, err := network.Open(Route{To: echoServer(t), RoundTrip: roundTrip})
	if err != nil {
		t.Fatal(err)
	}
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return network, conn.(*net.TCPConn)
}

func TestEveryByteArrivesInOrderAndThenTheClose(t *testing.T) {
	_, conn := dialEcho(t, 4*time.Millisecond)
	sent := make([]byte, 3*slabSize*slabsInFlight)
	rand.Read(sent)
	go func() {
		conn.Write(sent)
		conn.CloseWrite()
	}()
	got, err := io.ReadAll(conn)
	if err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("got %d of %d bytes, or other bytes: %v", len(got), len(sent), err)
	}
}

func TestACutLinkIsSilentUntilEveryCutIsMended(t *testing.T) {
	network, conn := dialEcho(t, 0)
	link := []string{conn.RemoteAddr().String()}
	if err := errors.Join(network.Cut(link), network.Cut(link), network.Mend(link)); err != nil {
		t.Fatal(err)
	}
	conn.Write([]byte("hello"))
	conn.CloseWrite()
	conn.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if n, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a cut link gave %d bytes and %v", n, err)
	}
	conn.SetReadDeadline(time.Time{})
	if err := network.Mend(link); err != nil {
		t.Fatal(err)
	}
	if got, err := io.ReadAll(conn); string(got) != "hello" || err != nil {
		t.Fatalf("a mended link gave %q and %v", got, err)
	}
}

// BenchmarkRoundTrip reports by how much a round trip exceeds the 10 ms asked for.
func BenchmarkRoundTrip(b *testing.B) {
	const asked = 10 * time.Millisecond
	_, conn := dialEcho(b, asked)
	var excess []time.Duration
	for one := make([]byte, 1); b.Loop(); {
		start := time.Now()
		conn.Write(one)
		conn.Read(one)
		excess = append(excess, time.Since(start)-asked)
	}
	slices.Sort(excess)
	b.ReportMetric(float64(excess[len(excess)/2].Microseconds()), "p50-excess-µs")
	b.ReportMetric(float64(excess[len(excess)*99/100].Microseconds()), "p99-excess-µs")
}

func TestOneDirectionCanBeCutAndItsConnectionsBroken(t *testing.T) {
	var out, back Direction
	link, err := Listen(Route{To: echoServer(t), Out: &out, Back: &back})
	if err != nil {
		t.Fatal(err)
	}
	defer link.Close()
	back.Cut()
	conn, err := net.Dial("tcp", link.Addr())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.Write([]byte("hello"))
	for sent := 0; sent < len("hello"); sent += out.Carried() {
		time.Sleep(time.Millisecond)
	}
	echo := make([]byte, len("hello"))
	conn.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if n, err := conn.Read(echo); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a cut direction gave %d bytes and %v", n, err)
	}
	conn.SetReadDeadline(time.Time{})
	back.Mend()
	if _, err := io.ReadFull(conn, echo); string(echo) != "hello" {
		t.Fatalf("a mended direction gave %q and %v", echo, err)
	}
	link.Break()
	if n, err := conn.Read(echo); err == nil {
		t.Fatalf("a broken connection gave %d bytes", n)
	}
}
