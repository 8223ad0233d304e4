package servertest

import (
	"bytes"
	"log/slog"
	"sync"
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/replica/order"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/server"
)

// Manual is a server's backend with a state machine of its own, whose time moves only when the test sets it.
type Manual struct {
	server.Backend // a real replica, for its status
	Cluster        *Cluster
	Book           *cluster.Book // for the servers that are yet to start; nil for the default

	t           testing.TB
	credentials *cluster.Credentials

	mu      sync.Mutex
	now     time.Time
	machine *machine.Machine
}

// StartManual returns one that runs a module at a format level. Its time begins on a whole second.
func StartManual(t testing.TB, level int, secure bool, module []byte) *Manual {
	t.Helper()
	c := StartAt(t, level, secure, "a")
	m := &Manual{Backend: c.Replicas[0].Node, Cluster: c, t: t, now: time.Now().Truncate(time.Second)}
	program, err := sandbox.Load(module, sandbox.Options{})
	must(t, err)
	t.Cleanup(program.Close)
	m.machine, err = machine.New(machine.Genesis{Seed: 1, Voters: 1, Level: level, Time: m.now.UnixNano(), Module: module}, machine.Options{Loader: loaded{program}})
	must(t, err)
	if t.Cleanup(m.close); secure {
		m.credentials = c.Credentials(t, c.Replicas[0].Name)
	}
	return m
}

// close waits for the machine, which hands out a receipt before it has committed the call.
func (m *Manual) close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.machine.Close()
}

// Serve starts a server for m, or for a backend that wraps it, and returns its address.
func (m *Manual) Serve(backend server.Backend) string {
	s := server.New(server.Config{Backend: backend, Credentials: m.credentials, Book: m.Book, Log: slog.New(slog.DiscardHandler)})
	listener := listen(m.t)
	go s.Serve(listener)
	m.t.Cleanup(s.Stop)
	return listener.Addr().String()
}

// Set moves the time forward.
func (m *Manual) Set(now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.now = now
}

// Now returns the time that was last set.
func (m *Manual) Now() time.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.now
}

// Catalog returns that of m's own machine.
func (m *Manual) Catalog() *lifecycle.Catalog {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.machine.Catalog()
}

// Submit applies a command at once.
func (m *Manual) Submit(command []byte, done func(machine.Receipt, error)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	err := m.machine.Apply(m.now.UnixNano(), [][]byte{bytes.Clone(command)}, func(_ int, r *machine.Receipt) {
		receipt := *r
		receipt.Reply = bytes.Clone(r.Reply)
		go done(receipt, nil)
	})
	if err != nil {
		m.t.Error(err)
	}
}

// SubmitAll applies each of a bundle.
func (m *Manual) SubmitAll(calls order.Bundle) { OneByOne(calls, m.Submit) }

// loaded is the machine's only program. The machine asks for it again within its first call, whose client may time out.
type loaded struct{ program *sandbox.Program }

func (l loaded) Load(protocol.Hash, []byte) (*sandbox.Program, error) { return l.program, nil }
