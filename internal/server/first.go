package server

import (
	"context"

	"google.golang.org/grpc/peer"

	"example.com/rulebook/internal/machine"
)

// A replica that is full refuses whatever arrives, and the clients that send most take each place as it falls free.
// So that the others are not starved, every connection may have one small command waiting even then.

const firstBytes = 4 << 10

// reserver is a Backend that keeps room for those commands.
type reserver interface {
	SubmitFirst(command []byte, done func(machine.Receipt, error))
}

// send submits a command for a connection, or for the server itself if that is nil.
func (s *Server) send(from *conn, command []byte, done func(machine.Receipt, error)) {
	if s.reserver == nil || from == nil || len(command) > firstBytes || !from.hasFirst.CompareAndSwap(false, true) {
		s.backend.Submit(command, done)
		return
	}
	s.reserver.SubmitFirst(command, func(receipt machine.Receipt, err error) {
		from.hasFirst.Store(false)
		done(receipt, err)
	})
}

// connIn returns the connection of a request in any protocol, or nil.
func connIn(ctx context.Context) *conn {
	if _, isGRPC := peer.FromContext(ctx); isGRPC {
		return connOf(ctx)
	}
	c, _ := ctx.Value(connKey{}).(*conn)
	return c
}
