package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

type (
	change  = servertest.Change
	account = servertest.Account
)

// connect returns an operator's client, whose connections pass through the replicas' valves.
func connect(t testing.TB, cluster *servertest.Cluster, site string, adjust ...func(*client.Config)) *client.Client {
	t.Helper()
	config, err := client.Load(filepath.Join(cluster.Dir, "operator"))
	must(t, err)
	config.Site, config.Timeout = site, 2*time.Minute
	config.Dial = func(ctx context.Context, to client.Replica) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", to.Address)
		if err != nil {
			return nil, err
		}
		return cluster.Named(to.Name).Clients.Fit(conn), nil
	}
	for _, f := range adjust {
		f(&config)
	}
	c, err := client.New(config)
	must(t, err)
	t.Cleanup(c.Close)
	must(t, c.Connect(t.Context()))
	servertest.Eventually(t, "the client is at its site", func() bool { return isAt(cluster, c, site) })
	return c
}

func isAt(cluster *servertest.Cluster, c *client.Client, site string) bool {
	current := c.Current()
	return current != "" && cluster.Named(current).Site == site
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, code string, unknown bool) *client.Error {
	t.Helper()
	e, ok := errors.AsType[*client.Error](err)
	if !ok || e.Code != code || e.Unknown != unknown {
		t.Fatalf("got %#v, want code %s with unknown=%v", err, code, unknown)
	}
	return e
}

func wantBalance(t *testing.T, c *client.Client, name string, want int64) {
	t.Helper()
	var got account
	_, err := c.Call(t.Context(), "get", change{Account: name}, &got)
	if must(t, err); got.Balance != want {
		t.Fatalf("%s has %d, want %d", name, got.Balance, want)
	}
}

// attempts records what a client's hook hears.
type attempts struct {
	mu   sync.Mutex
	list []client.Attempt
}

func (a *attempts) observe(config *client.Config) {
	config.OnAttempt = func(attempt client.Attempt) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.list = append(a.list, attempt)
	}
}

func (a *attempts) take() []client.Attempt {
	a.mu.Lock()
	defer a.mu.Unlock()
	list := a.list
	a.list = nil
	return list
}

