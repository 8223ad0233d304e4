package server_test

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
	"example.com/rulebook/internal/stall"
)

// jam is a listener that can hold up the next write to a client, as a client that does not read would.
type jam struct {
	net.Listener
	armed atomic.Bool
	began chan struct{}
}

type jammed struct {
	net.Conn
	by *jam
}

func (j *jam) Accept() (net.Conn, error) {
	conn, err := j.Listener.Accept()
	return jammed{conn, j}, err
}

func (c jammed) Write(b []byte) (int, error) {
	if c.by.armed.Swap(false) {
		close(c.by.began)
		time.Sleep(stall.Long + time.Second)
	}
	return c.Conn.Write(b)
}

func startJam(t *testing.T) *jam {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	j := &jam{Listener: listener, began: make(chan struct{})}
	s := server.New(server.Config{Backend: servertest.Start(t, false, "a").Replicas[0].Node, Log: slog.New(slog.DiscardHandler)})
	go s.Serve(j)
	t.Cleanup(s.Stop)
	return j
}

// A copy that is dated long after it was sent may have outlived its receipt.
func TestACallBehindUnreadRepliesCannotBeDated(t *testing.T) {
	t.Parallel()
	const pay = `{"account": "ann", "amount": 1}`
	t.Run("gRPC", func(t *testing.T) {
		t.Parallel()
		j := startJam(t)
		rpc := api.NewRulebookClient(dialPlain(t, j.Addr().String()))
		_, err := rpc.Ping(t.Context(), &api.PingRequest{})
		must(t, err)
		j.armed.Store(true)
		go rpc.Ping(t.Context(), &api.PingRequest{})
		<-j.began
		id := client.NewID()
		if answer, err := rpc.Call(t.Context(), &api.Command{Method: "add", Json: pay, Id: id[:]}); err == nil {
			t.Errorf("it got %v", answer)
		}
	})
	t.Run("HTTP/1.1", func(t *testing.T) {
		t.Parallel()
		j := startJam(t)
		conn, err := net.Dial("tcp", j.Addr().String())
		must(t, err)
		defer conn.Close()
		j.armed.Store(true)
		for _, key := range []string{"first", "second\r\nConnection: close"} {
			_, err := fmt.Fprintf(conn, "POST /v1/call/add HTTP/1.1\r\nHost: %s\r\nIdempotency-Key: %s\r\nContent-Length: %d\r\n\r\n%s", j.Addr(), key, len(pay), pay)
			must(t, err)
		}
		if replies, _ := io.ReadAll(conn); strings.Count(string(replies), `"outcome":"ok"`) != 1 {
			t.Errorf("only the first should have run:\n%s", replies)
		}
	})
}
