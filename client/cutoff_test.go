package client_test

import (
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/order"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

// severable is a replica that answers every command until it is cut off. It then refuses at once, as minority.txt shows that a real one does.
type severable struct {
	server.Backend
	cut atomic.Bool
}

func (*severable) Now() time.Time { return time.Now() }

func (b *severable) Status() status.Status {
	if b.cut.Load() {
		return status.Status{State: status.Joining}
	}
	return status.Status{State: status.Serving}
}

func (b *severable) Submit(_ []byte, done func(machine.Receipt, error)) {
	if b.cut.Load() {
		go done(machine.Receipt{}, &replica.Unserved{Code: protocol.NoMajority})
	} else {
		go done(machine.Receipt{Index: 1, Version: 1, Time: time.Now().UnixNano(), Outcome: machine.OK}, nil)
	}
}

func (b *severable) SubmitAll(calls order.Bundle) { servertest.OneByOne(calls, b.Submit) }

// The real server and the real client run on a clock that moves only when both wait for it.
func TestACutOffReplicaRefusesAtOnce(t *testing.T) {
	backend := &severable{Backend: servertest.Start(t, false, "a").Replicas[0].Node}
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the last timers
		ports := map[string]*bufconn.Listener{}
		for _, name := range []string{"a1", "b2"} {
			ports[name] = bufconn.Listen(1 << 16)
			s := server.New(server.Config{Backend: backend, Log: slog.New(slog.DiscardHandler)})
			go s.Serve(ports[name])
			defer s.Stop()
		}
		c, err := client.New(client.Config{
			Site: "a", Replicas: []client.Replica{{Name: "a1", Site: "a", Address: "localhost:1"}, {Name: "b2", Site: "b", Address: "localhost:2"}},
			Dial: func(ctx context.Context, to client.Replica) (net.Conn, error) { return ports[to.Name].DialContext(ctx) },
		})
		must(t, err)
		defer c.Close()
		pay := client.Command{Method: "add", Args: json.RawMessage(`{"account": "bob", "amount": 1}`), Once: true}
		_, err = c.Do(t.Context(), pay)
		must(t, err)

		backend.cut.Store(true)
		time.Sleep(time.Second)
		for _, pay.Replica = range []string{"b2", "a1"} {
			began := time.Now()
			_, err = c.Do(t.Context(), pay)
			if wantError(t, err, "no_majority", false); time.Since(began) > 50*time.Millisecond {
				t.Errorf("%s took %v to refuse", pay.Replica, time.Since(began))
			}
		}
	})
}

func TestAClientBehindABalancerLeavesACutOffReplica(t *testing.T) {
	node := servertest.Start(t, false, "a").Replicas[0].Node
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the last timers
		first := &severable{Backend: node}
		var ports []*bufconn.Listener
		for _, backend := range []*severable{first, {Backend: node}} {
			s, port := server.New(server.Config{Backend: backend, Log: slog.New(slog.DiscardHandler)}), bufconn.Listen(1<<16)
			ports = append(ports, port)
			go s.Serve(port)
			defer s.Stop()
		}
		config := client.Addresses("localhost:1")
		config.Timeout = 5 * time.Second
		config.Dial = func(ctx context.Context, _ client.Replica) (net.Conn, error) {
			if first.cut.Load() {
				return ports[1].DialContext(ctx)
			}
			return ports[0].DialContext(ctx)
		}
		c, err := client.New(config)
		must(t, err)
		defer c.Close()
		for range 2 {
			_, err = c.Do(t.Context(), client.Command{Method: "add", Args: json.RawMessage(`{"account": "bob", "amount": 1}`)})
			must(t, err)
			first.cut.Store(true)
		}
	})
}
