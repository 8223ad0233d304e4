package server_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/server/servertest"
)

// A name whose clock stands still has the second that it saved, and may wait for a tenth of another.
func TestEveryRequestThatIsNoCallHasAPrice(t *testing.T) {
	t.Parallel()
	note := func(rpc api.RulebookClient, topic int, text string) error {
		_, err := rpc.Outlet(t.Context(), &api.OutletRequest{Kind: api.OutletKind_OUTLET_KIND_TOPIC, Place: fmt.Sprint("topic", topic), Note: &text})
		return err
	}
	for name, flood := range map[string]struct {
		tries, most int
		// start returns what one sender does for each try.
		start func(t *testing.T, c *servertest.Cluster) func(try int) error
	}{
		"pings on streams": {2400, 2200, func(t *testing.T, c *servertest.Cluster) func(int) error {
			stream, err := api.NewRulebookClient(dial(t, c, "thief")).Stream(t.Context())
			must(t, err)
			return func(int) error {
				m, err := new(api.Answers), stream.Send(&api.Commands{Ping: 1})
				for err == nil && m.Pong == nil {
					m, err = stream.Recv()
				}
				if refusal := m.GetPong().GetRefusal(); refusal != nil {
					return refusal.Status(codes.Unavailable)
				}
				return err
			}
		}},
		"reflection": {2400, 2200, func(t *testing.T, c *servertest.Cluster) func(int) error {
			stream, err := reflection.NewServerReflectionClient(dial(t, c, "thief")).ServerReflectionInfo(t.Context())
			must(t, err)
			return func(int) error {
				stream.Send(&reflection.ServerReflectionRequest{MessageRequest: new(reflection.ServerReflectionRequest_ListServices)})
				_, err := stream.Recv()
				return err
			}
		}},
		"other sequences": {120, 67, func(t *testing.T, c *servertest.Cluster) func(int) error {
			rpc, ids := api.NewRulebookClient(dial(t, c, "thief")), []byte(strings.Repeat("0123456789abcdef", api.MaxSequences))
			return func(int) error {
				_, err := rpc.Position(t.Context(), &api.PositionRequest{Id: ids[:16], Others: ids})
				return err
			}
		}},
		"notes beside long ones": {120, 27, func(t *testing.T, c *servertest.Cluster) func(int) error {
			operator := api.NewRulebookClient(dial(t, c, "operator"))
			for topic := range 50 {
				must(t, note(operator, topic, strings.Repeat("x", 4000)))
			}
			rpc := api.NewRulebookClient(dial(t, c, "thief"))
			return func(try int) error { return note(rpc, 50, fmt.Sprint(try)) }
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := servertest.Start(t, true, "a")
			c.Admit(t, "thief", cluster.Grant{Reads: []cluster.Topic{cluster.Feed}})
			c.Replicas[0].Server.EarnBy("thief", func() time.Time { return time.Unix(0, 0) })
			var tried, served atomic.Int64
			var senders sync.WaitGroup
			for range 8 {
				ask := flood.start(t, c)
				senders.Go(func() {
					for try := int(tried.Add(1)); try <= flood.tries; try = int(tried.Add(1)) {
						if err := ask(try); err == nil {
							served.Add(1)
						} else if api.RefusalOf(err).GetCode() != api.CodeOverloaded {
							t.Error(err)
						}
					}
				})
			}
			if senders.Wait(); int(served.Load()) > flood.most || int(served.Load()) < flood.most/2 {
				t.Errorf("%d requests were served, where the name can pay for %d", served.Load(), flood.most)
			}
		})
	}
}

func TestANameHasAFewPlacesForErrandsAndItsPingsShareOne(t *testing.T) {
	t.Parallel()
	const places, pings = 16, 60
	c := servertest.Start(t, true, "a")
	l, _ := startLaggard(t, c, true)
	c.Replicas[0].Client = l.address
	shop := api.NewRulebookClient(dial(t, c, "shop"))

	// These keep their places though their senders have gone.
	var held []heldCommand
	for range places {
		ctx, giveUp := context.WithCancel(t.Context())
		go shop.Position(ctx, &api.PositionRequest{Id: []byte("0123456789abcdef")})
		held = append(held, <-l.held)
		giveUp()
	}
	stream, err := shop.Stream(t.Context())
	must(t, err)
	for tag := range uint64(pings) {
		must(t, stream.Send(&api.Commands{Ping: tag + 1}))
	}
	must(t, stream.Send(&api.Commands{WantPulse: true}))
	for m := new(api.Answers); m.Pulse == nil; must(t, err) { // which shows that all have been read
		m, err = stream.Recv()
	}
	servertest.Eventually(t, "the pings wait", func() bool { return l.server.PingWaits("shop") || len(l.held) > 0 })
	if len(l.held) > 0 {
		t.Fatal("a ping was ordered while the name had no place")
	}

	answered := make(chan error)
	go func() {
		_, err := api.NewRulebookClient(dial(t, c, "caller")).Ping(t.Context(), new(api.PingRequest))
		answered <- err
	}()
	l.run(<-l.held)
	must(t, <-answered)

	l.run(held[0])
	go func() {
		var err error
		for pongs := 0; pongs < pings && err == nil; {
			var m *api.Answers
			if m, err = stream.Recv(); m.GetPong().GetIndex() != 0 {
				pongs++
			}
		}
		answered <- err
	}()
	for ordered := 0; ; ordered++ {
		select {
		case h := <-l.held:
			l.run(h)
		case err := <-answered:
			if must(t, err); ordered >= pings {
				t.Errorf("%d pings took %d commands", pings, ordered)
			}
			return
		}
	}
}
