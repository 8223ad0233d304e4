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

	"example.com/rulebook/client"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/govern"
	"example.com/rulebook/internal/replica/order"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

// stallable is a replica that answers nothing while it is stalled.
type stallable struct {
	severable
	advice govern.Advice
	goesOn chan struct{}
	moved  atomic.Int32 // calls that came alone, and marked so
}

func (b *stallable) Submit(command []byte, done func(machine.Receipt, error)) {
	goesOn := b.goesOn
	go func() {
		if goesOn != nil {
			<-goesOn
		}
		b.severable.Submit(command, done)
	}()
}

func (b *stallable) SubmitAll(calls order.Bundle) {
	if calls.Moved && calls.Count == 1 {
		b.moved.Add(1)
	}
	servertest.OneByOne(calls, b.Submit)
}

var payBob = client.Command{Method: "add", Args: json.RawMessage(`{"account": "bob", "amount": 1}`)}

// amongStallable returns a client at site a that has its standbys. Each replica's name begins with its site.
func amongStallable(t *testing.T, node server.Backend, names ...string) (*client.Client, map[string]*stallable) {
	ports, backends := map[string]*bufconn.Listener{}, map[string]*stallable{}
	config := client.Config{Site: "a", Dial: func(ctx context.Context, to client.Replica) (net.Conn, error) { return ports[to.Name].DialContext(ctx) }}
	for _, name := range names {
		b := &stallable{severable: severable{Backend: node}}
		ports[name], backends[name] = bufconn.Listen(1<<16), b
		s := server.New(server.Config{Backend: b, Advice: &b.advice, Log: slog.New(slog.DiscardHandler)})
		go s.Serve(ports[name])
		t.Cleanup(s.Stop)
		config.Replicas = append(config.Replicas, client.Replica{Name: name, Site: name[:1], Address: "localhost:1"})
	}
	c, err := client.New(config)
	must(t, err)
	t.Cleanup(c.Close)
	_, err = c.Do(t.Context(), payBob)
	must(t, err)
	time.Sleep(2 * time.Second)
	synctest.Wait()
	return c, backends
}

// The clock moves only when all wait for it, so none of the client's timers has a part in this.
func TestAWarningMovesTheClientsOfAReplicaThatStandsStill(t *testing.T) {
	node := servertest.Start(t, false, "a").Replicas[0].Node
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for the last timers
		c, backends := amongStallable(t, node, "a1", "a2")
		still := c.Current()
		neighbour := map[string]string{"a1": "a2", "a2": "a1"}[still]
		backends[still].goesOn = make(chan struct{})
		defer close(backends[still].goesOn)
		answers := make(chan client.Answer, 1)
		c.Go(payBob, func(a client.Answer, _ error) { answers <- a })
		for _, w := range []struct{ site, voter string }{{"b", still}, {"a", "a3"}, {"a", neighbour}} {
			backends[neighbour].advice.Warn(w.site, w.voter)
			if synctest.Wait(); c.Current() != still || len(answers) > 0 {
				t.Fatalf("a warning of %s at site %s moved the client", w.voter, w.site)
			}
		}
		backends[neighbour].advice.Warn("a", still)
		if synctest.Wait(); c.Current() != neighbour || len(answers) == 0 || (<-answers).Replica != neighbour {
			t.Errorf("%s did not take over the command that %s held", neighbour, still)
		}
		time.Sleep(time.Second)
		_, err := c.Do(t.Context(), payBob)
		if must(t, err); backends[neighbour].moved.Load() != 1 {
			t.Errorf("%d calls were taken for moved ones", backends[neighbour].moved.Load())
		}
	})
}

func TestAClientThatIsWarnedAwayFromItsSiteSoonReturns(t *testing.T) {
	node := servertest.Start(t, false, "a").Replicas[0].Node
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) })
		c, backends := amongStallable(t, node, "a1", "a2", "b1")
		warn := func(by string) {
			still := c.Current()
			backends[by].advice.Warn("a", still)
			if synctest.Wait(); c.Current() != by {
				t.Fatalf("%s did not draw the client away from %s", by, still)
			}
		}
		warn(map[string]string{"a1": "a2", "a2": "a1"}[c.Current()]) // where it means to stay for seconds
		warn("b1")
		if time.Sleep(300 * time.Millisecond); c.Current() == "b1" {
			t.Error("it is still at the other site")
		}
	})
}
