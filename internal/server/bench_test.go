package server_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/replica/govern"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

const payment = `{"account":"447700900001","amount":1}`

// startFull returns a replica's address and a caller's credentials. If it is full, it refuses every call as overloaded.
func startFull(t testing.TB, full bool) (string, *tls.Config) {
	cluster, advice := servertest.Start(t, true, "a"), new(govern.Advice)
	if full {
		advice.Set(-1, nil)
	}
	s := server.New(server.Config{Backend: cluster.Replicas[0].Node, Advice: advice, Credentials: cluster.Credentials(t, "a1"), Log: slog.New(slog.DiscardHandler)})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go s.Serve(listener)
	t.Cleanup(s.Stop)
	return listener.Addr().String(), cluster.Credentials(t, "caller").ClientTLS("")
}

func TestARefusalForOverloadSaysWhenToRetry(t *testing.T) {
	t.Parallel()
	address, config := startFull(t, true)
	for _, version := range []int{1, 2} {
		c := speaking(t, version, address, config.Clone())
		response, err := c.client.Post(c.base+"/v1/call/add", "", nil)
		must(t, err)
		if response.Body.Close(); response.Header.Get("Retry-After") != "1" {
			t.Errorf("over HTTP/%d, got %s with %v", version, response.Status, response.Header)
		}
		c.want(t, `503 {"code":"overloaded"..."retryable":true,"unknown":false}`, "POST /v1/call/add", "not even JSON")
	}
}

// BenchmarkHTTP measures keyed calls under TLS, through one replica in the same process.
// The processor time includes that of its clients, which do as little as they can.
func BenchmarkHTTP(b *testing.B) {
	for _, shape := range []struct{ version, connections, depth int }{{1, 280, 1}, {2, 140, 2}, {2, 16, 128}} {
		for _, outcome := range []string{"answered", "refused"} {
			b.Run(fmt.Sprintf("HTTP%d/%dx%d/%s", shape.version, shape.connections, shape.depth, outcome), func(b *testing.B) {
				address, config := startFull(b, outcome == "refused")
				var conns []net.Conn
				for range shape.connections {
					conn, err := tls.Dial("tcp", address, config)
					must(b, err)
					defer conn.Close()
					conns = append(conns, conn)
				}
				var sent atomic.Int64
				more := func() bool { return sent.Add(1) <= int64(b.N) }
				var all sync.WaitGroup
				b.ResetTimer()
				began := processorTime()
				for _, conn := range conns {
					all.Go(func() {
						if err := []func(net.Conn, int, func() bool) error{1: callHTTP1, 2: callHTTP2}[shape.version](conn, shape.depth, more); err != nil {
							b.Error(err)
						}
					})
				}
				all.Wait()
				reportCalls(b, began)
			})
		}
	}
}

// BenchmarkGRPC is BenchmarkHTTP for the method Call, with 8 under way on each of 35 connections. Its clients are gRPC's own.
func BenchmarkGRPC(b *testing.B) {
	address, config := startFull(b, false)
	var sent atomic.Int64
	var all sync.WaitGroup
	b.ResetTimer()
	began := processorTime()
	for range 35 {
		conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithNoProxy())
		must(b, err)
		defer conn.Close()
		for range 8 {
			all.Go(func() {
				for rpc := api.NewRulebookClient(conn); sent.Add(1) <= int64(b.N); {
					id := client.NewID()
					if _, err := rpc.Call(b.Context(), &api.Command{Method: "add", Json: payment, Id: id[:]}); err != nil {
						b.Error(err)
					}
				}
			})
		}
	}
	all.Wait()
	reportCalls(b, began)
}

func reportCalls(b *testing.B, began time.Duration) {
	b.ReportMetric(float64((processorTime()-began).Microseconds())/float64(b.N), "cpu-µs/call")
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
}

func callHTTP1(conn net.Conn, _ int, more func() bool) error {
	for in := bufio.NewReader(conn); more(); {
		fmt.Fprintf(conn, "POST /v1/call/add HTTP/1.1\r\nHost: a\r\nIdempotency-Key: %v\r\nContent-Length: %d\r\n\r\n%s", client.NewID(), len(payment), payment)
		response, err := http.ReadResponse(in, nil)
		if err != nil {
			return err
		}
		io.Copy(io.Discard, response.Body)
	}
	return nil
}

func callHTTP2(conn net.Conn, depth int, more func() bool) error {
	in, out := bufio.NewReader(conn), bufio.NewWriter(conn)
	out.WriteString(http2.ClientPreface)
	frames := http2.NewFramer(out, in)
	frames.WriteSettings()
	frames.WriteWindowUpdate(0, 1<<30)
	var block bytes.Buffer
	headers := hpack.NewEncoder(&block)
	for stream, open := uint32(1), 0; ; {
		for ; open < depth && more(); stream, open = stream+2, open+1 {
			block.Reset()
			for field := range slices.Chunk([]string{":method", "POST", ":scheme", "https", ":path", "/v1/call/add", "idempotency-key", client.NewID().String()}, 2) {
				headers.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
			}
			frames.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: block.Bytes(), EndHeaders: true})
			frames.WriteData(stream, true, []byte(payment))
		}
		if open == 0 {
			return nil
		} else if in.Buffered() == 0 {
			out.Flush()
		}
		switch frame, err := frames.ReadFrame(); frame := frame.(type) {
		case nil, *http2.RSTStreamFrame, *http2.GoAwayFrame:
			return fmt.Errorf("got %v: %v", frame, err)
		case *http2.DataFrame:
			if frame.StreamEnded() {
				open--
			}
		}
	}
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
