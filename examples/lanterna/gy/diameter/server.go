package diameter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A Server accepts peers, and hands their credit-control requests to Handle.
type Server struct {
	Node Node
	// Peers are the nodes that may connect. With none, any node on this machine may.
	Peers []Peer
	// Watchdog is DefaultWatchdog if it is zero.
	Watchdog time.Duration
	// Handle must not wait. It may answer later, from any goroutine.
	Handle func(from *Conn, request *Message)
	Log    *slog.Logger

	lobby     lobby
	connected atomic.Int64
	// Strangers must not keep the peers out of the log.
	strangers, peers ration
}

// A ration lets a hundred lines into the log at once, and then one a second.
type ration struct {
	once    sync.Once
	limiter *rate.Limiter
	omitted atomic.Int64
}

func (r *ration) log(write func(string, ...any), what string, args ...any) {
	if r.once.Do(func() { r.limiter = rate.NewLimiter(1, 100) }); !r.limiter.Allow() {
		r.omitted.Add(1)
		return
	}
	if n := r.omitted.Swap(0); n > 0 {
		args = append(args, "lines_omitted", n)
	}
	write(what, args...)
}

// Connected returns the number of connections that have exchanged capabilities and are still open.
func (s *Server) Connected() int { return int(s.connected.Load()) }

// Serve accepts connections until ctx ends. Then it disconnects every peer, and returns when all have gone.
// A listener made by tls.NewListener gives Diameter over TLS.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	var connections sync.WaitGroup
	defer connections.Wait()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		switch socket, err := listener.Accept(); {
		case err == nil:
			s.lobby.enter(socket)
			connections.Go(func() { s.serve(ctx, socket) })
		case errors.Is(err, net.ErrClosed):
			return
		default: // such as a lack of file descriptors, which passes
			s.Log.Error("cannot accept a connection", "error", err)
			time.Sleep(100 * time.Millisecond)
		}
	}
}

func (s *Server) serve(ctx context.Context, socket net.Conn) {
	c := newConn(socket, s.Node, cmp.Or(s.Watchdog, DefaultWatchdog))
	defer c.Close()
	err := s.admit(ctx, c)
	log := s.Log.With("address", socket.RemoteAddr().String(), "peer", fmt.Sprintf("%.255s", c.Peer))
	if err != nil {
		s.strangers.log(log.Warn, "refused a connection", "reason", err)
		return
	}
	s.connected.Add(1)
	defer s.connected.Add(-1)
	defer context.AfterFunc(ctx, c.Disconnect)()
	s.peers.log(log.Info, "a peer connected")
	err = c.Run(func(m *Message) {
		if isRequest(m) {
			s.Handle(c, m)
		}
	})
	s.peers.log(log.Info, "a peer has gone", "reason", err)
}

func (s *Server) admit(ctx context.Context, c *Conn) (err error) {
	defer context.AfterFunc(ctx, c.Close)()
	defer func() { s.lobby.leave(c.socket, err == nil) }()
	defer survive(&err)
	from := addressOf(c.socket.RemoteAddr())
	if !s.expects(from) {
		return errors.New("no peer is allowed from this address")
	}
	return c.greet(func(host string) bool {
		return len(s.Peers) == 0 || slices.ContainsFunc(s.Peers, func(p Peer) bool { return strings.EqualFold(p.Host, host) && p.mayBeAt(from) })
	})
}

func (s *Server) expects(from netip.Addr) bool {
	if len(s.Peers) == 0 {
		return from.IsLoopback()
	}
	return slices.ContainsFunc(s.Peers, func(p Peer) bool { return p.mayBeAt(from) })
}
