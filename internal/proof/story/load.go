package story

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"golang.org/x/sync/errgroup"

	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/model"
)

type loadsKey struct{}

// loads are those that a script has started, by name. Each ends its load, and checks it.
type loads map[string]func() (calls int64, err error)

func connect(ts *testscript.TestScript, credentials string) *client.Client {
	config, err := client.Load(ts.MkAbs(credentials))
	ts.Check(err)
	config.Timeout = Patience
	c, err := client.New(config)
	ts.Check(err)
	ts.Defer(func() { c.Close() })
	return c
}

func number(ts *testscript.TestScript, text string) int {
	n, err := strconv.Atoi(text)
	ts.Check(err)
	return n
}

// provision CREDENTIALS N opens Lanterna's accounts from 0 up to N.
func provision(ts *testscript.TestScript, _ bool, args []string) {
	c := connect(ts, args[0])
	var group errgroup.Group
	group.SetLimit(32)
	for first := 0; first < number(ts, args[1]); first += 25 {
		group.Go(func() error {
			_, err := c.Call(context.Background(), "provision", model.ProvisionArgs{First: uint64(first), Count: 25, Seed: 1}, nil)
			return err
		})
	}
	ts.Check(group.Wait())
}

// load NAME CREDENTIALS RATE tops up some new accounts of Lanterna's, by 1 each
// time and about RATE times a second, until unload.
func load(ts *testscript.TestScript, _ bool, args []string) {
	c, rate := connect(ts, args[1]), number(ts, args[2])
	accounts := make([]string, 16)
	for i := range accounts {
		accounts[i] = fmt.Sprint(args[0], "-", i)
		_, err := c.Call(context.Background(), "open", model.OpenArgs{Account: accounts[i]}, nil)
		ts.Check(err)
	}
	ctx, stop := context.WithCancel(context.Background())
	ts.Defer(stop)
	var calls sync.WaitGroup
	var answered atomic.Int64
	var failure atomic.Pointer[error]
	done := func(a client.Answer, err error) {
		defer calls.Done()
		if err == nil && a.Outcome != client.OK {
			err = fmt.Errorf("a top-up got %v: %s", a.Outcome, a.Reason)
		}
		if answered.Add(1); err != nil {
			failure.CompareAndSwap(nil, &err)
		}
	}
	calls.Go(func() {
		for began, sent := time.Now(), 0; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			for ; sent <= int(time.Since(began).Seconds()*float64(rate)); sent++ {
				calls.Add(1)
				c.Go(client.Command{Method: "topup", Args: model.TopupArgs{Account: accounts[rand.IntN(len(accounts))], Amount: 1}}, done)
			}
		}
	})
	ts.Value(loadsKey{}).(loads)[args[0]] = func() (int64, error) {
		stop()
		if calls.Wait(); failure.Load() != nil {
			return 0, *failure.Load()
		}
		return answered.Load(), holds(c, accounts, answered.Load())
	}
}

func holds(c *client.Client, accounts []string, want int64) error {
	var sum int64
	for _, account := range accounts {
		var reply model.BalanceReply
		if _, err := c.Call(context.Background(), "balance", model.BalanceArgs{Account: account}, &reply); err != nil {
			return err
		}
		sum += reply.Balance
	}
	if sum != want {
		return fmt.Errorf("%d top-ups were answered, and the accounts hold %d", want, sum)
	}
	return nil
}

// unload NAME ends a load. Every call must have succeeded, and run exactly once.
func unload(ts *testscript.TestScript, _ bool, args []string) {
	calls, err := ts.Value(loadsKey{}).(loads)[args[0]]()
	ts.Check(err)
	ts.Logf("%d calls", calls)
}

// roll PROGRAM FOLDER NAMES... restarts replicas one at a time, as the runbook says.
func roll(ts *testscript.TestScript, _ bool, args []string) {
	for _, name := range args[2:] {
		signal(ts, false, []string{"TERM", name})
		start(ts, false, []string{name, args[0], "serve", "--dir", args[1] + "/" + name})
		ts.Check(ts.Exec("rulebook", "status", "--wait", Patience.String()))
	}
}
