package story

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/api/voters"
	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/model"
)

var longestWait = flag.Duration("longest-wait", Patience, "fail if a call waits longer than this; on a quiet machine, try 1s")

// topUp is one answer that a ledger got.
type topUp struct {
	index       uint64
	balance     int64
	due, answer time.Time
}

// ledger NAME CREDENTIALS SITE RATE is a load from one site that checks every answer, at unload: see checkLedger.
// Its client starts with only that site's replicas, and must learn of any others that it needs.
func ledger(ts *testscript.TestScript, _ bool, args []string) {
	config, err := client.Load(ts.MkAbs(args[1]))
	ts.Check(err)
	config.Site, config.Timeout = args[2], Patience
	if args[2] != "any" {
		config.Replicas = slices.DeleteFunc(config.Replicas, func(r client.Replica) bool { return r.Site != config.Site })
	}
	c, err := client.New(config)
	ts.Check(err)
	ts.Defer(c.Close)
	accounts, gap := make([]string, 16), time.Second/time.Duration(number(ts, args[3]))
	for i := range accounts {
		accounts[i] = fmt.Sprint(args[0], "-", i)
		_, err := c.Call(context.Background(), "open", model.OpenArgs{Account: accounts[i]}, nil)
		ts.Check(err)
	}

	var mu sync.Mutex
	var failure error
	answers := map[string][]topUp{}
	var calls sync.WaitGroup
	send := func(account string, due time.Time) {
		calls.Add(1)
		c.Go(client.Command{Method: "topup", Args: model.TopupArgs{Account: account, Amount: 1}}, func(a client.Answer, err error) {
			defer calls.Done()
			var reply model.BalanceReply
			err = cmp.Or(err, a.Decode(&reply))
			mu.Lock()
			defer mu.Unlock()
			failure, answers[account] = cmp.Or(failure, err), append(answers[account], topUp{a.Index, reply.Balance, due, time.Now()})
		})
	}
	ctx, stop := context.WithCancel(context.Background())
	ts.Defer(stop)
	calls.Go(func() {
		for due := time.Now(); ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			for ; due.Before(time.Now()); due = due.Add(gap) {
				send(accounts[rand.IntN(len(accounts))], due)
			}
		}
	})
	ts.Value(loadsKey{}).(loads)[args[0]] = func() (int64, error) {
		stop()
		if calls.Wait(); failure != nil {
			return 0, failure
		}
		total, waited, err := checkLedger(answers)
		if ts.Logf("the longest wait was %v", waited.Round(time.Millisecond)); err == nil && waited > *longestWait {
			err = fmt.Errorf("a call waited %v", waited)
		}
		return total, cmp.Or(err, holds(c, accounts, total))
	}
}

// checkLedger wants each account's answers, in the order of their indexes, to count up from 1, and that order to respect real time.
func checkLedger(answers map[string][]topUp) (total int64, longest time.Duration, err error) {
	for account, topUps := range answers {
		slices.SortFunc(topUps, func(a, b topUp) int { return cmp.Compare(a.index, b.index) })
		var lastDue time.Time
		for i, t := range topUps {
			if t.balance != int64(i+1) || t.answer.Before(lastDue) {
				return 0, 0, fmt.Errorf("top-up %d of %s, at index %d, was answered out of order, or with the wrong balance of %d", i+1, account, t.index, t.balance)
			}
			if total, longest = total+1, max(longest, t.answer.Sub(t.due)); t.due.After(lastDue) {
				lastDue = t.due
			}
		}
	}
	return total, longest, nil
}

// kill-leader-in CREDENTIALS PROGRAM ARGUMENTS... starts a change of the voters, under the name "change". It kills the leader
// as soon as a member is seen on its way in or out, or has arrived unseen, and sets $KILLED to the leader's name.
func killLeaderIn(ts *testscript.TestScript, _ bool, args []string) {
	c := connect(ts, args[0])
	before, err := c.Status(context.Background(), "")
	ts.Check(err)
	start(ts, false, append([]string{"change"}, args[1:]...))
	for began := time.Now(); time.Since(began) < Patience; {
		s, err := c.Status(context.Background(), "")
		m, _ := s.Voters.Unsettled()
		if err != nil || s.Leader == "" || m == (voters.Member{}) && slices.Equal(s.Voters.Voting(), before.Voters.Voting()) {
			continue
		}
		ts.Setenv("KILLED", s.Leader)
		signal(ts, false, []string{"KILL", s.Leader})
		ts.Logf("killed %s, with this member unsettled: %v", s.Leader, m)
		return
	}
	ts.Fatalf("the voters never changed:\n%s", ts.ReadFile("change.log"))
}

// join NAME PROGRAM ARGUMENTS... runs a command that adds a voter. It starts the newcomer when it is told to, and waits for the end.
func join(ts *testscript.TestScript, _ bool, args []string) {
	start(ts, false, append([]string{"change"}, args[1:]...))
	await(ts, false, []string{"change.log", "rulebook serve --dir|^rulebook: "})
	start(ts, false, []string{args[0], "rulebook", "serve", "--dir", "prod/" + args[0]})
	finish(ts, false, []string{"change"})
	fmt.Fprint(ts.Stdout(), ts.ReadFile("change.log"))
}