func TestCalls(t *testing.T) {
	cluster := servertest.Start(t, true, "a")
	var seen attempts
	c, ctx := connect(t, cluster, "a", seen.observe), t.Context()

	t.Run("outcomes", func(t *testing.T) {
		for _, want := range []struct {
			method  string
			amount  int64
			outcome client.Outcome
			balance int64
		}{{"add", 5, client.OK, 5}, {"add", -9, client.Declined, 5}, {"crash", 0, client.Failed, 0}, {"garble", 0, client.Declined, 0}} {
			var reply account
			answer, err := c.Call(ctx, want.method, change{Account: "ann", Amount: want.amount}, &reply)
			must(t, err)
			if answer.Outcome != want.outcome || reply.Balance != want.balance || answer.Version != 1 || (answer.Reason == "") != (want.outcome == client.OK) {
				t.Errorf("got %+v and %+v, want %+v", answer, reply, want)
			}
		}
	})
	t.Run("JSON", func(t *testing.T) {
		var reply json.RawMessage
		_, err := c.Call(ctx, "add", json.RawMessage(`{"account": "bob", "amount": "7"}`), &reply)
		if must(t, err); string(reply) != `{"balance":7}` {
			t.Errorf("got %s", reply)
		}
	})
	t.Run("only writes carry ids", func(t *testing.T) {
		for method, wantID := range map[string]bool{"add": true, "get": false} {
			seen.take()
			_, err := c.Do(ctx, client.Command{Method: method, Args: change{Account: "cy"}, Tag: method})
			must(t, err)
			if got := seen.take()[0]; (got.ID != client.ID{}) != wantID || got.Tag != method || got.Replica != "a1" {
				t.Errorf("%s was sent as %+v", method, got)
			}
		}
	})
	t.Run("mistakes did not happen", func(t *testing.T) {
		_, err := c.Call(ctx, "nope", nil, nil)
		wantError(t, err, "unknown_method", false)
		_, err = c.Call(ctx, "add", struct{ Colour string }{"red"}, nil)
		wantError(t, err, "bad_arguments", false)
		_, err = c.Call(ctx, "add", `{"account": "eve"}`, nil)
		if wantError(t, err, "bad_arguments", false); !strings.Contains(err.Error(), "or a json.RawMessage") {
			t.Errorf("a string gave %v", err)
		}
		for _, reply := range []any{account{}, new(map[string]any), (*account)(nil), (*json.RawMessage)(nil)} {
			_, err = c.Call(ctx, "add", change{Account: "eve", Amount: 1}, reply)
			wantError(t, err, "bad_arguments", false)
		}
		wantBalance(t, c, "eve", 0)
		for _, size := range []int{100 << 10, 2 << 20} {
			_, err = c.Call(ctx, "add", change{Account: string(make([]byte, size))}, nil)
			wantError(t, err, "too_large", false)
		}
		_, err = c.Do(ctx, client.Command{Method: "get", Replica: "z9"})
		wantError(t, err, "bad_request", false)
	})
	t.Run("a late command is unknown", func(t *testing.T) {
		_, err := c.Do(ctx, client.Command{Method: "add", Args: change{Account: "dee", Amount: 1}, Deadline: c.Now().Add(-time.Hour)})
		wantError(t, err, "deadline_passed", true)
		wantBalance(t, c, "dee", 0)
	})
	t.Run("a refusal corrects the clock", func(t *testing.T) {
		c.SkewClock(-time.Hour)
		c.Call(ctx, "add", change{Account: "dee"}, nil)
		_, err := c.Call(ctx, "add", change{Account: "dee"}, nil)
		must(t, err)
	})
	t.Run("many at once", func(t *testing.T) {
		const n = 40_000 // more than a stream's window
		var all sync.WaitGroup
		all.Add(n)
		for range n {
			c.Go(client.Command{Method: "add", Args: &change{Account: "eve", Amount: 1}}, func(_ client.Answer, err error) {
				defer all.Done()
				if err != nil {
					t.Error(err)
				}
			})
		}
		all.Wait()
		wantBalance(t, c, "eve", n)
	})
	t.Run("status", func(t *testing.T) {
		for _, name := range []string{"a1", ""} {
			status, err := c.Status(ctx, name)
			if must(t, err); status.Name != "a1" || status.Version != 1 {
				t.Errorf("got %+v", status)
			}
		}
	})
	t.Run("giving up", func(t *testing.T) {
		c := connect(t, cluster, "a", func(config *client.Config) { config.MaxOutstanding = 1 })
		wantBalance(t, c, "fay", 0) // so its stream is open
		cluster.Replicas[0].Clients.Shut()
		defer cluster.Replicas[0].Clients.Open()
		first := make(chan error, 1)
		c.Go(client.Command{Method: "add", Args: change{Account: "fay", Amount: 1}}, func(_ client.Answer, err error) { first <- err })
		_, err := c.Call(ctx, "add", change{Account: "fay", Amount: 1}, nil)
		wantError(t, err, "overloaded", false)

		other := client.Addresses(cluster.Replicas[0].Client)
		other.Credentials = cluster.Credentials(t, "operator") // as c, since an id is private to its sender
		witness, err := client.New(other)
		must(t, err)
		defer witness.Close()
		servertest.Eventually(t, "the command has run", func() bool {
			var reply account
			_, err := witness.Call(ctx, "get", change{Account: "fay"}, &reply)
			return err == nil && reply.Balance == 1
		})
		go c.Close()
		lost := wantError(t, <-first, "closed", true)
		_, err = witness.Do(ctx, client.Command{Method: "add", Args: change{Account: "fay", Amount: 1}, ID: lost.ID, Deadline: lost.Deadline})
		must(t, err)
		wantBalance(t, witness, "fay", 1)
	})
}

func TestNobodyThere(t *testing.T) {
	config := client.Addresses("127.0.0.1:1")
	config.Timeout = 300 * time.Millisecond
	c, err := client.New(config)
	must(t, err)
	defer c.Close()
	_, err = c.Call(t.Context(), "add", nil, nil)
	wantError(t, err, "timeout", false)

	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err = c.Call(canceled, "add", nil, nil); !errors.Is(err, context.Canceled) || client.Unknown(err) {
		t.Errorf("got %v", err)
	}
	if _, err := client.New(client.Addresses("nowhere")); err == nil {
		t.Error("an address without a port was taken")
	}
}
