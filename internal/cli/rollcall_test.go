package cli

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
)

func TestACommandWaitsOnlyForTheSilentReplicasThatItNeeds(t *testing.T) {
	const answer = 10 * time.Millisecond
	const brief, again = firstGrace + graceFactor*answer, laterGrace + graceFactor*answer
	voters := []string{"a1", "b1", "c1"}
	for name, c := range map[string]struct {
		silent          []string
		state           status.State
		heard, thorough bool
		want            time.Duration
	}{
		"a voter that the others have lost":    {[]string{"c1"}, status.Serving, false, false, brief},
		"the same, while they wait for it":     {[]string{"c1"}, status.Joining, false, false, brief},
		"the same, in a salvage":               {[]string{"c1"}, status.Joining, false, true, statusWithin},
		"a voter that they still hear":         {[]string{"c1"}, status.Serving, true, false, statusWithin},
		"a majority":                           {[]string{"b1", "c1"}, status.Joining, false, false, statusWithin},
		"an observer that nobody feeds":        {[]string{"o1"}, status.Serving, false, false, brief},
		"the same, before a raise":             {[]string{"o1"}, status.Serving, false, true, statusWithin},
		"an observer beside a stopped cluster": {[]string{"o1"}, status.Joining, false, false, statusWithin},
	} {
		synctest.Test(t, func(t *testing.T) {
			ask := func(asked string) (client.Status, error) {
				if slices.Contains(c.silent, asked) {
					<-t.Context().Done()
					return client.Status{}, t.Context().Err()
				}
				time.Sleep(answer)
				if asked == "o1" {
					return client.Status{Name: asked, Role: status.Observer}, nil
				}
				own := client.Status{Name: asked, Role: status.Follower, State: c.state}
				for _, peer := range voters {
					if peer != asked {
						own.Peers = append(own.Peers, status.Peer{Name: peer, Reachable: c.heard || !slices.Contains(c.silent, peer)})
					}
				}
				return own, nil
			}
			call, replicas := newRollCall(), []client.Replica{{Name: "a1"}, {Name: "b1"}, {Name: "c1"}, {Name: "o1"}}
			call.thorough = c.thorough
			for _, want := range []time.Duration{c.want, again} {
				began := time.Now()
				missing := call.poll(replicas, ask).where(func(m member) bool { return m.Status == nil })
				if took := time.Since(began); took != want || !slices.Equal(missing.names(), c.silent) {
					t.Errorf("%s: a poll gave up on %v after %v, want %v", name, missing, took, want)
				}
			}
		})
	}
}
