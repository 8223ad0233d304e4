package server_test

import (
	"context"
	"testing"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

func TestCallsAreRefusedBeforeTheirRepliesFillTheBudget(t *testing.T) {
	t.Parallel()
	const budget, calls = 4 << 20, 100 // whose replies would take twice that
	c := servertest.Start(t, true, "a")
	r := c.Replicas[0]
	backend := detained{r.Node, make(chan func(), calls)}
	r.Client = c.Beside(t, r, server.Config{Backend: backend, Budget: budget})
	caller, other := api.NewRulebookClient(dial(t, c, "caller")), api.NewRulebookClient(dial(t, c, "operator"))

	// start returns once a call has been taken, with what finishes it, or has been refused.
	start := func(ctx context.Context, rpc api.RulebookClient) (finish func() error) {
		ended := make(chan error, 1)
		go func() {
			_, err := rpc.Call(ctx, &api.Command{Method: "pad", Json: `{"amount": 60000}`})
			ended <- err
		}()
		select {
		case goOn := <-backend.waiting:
			return func() error { goOn(); return <-ended }
		case err := <-ended:
			if api.RefusalOf(err).GetCode() != api.CodeOverloaded {
				t.Fatal(err)
			}
			return nil
		}
	}
	for range 20 {
		must(t, start(t.Context(), caller)())
	}
	abandoned, abandon := context.WithCancel(t.Context())
	defer abandon()
	var taken []func() error
	for len(taken) < calls {
		finish := start(abandoned, caller)
		if finish == nil {
			break
		}
		taken = append(taken, finish)
	}
	if len(taken)*60_000 > budget/4 {
		t.Fatalf("it took %d calls", len(taken))
	}
	must(t, start(t.Context(), other)())

	abandon()
	for _, finish := range taken {
		finish()
	}
	servertest.Eventually(t, "the name's calls are taken again", func() bool { return start(t.Context(), caller) != nil })
}
