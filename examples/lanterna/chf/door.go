package main

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"slices"
	"time"

	"example.com/rulebook/examples/lanterna/chf/nchf"
	"example.com/rulebook/internal/server/conns"
	"example.com/rulebook/internal/size"
	"example.com/rulebook/internal/socket"
)

// Who may connect, and what one may hold before that is known.

const (
	// greetWithin is the time for a handshake, and the first bytes of HTTP/2.
	greetWithin = 10 * time.Second
	// mostStrangers may be greeting at once, and each may send mostGreeting bytes for that.
	mostStrangers, mostGreeting = 256, 64 << 10
)

var errNoPeer = errors.New("no --peer has its address, or a name in its certificate")

// A door keeps any one host from taking all of the gateway's files or memory.
type door struct{ strangers, admitted *conns.Limit }

func newDoor() door {
	strangers, slots := min(mostStrangers, size.Files()/8), size.Files()/2 // The cluster's connections need files too.
	return door{strangers: conns.NewLimit(strangers, 0), admitted: conns.NewLimit(slots+strangers, slots)}
}

// admit makes a stranger's connection a peer's, and reports whether there is room for it.
func (d door) admit(raw net.Conn, peer string) bool {
	d.strangers.Pass(raw)
	d.admitted.Enter(raw)
	loser := d.admitted.Grant(raw, peer)
	return loser == nil || loser.Conn != raw
}

func (d door) leave(raw net.Conn) {
	d.strangers.Leave(raw)
	d.admitted.Leave(raw)
}

// mayAdmit reports whether any certificate could admit a connection from this address.
func (s *server) mayAdmit(from *net.TCPAddr) bool {
	return len(s.peers) == 0 || slices.ContainsFunc(s.peers, func(p peer) bool { return p.name != "" || p.admits(from, nil) })
}

// greet returns a connection on which an admitted peer has begun to speak HTTP/2.
func (s *server) greet(raw net.Conn, from *net.TCPAddr) (net.Conn, error) {
	raw.SetDeadline(time.Now().Add(greetWithin))
	defer raw.SetDeadline(time.Time{})
	conn, state := net.Conn(socket.Wrap(raw)), tls.ConnectionState{}
	if s.tls != nil {
		limited := &io.LimitedReader{R: conn, N: mostGreeting} // TLS would gather 256 KiB before checking anything.
		secured := tls.Server(begun{conn, limited}, s.tls)
		if err := secured.Handshake(); err != nil {
			return nil, err
		}
		conn, state, limited.N = secured, secured.ConnectionState(), math.MaxInt64
	}
	if len(s.peers) > 0 && !slices.ContainsFunc(s.peers, func(p peer) bool { return p.admits(from, &state) }) {
		return nil, errNoPeer
	}
	start := make([]byte, 3)
	if _, err := io.ReadFull(conn, start); err != nil {
		return nil, err
	}
	if string(start) != "PRI" {
		p := nchf.Problem{Status: http.StatusHTTPVersionNotSupported, Detail: "this service speaks only HTTP/2: with curl, pass --http2-prior-knowledge"}
		text := p.Append(nil)
		fmt.Fprintf(conn, "HTTP/1.1 505 HTTP Version Not Supported\r\nConnection: close\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s", problemType, len(text), text)
		raw.SetDeadline(time.Now().Add(time.Second))
		io.Copy(io.Discard, conn) // Closing with bytes unread could lose that answer.
		return nil, errors.New("it does not speak HTTP/2")
	}
	return begun{conn, io.MultiReader(bytes.NewReader(start), conn)}, nil
}

// begun is a connection that is read through another reader.
type begun struct {
	net.Conn
	all io.Reader
}

func (c begun) Read(p []byte) (int, error) { return c.all.Read(p) }
