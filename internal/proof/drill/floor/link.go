package floor

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"

	"example.com/rulebook/internal/socket"
)

// A leg is a part of a probe's way.
type leg uint8

const (
	toRelay leg = iota
	toLeader
	toVoter
	backToRelay
	backToCaller
)

// A message is a probe on one leg. Its number is the caller's on the first and the last, and the relay's between them.
type message struct {
	leg    leg
	relay  uint8
	number uint32
}

const (
	messageBytes = 6
	// mostUnsent bounds what a link holds for a peer that has stopped reading. Later messages are dropped.
	mostUnsent = 1 << 20
)

// A link is a TCP connection between two stations.
type link struct {
	conn   *socket.Conn
	unsent []byte
}

// newLink returns one that closes when ctx ends.
func newLink(ctx context.Context, conn net.Conn) *link {
	context.AfterFunc(ctx, func() { conn.Close() })
	return &link{conn: socket.Wrap(conn)}
}

func dialAll(ctx context.Context, addresses []string) (links []*link, _ error) {
	for _, address := range addresses {
		conn, err := (&net.Dialer{Timeout: replyWithin}).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		links = append(links, newLink(ctx, conn))
	}
	return links, nil
}

// send never waits, so a slow voter holds up no other. What the kernel does not take goes with the next message.
func (l *link) send(m message) {
	if len(l.unsent) < mostUnsent {
		l.unsent = binary.LittleEndian.AppendUint32(append(l.unsent, byte(m.leg), m.relay), m.number)
	}
	sent, _ := l.conn.Offer(l.unsent) // a broken link loses its probes, and their waits show that
	l.unsent = l.unsent[:copy(l.unsent, l.unsent[sent:])]
}

// receive hands on messages until the link ends.
func (l *link) receive(handle func(message)) {
	in, b := bufio.NewReader(l.conn), make([]byte, messageBytes)
	for {
		if _, err := io.ReadFull(in, b); err != nil {
			return
		}
		handle(message{leg(b[0]), b[1], binary.LittleEndian.Uint32(b[2:])})
	}
}
