package client_test

import (
	"context"
	"encoding/json"
	"log/slog"
	"net"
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

func (b *stallable) SubmitAll(calls order.Bundle) { servertest.OneByOne(calls, b.Submit) }

// The clock moves only when all wait for it, so none of the client's timers has a part in this.
func TestAWarningMovesTheClientsOfAReplicaThatStandsStill(t *testing.T) {
	node := servertest.Start(t, false, "a").Replicas[0].Node
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the last timers
		ports, backends := map[string]*bufconn.Listener{}, map[string]*stallable{}
		for _, name := range []string{"a1", "a2"} {
			b := &stallable{severable: severable{Backend: node}}
			ports[name], backends[name] = bufconn.Listen(1<<16), b
			s := server.New(server.Config{Backend: b, Advice: &b.advice, Log: slog.New(slog.DiscardHandler)})
			go s.Serve(ports[name])
			defer s.Stop()
		}
		c, err := client.New(client.Config{
			Site: "a", Replicas: []client.Replica{{Name: "a1", Site: "a", Address: "localhost:1"}, {Name: "a2", Site: "a", Address: "localhost:2"}},
			Dial: func(ctx context.Context, to client.Replica) (net.Conn, error) { return ports[to.Name].DialContext(ctx) },
		})
		must(t, err)
		defer c.Close()
		pay := client.Command{Method: "add", Args: json.RawMessage(`{"account": "bob", "amount": 1}`)}
		_, err = c.Do(t.Context(), pay)
		must(t, err)
		time.Sleep(2 * time.Second) // for its standby
		synctest.Wait()

		still := c.Current()
		neighbour := map[string]string{"a1": "a2", "a2": "a1"}[still]
		backends[still].goesOn = make(chan struct{})
		defer close(backends[still].goesOn)
		answers := make(chan client.Answer, 1)
		c.Go(pay, func(a client.Answer, _ error) { answers <- a })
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
	})
}
