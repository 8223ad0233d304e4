package batch

import (
	"context"
	"encoding/json"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

// Two clusters stand for two voters. The near one ran other calls under the file's id, and so does not have its answers.
func TestAnswersAreGivenUpOnlyOnEachVotersOwnWord(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	open := func() *File {
		file, err := Open(t.Context(), strings.NewReader(strings.Repeat(`{"account": "ann", "amount": 2}`+"\n\n", 3)), "add", "")
		must(err)
		file.TextID = client.KeyID("file")
		return file
	}
	finish := func(config client.Config, run *Run) (heard int, err error) {
		config.Site, config.Timeout = "near", 5*time.Minute
		run.Cluster, err = client.New(config)
		must(err)
		defer run.Cluster.Close()
		run.Resumed, run.Answered = func(client.Position) {}, func(uint64, client.Answer) error { heard++; return nil }
		_, err = run.Finish(t.Context())
		return heard, err
	}
	var voters []client.Replica
	for _, voter := range []struct{ name, amount string }{{"near", "1"}, {"far", "2"}} {
		address := servertest.Start(t, false, "a").Replicas[0].Client
		cluster, err := client.New(client.Config{Replicas: []client.Replica{{Name: voter.name, Address: address}}, Timeout: 5 * time.Minute})
		must(err)
		defer cluster.Close()
		for n := range uint64(3) {
			_, err := cluster.Do(t.Context(), client.Command{ID: client.KeyID("file"), Sequence: n + 1, Method: "add", Args: json.RawMessage(`{"account": "ann", "amount": ` + voter.amount + "}")})
			must(err)
		}
		voters = append(voters, client.Replica{Name: voter.name, Site: voter.name, Address: address})
	}

	for name, test := range map[string]struct {
		run     Run
		voters  int
		returns bool // the far voter, once a call to it has failed
		heard   int
		stops   bool
	}{
		"it returns":         {run: Run{Patience: time.Hour}, voters: 2, returns: true, heard: 3},
		"it stays away":      {run: Run{Patience: time.Millisecond}, voters: 2, stops: true},
		"none is needed":     {run: Run{Patience: time.Hour, KeptLine: 5}, voters: 2},
		"it is not named":    {run: Run{Patience: time.Hour, KeptLine: 3}, voters: 1},
		"nothing keeps them": {voters: 2},
	} {
		var back atomic.Bool
		config := client.Config{Replicas: voters[:test.voters]}
		config.OnAttempt = func(a client.Attempt) { back.CompareAndSwap(false, a.Replica == "far" && test.returns) }
		config.Dial = func(ctx context.Context, to client.Replica) (net.Conn, error) {
			if to.Name == "far" && !back.Load() {
				return nil, net.ErrClosed
			}
			return new(net.Dialer).DialContext(ctx, "tcp", to.Address)
		}
		test.run.File, test.run.Recall = open(), true
		heard, err := finish(config, &test.run)
		if heard != test.heard || (err != nil) != test.stops {
			t.Errorf("%s: %d answers came (%v)", name, heard, err)
		}
	}
}
