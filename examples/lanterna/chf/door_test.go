package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
)

// A hall is a listener whose connections are pipes.
type hall chan net.Conn

func (h hall) Addr() net.Addr { return new(net.TCPAddr) }
func (h hall) Close() error   { close(h); return nil }

func (h hall) Accept() (net.Conn, error) {
	if conn, open := <-h; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

// A caller is the gateway's end of one.
type caller struct {
	net.Conn
	host   string
	closed context.CancelFunc
}

func (c *caller) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.host)} }
func (c *caller) Close() error         { c.closed(); return c.Conn.Close() }

// dial returns the other end, and a context that ends when the gateway closes its own.
func (h hall) dial(host string) (io.Writer, context.Context) {
	near, far := net.Pipe()
	open, closed := context.WithCancel(context.Background())
	h <- &caller{far, host, closed}
	return near, open
}

func TestStrangersHoldFewConnectionsAndLittleMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := make(hall)
		s := &server{tls: new(tls.Config), peers: []peer{{network: netip.MustParsePrefix("192.0.2.0/24")}}, log: slog.New(slog.DiscardHandler)}
		go s.serve(t.Context(), h)
		_, slow := h.dial("192.0.2.1")
		var flood []context.Context
		for range 2 * mostStrangers {
			_, open := h.dial("192.0.2.2")
			flood = append(flood, open)
		}
		_, outsider := h.dial("198.51.100.1")
		synctest.Wait()
		if slow.Err() != nil || flood[mostStrangers].Err() == nil || outsider.Err() == nil {
			t.Errorf("a slow peer's connection is %v, a flood's %v, and an outsider's %v", slow.Err(), flood[mostStrangers].Err(), outsider.Err())
		}

		// A greeting that says it has 64 KiB, in records of one byte.
		long, open := h.dial("192.0.2.3")
		for _, b := range append([]byte{1, 1, 0, 0}, make([]byte, mostGreeting/4)...) {
			long.Write([]byte{22, 3, 1, 0, 1, b})
		}
		if synctest.Wait(); open.Err() == nil {
			t.Error("a long greeting goes on")
		}
	})
}

func TestAHostWithManyAddressesCannotEndAPeersHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := make(hall)
		s := &server{tls: new(tls.Config), peers: []peer{{name: "smf.example.net"}}, log: slog.New(slog.DiscardHandler)}
		go s.serve(t.Context(), h)
		_, slow := h.dial("192.0.2.1")
		for i := range 32 * mostStrangers {
			h.dial(fmt.Sprintf("2001:db8::%x", i))
		}
		if synctest.Wait(); slow.Err() != nil {
			t.Error("the peer's handshake was cut off")
		}
	})
}
