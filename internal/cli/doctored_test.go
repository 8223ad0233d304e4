package cli

import (
	"log/slog"
	"net"
	"testing"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/order"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

// doctored is a replica whose statuses, and perhaps commands, pass through a test.
type doctored struct {
	server.Backend
	book   *cluster.Book
	status func(*status.Status)
	submit func(command []byte)
}

func (d doctored) Status() status.Status {
	own := d.Backend.Status()
	d.status(&own)
	return own
}

func (d doctored) Submit(command []byte, done func(machine.Receipt, error)) {
	if d.submit != nil {
		d.submit(command)
	}
	d.Backend.Submit(command, done)
}

func (d doctored) SubmitAll(calls order.Bundle) { servertest.OneByOne(calls, d.Submit) }

// serve returns its address.
func (d doctored) serve(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := server.New(server.Config{Backend: d, Book: d.book, Log: slog.New(slog.DiscardHandler)})
	go s.Serve(listener)
	t.Cleanup(s.Stop)
	return listener.Addr().String()
}
