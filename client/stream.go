package client

import (
	"context"
	"crypto/tls"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/framed"
)

const connectWithin = 20 * time.Second // as gRPC allows

// errNotFramed is for a dev cluster, which has no TLS to choose a protocol by, and for a proxy that speaks only gRPC.
var errNotFramed = errors.New("the replica does not offer the framed protocol")

// run keeps a link's stream until it fails.
func (c *Client) run(l *link, conn *grpc.ClientConn) {
	defer conn.Close()
	err := c.runFramed(l)
	if errors.Is(err, errNotFramed) {
		err = c.runGRPC(l)
	}
	c.mu.Lock()
	defer c.unlock()
	c.endIfRevoked(err)
	c.drop(l, l.unreachable(err))
}

func (c *Client) runFramed(l *link) error {
	config := c.tlsFor(l.replica)
	if config == nil {
		return errNotFramed
	}
	ctx, cancel := context.WithTimeout(l.ctx, connectWithin)
	defer cancel()
	raw, err := c.config.Dial(ctx, l.replica)
	if err != nil {
		return err
	}
	defer raw.Close()
	l.socket.Store(&raw)
	defer context.AfterFunc(l.ctx, func() { raw.Close() })()
	config.NextProtos = []string{framed.Protocol, "h2"}
	conn := tls.Client(raw, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		return err
	}
	if conn.ConnectionState().NegotiatedProtocol != framed.Protocol {
		return errNotFramed
	}
	l.noVoter = !c.isVoter(conn.ConnectionState())
	go func() {
		out := framed.NewWriter(conn)
		c.write(l, func(m *api.Commands) error { return out.Send(m) })
		raw.SetReadDeadline(time.Now().Add(time.Second)) // A write has failed, but the replica may have said why.
	}()
	return framed.NewReader(conn, maxAnswersBytes).Each(func(encoded []byte) error { return c.receive(l, encoded) })
}

func (c *Client) receive(l *link, encoded []byte) error {
	return framed.DecodeAnswers(encoded, func(m *api.Answers) error { return c.hear(l, m) })
}

func (c *Client) runGRPC(l *link) error {
	stream, err := l.rpc.Stream(l.ctx)
	if err != nil {
		return err
	}
	l.noVoter = !c.fromVoter(stream.Context())
	go c.write(l, stream.Send)
	for message := new(api.Answers); err == nil; {
		if err = stream.RecvMsg(message); err == nil {
			err = c.hear(l, message)
		}
	}
	return err
}

// A ping is shared by all who asked for one before it was sent.
type ping struct {
	pong *api.Answer
	done chan struct{}
}

// linkRPC makes a link's requests. gRPC dials only at its first request, and pings
// go by the stream. So a client that only sends commands needs one connection.
type linkRPC struct {
	api.RulebookClient
	client *Client
	link   *link
}

func (r linkRPC) Ping(ctx context.Context, _ *api.PingRequest, _ ...grpc.CallOption) (*api.PingReply, error) {
	l := r.link
	r.client.mu.Lock()
	p := l.wantPing()
	r.client.mu.Unlock()
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-l.ctx.Done():
		return nil, status.FromContextError(l.ctx.Err()).Err()
	case <-p.done:
	}
	if p.pong.Refusal != nil {
		return nil, p.pong.Refusal.Status(codes.Unavailable)
	}
	return &api.PingReply{Index: p.pong.Index, Version: p.pong.Version, Time: p.pong.Time}, nil
}

// wantPing has the writer send a ping, and returns it.
func (l *link) wantPing() *ping {
	if l.nextPing == nil {
		l.nextPing = &ping{done: make(chan struct{})}
	}
	l.signal()
	return l.nextPing
}

// askForHistory sees to it that a pong will come. It names the cluster's history, or says why the replica does not serve.
func (l *link) askForHistory() {
	if len(l.pings) == 0 {
		l.wantPing()
	}
}

// takePing returns the tag of the ping to send now, or 0.
func (l *link) takePing() uint64 {
	if l.nextPing == nil || len(l.pings) >= api.MaxPings {
		return 0
	}
	l.lastPing++
	l.pings[l.lastPing], l.nextPing = l.nextPing, nil
	return l.lastPing
}

func (l *link) endPing(pong *api.Answer) {
	if p := l.pings[pong.Tag]; p != nil {
		delete(l.pings, pong.Tag)
		p.pong = pong
		close(p.done)
	}
	if l.nextPing != nil {
		l.signal()
	}
}
