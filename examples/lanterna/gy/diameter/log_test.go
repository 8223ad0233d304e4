package diameter

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
)

func TestConnectionsCannotFloodTheLog(t *testing.T) {
	var log bytes.Buffer
	s := &Server{Node: gateway, Peers: []Peer{{Host: pgw.Host}}, Log: slog.New(slog.NewTextHandler(&log, nil))}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	ctx, stop := context.WithCancel(t.Context())
	done, began := make(chan struct{}), time.Now()
	go func() { s.Serve(ctx, listener); close(done) }()
	for _, from := range []struct {
		Node
		result uint32
	}{{Node{strings.Repeat("x", 4000), "example.net"}, diam.UnknownPeer}, {pgw, diam.Success}} {
		for range 1000 {
			w := dial(t, listener.Addr().String())
			w.ask(greeting(from.Node, Application), from.result)
			w.Close()
		}
	}
	stop()
	<-done

	lines, most := strings.Count(log.String(), "\n"), 2*(100+int(time.Since(began)/time.Second))
	if lines > most || log.Len() > 500*lines {
		t.Errorf("2,000 connections made %d lines, of %d bytes in all", lines, log.Len())
	}
	if !strings.Contains(log.String(), "a peer connected") {
		t.Error("strangers kept a peer out of the log")
	}
}
