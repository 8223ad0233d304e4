package client_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/govern"
	"example.com/rulebook/internal/replica/order"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

const millTick, millTurn = 10 * time.Millisecond, 10
const millCapacity = millTurn * int(time.Second/millTick)

// mill is a lone voter that answers millTurn commands at each tick, under the real governor.
type mill struct {
	server.Backend
	advice govern.Advice

	mu    sync.Mutex
	queue []order.Done
}

func (*mill) Now() time.Time                 { return time.Now() }
func (*mill) Status() status.Status          { return status.Status{State: status.Serving} }
func (m *mill) SubmitAll(calls order.Bundle) { servertest.OneByOne(calls, m.Submit) }

func (m *mill) Submit(_ []byte, done order.Done) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.queue = append(m.queue, done)
}

func (m *mill) run(ctx context.Context) {
	var plan govern.Plan
	v := govern.Voter{Number: 1, RoundTrips: make([]time.Duration, 2), Vitals: govern.Vitals{Serving: true, Reach: 1}}
	for ; ctx.Err() == nil; time.Sleep(millTick) {
		m.mu.Lock()
		turn := m.queue[:min(len(m.queue), millTurn)]
		m.queue, v.Waiting = m.queue[len(turn):], len(m.queue)
		m.mu.Unlock()
		v.Busy += (float64(len(turn))/millTurn - v.Busy) / 40
		v.Speed, v.Queued, v.Largest = v.Busy*float64(millCapacity), max(v.Waiting-plan.Window, 0), m.advice.Largest()
		plan = govern.Decide(plan, govern.Cluster{Size: 1, Leader: 1, Committed: true, Gap: millTick, Voters: []govern.Voter{v}})
		m.advice.Set(plan.Limit, nil)
		m.advice.SetBacklog(plan.Backlog)
		for _, done := range turn {
			done(machine.Receipt{Index: 1, Version: 1, Time: time.Now().UnixNano(), Outcome: machine.OK}, nil)
		}
	}
}

// serve starts the mill and a real server in a bubble, and returns the way to them.
func (m *mill) serve(t *testing.T) client.Config {
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for the last timers
	port := bufconn.Listen(1 << 16)
	s := server.New(server.Config{Backend: m, Advice: &m.advice, Log: slog.New(slog.DiscardHandler)})
	go m.run(t.Context())
	go s.Serve(port)
	t.Cleanup(s.Stop)
	config := client.Addresses("localhost:1")
	// One dial at a time: each makes timers that are due at once, and Go's race detector crashes if two of those run together in a bubble.
	dialing := make(chan struct{}, 1)
	config.Dial = func(ctx context.Context, _ client.Replica) (net.Conn, error) {
		dialing <- struct{}{}
		defer func() { <-dialing }()
		return port.DialContext(ctx)
	}
	return config
}

func TestTwiceTheCapacityIsServedSteadilyAndFairly(t *testing.T) {
	t.Parallel()
	replica := servertest.Start(t, false, "a").Replicas[0].Node
	for _, limit := range []struct{ timeout, context time.Duration }{{time.Second, time.Hour}, {3 * time.Second, time.Hour}, {time.Minute, time.Second}} {
		t.Run(fmt.Sprintf("a timeout of %v and a context of %v", limit.timeout, limit.context), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config := (&mill{Backend: replica}).serve(t)
				config.Timeout = limit.timeout
				overload(t, config, limit.context)
			})
		})
	}
}

// overload has every second client offer twice as much as the others.
func overload(t *testing.T, config client.Config, patience time.Duration) {
	const seconds, calls = 9, 9 * 2 * millCapacity
	clients := make([]*client.Client, 40)
	for i := range clients {
		c, err := client.New(config)
		must(t, err)
		defer c.Close()
		must(t, c.Connect(t.Context()))
		clients[i] = c
	}
	var mu sync.Mutex
	var all sync.WaitGroup
	bySecond, byClient, unknown := make([]int, seconds), make([]int, len(clients)), 0
	random, began := rand.New(rand.NewPCG(1, 1)), time.Now()
	for range calls {
		time.Sleep(seconds * time.Second / time.Duration(calls))
		who := random.IntN(len(clients)*3/2) * 2 / 3
		all.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			_, err := clients[who].Do(ctx, client.Command{Method: "add", Args: change{Account: "ann", Amount: 1}})
			mu.Lock()
			defer mu.Unlock()
			if second := time.Since(began) / time.Second; err == nil && second < seconds {
				bySecond[second]++
				byClient[who]++
			} else if client.Unknown(err) {
				unknown++
			}
		})
	}
	all.Wait()
	t.Logf("answers by second %v, and by client %v; %d of %d calls are unknown", bySecond, byClient, unknown, calls)
	if slices.Min(bySecond) < millCapacity*9/10 {
		t.Error("a second had under nine tenths of the capacity")
	}
	if slices.Min(byClient) < seconds*millCapacity/len(clients)/2 {
		t.Error("a client got under half of an equal share")
	}
	if unknown >= calls/100 {
		t.Error("a hundredth of the calls ended as unknown")
	}
}
