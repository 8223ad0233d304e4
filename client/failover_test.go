package client_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

// load keeps paying 1 into an account, from several goroutines.
type load struct {
	paid    atomic.Int64
	stopped atomic.Bool
	workers sync.WaitGroup
}

func startLoad(t *testing.T, c *client.Client, name string) *load {
	l := &load{}
	for range 8 {
		l.workers.Go(func() {
			for ; !l.stopped.Load(); time.Sleep(time.Millisecond) {
				if _, err := c.Call(context.Background(), "add", change{Account: name, Amount: 1}, nil); err != nil {
					t.Error(err)
					return
				}
				l.paid.Add(1)
			}
		})
	}
	l.advance(t)
	return l
}

func (l *load) advance(t *testing.T) {
	t.Helper()
	goal := l.paid.Load() + 100
	servertest.Eventually(t, "more commands are answered", func() bool { return l.paid.Load() > goal || t.Failed() })
}

func (l *load) stop() int64 {
	l.stopped.Store(true)
	l.workers.Wait()
	return l.paid.Load()
}

func TestFailover(t *testing.T) {
	cluster := servertest.Start(t, true, "a", "b", "c")
	home := cluster.Named("a1")
	var seen attempts
	c := connect(t, cluster, "a", seen.observe)
	atHome := func() bool { return isAt(cluster, c, "a") }

	// With only its answers held back, the replica runs the commands that are then sent again.
	for name, valves := range map[string][]*servertest.Valve{
		"answers lost": {&home.Clients},
		"isolated":     {&home.Peers},
		"paused":       {&home.Clients, &home.Peers},
	} {
		t.Run(name, func(t *testing.T) {
			load := startLoad(t, c, name)
			for _, v := range valves {
				v.Shut()
			}
			load.advance(t)
			for _, v := range valves {
				v.Open()
			}
			servertest.Eventually(t, "the client is back", atHome)
			load.advance(t)
			wantBalance(t, c, name, load.stop())
		})
	}

	t.Run("a resend gets the first answer", func(t *testing.T) {
		command := client.Command{Method: "add", Args: change{Account: "ann", Amount: 1}, ID: client.NewID(), Deadline: c.Now().Add(5 * time.Minute)}
		first, err := c.Do(t.Context(), command)
		must(t, err)
		seen.take()
		command.Replica = "c3"
		again, err := c.Do(t.Context(), command)
		must(t, err)
		if to := seen.take()[0].Replica; to != "c3" || again.Index != first.Index || !again.Time.Equal(first.Time) {
			t.Errorf("first %+v, then %+v by way of %s", first, again, to)
		}
		command.Args = change{Account: "ann", Amount: 2}
		if _, err = c.Do(t.Context(), command); err == nil || err.(*client.Error).Code != "id_reused" {
			t.Errorf("other arguments under the same id got %v", err)
		}
	})

	t.Run("no command moves while no replica serves", func(t *testing.T) {
		load := startLoad(t, c, "bob")
		for _, r := range cluster.Replicas {
			r.Peers.Shut()
		}
		for _, r := range cluster.Replicas {
			servertest.Eventually(t, r.Name+" refuses", func() bool { return r.Node.Status().State != "serving" })
		}
		current := c.Current()
		seen.take()
		time.Sleep(time.Second)
		for _, attempt := range seen.take() {
			if attempt.Replica != current {
				t.Errorf("a command went to %s", attempt.Replica)
			}
		}
		servertest.Eventually(t, "b2 knows that it is cut off", func() bool { // one that was held up says joining first
			return strings.Contains(cluster.Named("b2").Node.Status().Reason, "reaches only 1 of 3 voters, and waits")
		})
		var err error
		servertest.Eventually(t, "b2 answers", func() bool { // how soon is for TestACutOffReplicaRefusesAtOnce, whose clock is steady
			_, err = c.Do(t.Context(), client.Command{Method: "add", Args: change{Account: "bob", Amount: 1}, Replica: "b2", Once: true})
			e, _ := errors.AsType[*client.Error](err)
			return e == nil || e.Code != client.CodeStalled
		})
		wantError(t, err, "no_majority", false)
		for _, r := range cluster.Replicas {
			r.Peers.Open()
		}
		load.advance(t)
		wantBalance(t, c, "bob", load.stop())
	})

	t.Run("stopped", func(t *testing.T) {
		servertest.Eventually(t, "the client is back", atHome)
		load := startLoad(t, c, "cy")
		home.Stop()
		load.advance(t)
		wantBalance(t, c, "cy", load.stop())
	})
}
