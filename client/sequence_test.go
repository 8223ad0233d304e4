package client_test

import (
	"testing"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

// A call of a sequence has no receipt, so only the replica that took it can give its answer.
func TestALateReplicaStillAnswersACallOfASequence(t *testing.T) {
	for name, c := range map[string]struct {
		timeout time.Duration
		returns bool
	}{"it is late": {20 * time.Minute, true}, "it never answers": {time.Minute, false}} {
		t.Run(name, func(t *testing.T) {
			if !c.returns && testing.Short() {
				t.Skip("it waits out a quarter of the timeout")
			}
			cluster := servertest.Start(t, true, "a", "b", "c")
			cl := connect(t, cluster, "a", func(config *client.Config) { config.Timeout = c.timeout })
			add := client.Command{Method: "add", Args: change{Account: "ann", Amount: 1}, ID: client.NewID(), Sequence: 1}
			_, err := cl.Do(t.Context(), add)
			must(t, err)

			var late string
			ended := make(chan error, 1)
			servertest.Eventually(t, "the client has moved before it may take its replica for dead", func() bool {
				late = cl.Current()
				cluster.Named(late).Clients.Shut() // which holds back only answers
				add.Sequence++
				began := time.Now()
				cl.Go(add, func(_ client.Answer, err error) { ended <- err })
				servertest.Eventually(t, "the client has moved", func() bool { return cl.Current() != late })
				if time.Since(began) < 2*time.Second {
					return true
				}
				cluster.Named(late).Clients.Open()
				if err := <-ended; err != nil {
					wantError(t, err, "out_of_sequence", true)
				}
				return false
			})
			_, err = cl.Call(t.Context(), "add", change{Account: "bob", Amount: 1}, nil) // after any resend
			must(t, err)
			if c.returns {
				cluster.Named(late).Clients.Open()
				must(t, <-ended)
			} else if err := <-ended; err != nil {
				wantError(t, err, "out_of_sequence", true)
			}
			cluster.Named(late).Clients.Open()
			wantBalance(t, cl, "ann", int64(add.Sequence))
		})
	}
}
