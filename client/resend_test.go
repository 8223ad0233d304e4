package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

// A caller resends with the ID and Deadline of its latest error, so each error must have them.
func TestEveryErrorNamesItsCommand(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, true, "a")
	patient := func(config *client.Config) { config.Timeout = 4 * time.Minute }
	cl, closed := connect(t, cluster, "a", patient), connect(t, cluster, "a", patient)
	closed.Close()
	ended, cancel := context.WithCancel(t.Context())
	cancel()

	add := client.Command{Method: "add", Args: change{Account: "ann", Amount: 1000}}
	note := func(err error) {
		t.Helper()
		e, failed := errors.AsType[*client.Error](err)
		if !failed || e.ID == (client.ID{}) || e.Deadline.IsZero() {
			t.Fatalf("got %#v, and want an error with an id and a deadline", err)
		}
		add.ID, add.Deadline = e.ID, e.Deadline
	}
	_, err := cl.Call(t.Context(), add.Method, add.Args, &struct{ Balance int8 }{})
	wantError(t, err, client.CodeBadReply, true)
	note(err)
	_, err = cl.Do(ended, add)
	note(err)
	_, err = closed.Do(t.Context(), add)
	note(err)
	_, err = cl.Do(t.Context(), add)
	must(t, err)
	wantBalance(t, cl, "ann", 1000)
}
