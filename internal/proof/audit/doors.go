package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/proof/audit/history"
)

// doors are the replicas that callers use.
func (a *audit) doors() []int {
	if a.annexed {
		return voters
	}
	return members
}

// useEveryWay has the load also take HTTP/2, gRPC's streams and these command lines, until stop is called.
func (a *audit) useEveryWay(programs ...string) (stop func()) {
	a.commandLines.Store(&programs)
	return func() { a.commandLines.Store(nil) }
}

// processes bounds the command lines that wait in an outage.
var processes = semaphore.NewWeighted(8)

// withKey sends a command by one of the ways that share idempotency keys.
func (a *audit) withKey(web *http.Client, replica int, c *history.Command) (_ history.Attempt, via string) {
	programs := a.commandLines.Load()
	switch {
	case programs == nil || c.Probe || rand.IntN(2) == 0:
		return a.viaHTTP(web, replica, c), "http"
	case rand.IntN(1+*rate/50) == 0 && processes.TryAcquire(1): // a few each second
		defer processes.Release(1)
		return a.viaCommandLine((*programs)[rand.IntN(len(*programs))], replica, c), "command line"
	}
	return a.viaHTTP(a.web2, replica, c), "http2"
}

// byGRPC sends a command in a call or in a stream.
func (a *audit) byGRPC(replica int, c *history.Command, deadline time.Time) (_ history.Attempt, via string) {
	if a.commandLines.Load() != nil && !c.Probe && rand.IntN(4) == 0 {
		return a.viaStream(replica, c, deadline), "grpc stream"
	}
	return a.viaGRPC(replica, c, deadline), "grpc"
}

// limbo has top-ups run after their callers have given up, by every way in. None is sent again, so the final reads expose a way
// that says of such a call that it did not run. Other faults mostly lose the calls that they leave unanswered.
func (a *audit) limbo() {
	leader := a.lineup()[0]
	ways := map[string]func(*history.Command) history.Attempt{
		"http":         func(c *history.Command) history.Attempt { return a.viaHTTP(a.web, leader, c) },
		"http2":        func(c *history.Command) history.Attempt { return a.viaHTTP(a.web2, leader, c) },
		"grpc":         func(c *history.Command) history.Attempt { return a.viaGRPC(leader, c, a.deadline) },
		"grpc stream":  func(c *history.Command) history.Attempt { return a.viaStream(leader, c, a.deadline) },
		"command line": func(c *history.Command) history.Attempt { return a.viaCommandLine(a.Binary, leader, c) },
	}
	for try := 0; try < 5 && len(ways) > 0; try++ {
		unanswered := make(chan *history.Command, 1000)
		var stops []func()
		for via, send := range ways {
			for range 4 { // Some ways first ask the cluster for its time, so only a call that is under way at the fault is sent.
				stops = append(stops, a.repeat(func(*rand.Rand) {
					c := a.loose()
					got := a.record(c, func() history.Attempt {
						got := send(c)
						got.Via, got.Replica = via, roster[leader]
						return got
					})
					if got.Answer == nil && got.Ended-got.Sent > time.Second {
						unanswered <- c
					}
					time.Sleep(10 * time.Millisecond)
				}))
			}
		}
		time.Sleep(time.Second)
		undo := a.set("slow_disk", "6s", voters...)
		time.Sleep(5 * time.Second)
		undo()
		for _, stop := range stops {
			stop()
		}
		close(unanswered)
		a.mustRecover("slow disks")
		for c := range unanswered {
			if a.readAll([]string{c.Args.Account}) == 1 {
				delete(ways, c.Attempts[0].Via)
			}
		}
		leader = a.lineup()[0]
	}
	for via := range ways {
		a.fail("client", "no call by %s ran after its caller had given up, so that case was not checked", via)
	}
}

// viaCommandLine runs `rulebook call`, which resends by itself, but only to that replica.
func (k *callers) viaCommandLine(program string, replica int, c *history.Command) history.Attempt {
	args := []string{"call", c.Method, string(must(json.Marshal(c.Sent()))), "--json", "--timeout", "4s",
		"--addr", k.places[replica].Address, "--credentials", k.home + "/caller"}
	if keyed(c) {
		args = append(args, "--key", keyOf(c))
	}
	text, err := exec.Command(program, args...).Output()
	var refused history.Attempt
	if json.Unmarshal(text, &refused) != nil {
		return history.Attempt{Code: "malformed", Message: fmt.Sprint(err, ": ", string(text)), Unknown: true}
	}
	if refused.Code != "" {
		return refused
	}
	return fromJSON(http.StatusOK, text)
}

// viaStream opens a stream for one command.
func (k *callers) viaStream(replica int, c *history.Command, deadline time.Time) history.Attempt {
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Second)
	defer cancel()
	stream, err := k.stubs[replica].Stream(ctx)
	if err == nil {
		err = stream.Send(&api.Commands{Commands: []*api.Command{forGRPC(c, deadline)}})
	}
	for name := ""; err == nil; {
		var got *api.Answers
		got, err = stream.Recv()
		if got.GetHistory() != "" {
			name = got.History
		}
		for _, answer := range got.GetAnswers() {
			if r := answer.Refusal; r != nil {
				return fromRefusal(r)
			}
			answer.History = name
			return fromGRPC(answer, nil)
		}
	}
	return broken(err)
}
