package main

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/history"
)

// hasty returns a new client with little time and room, which chooses its own ids and deadlines.
func (a *audit) hasty() *client.Client {
	config := must(client.Load(filepath.Join(a.home, "caller")))
	config.Site, config.Timeout, config.MaxOutstanding = string(rune('A'+a.random.IntN(4))), 2*time.Second, 20_000
	hasty := must(client.New(config))
	_ = hasty.Connect(context.Background()) // its commands will say
	return hasty
}

// pour sends top-ups through a client, each once and to an account of its own, so that the final reads tell each one's fate.
// The function that it returns requires all of them to end, and none to end twice.
func (a *audit) pour(through *client.Client, count int, gap time.Duration) (wait func()) {
	var ended atomic.Int64
	go func() {
		for range count {
			c, sent := a.loose(), a.now()
			through.Go(client.Command{Method: c.Method, Args: c.Args}, func(answer client.Answer, err error) {
				got := fromClient(answer, err)
				got.Via, got.Sent, got.Ended = "hasty", sent, a.now()
				if a.keep(c, got) > 1 {
					a.fail("once", "token %d ended twice: %+v", c.Args.Token, got)
				}
				if got.Answer == nil && !got.Retryable && got.Code != "deadline_passed" {
					a.fail("retryable", "token %d: %+v", c.Args.Token, got)
				}
				ended.Add(1)
			})
			time.Sleep(gap)
		}
	}()
	return func() {
		if !eventually(patience, func() bool { return ended.Load() >= int64(count) }) {
			a.fail("client", "only %d of %d commands ended", ended.Load(), count)
		}
		through.Close()
	}
}

// shed gives a client more than it may hold, while the cluster is choked, so that it must fail commands by itself.
func (a *audit) shed() {
	hasty, leader := a.hasty(), a.lineup()[0]
	defer a.flip("slow_disk", voters...)()
	a.did("shed")
	choke := make([]*history.Command, 3000)
	for i := range choke {
		choke[i] = a.command("spin", history.Args{Account: "a1", To: "a2"})
	}
	wait := a.pour(hasty, 25_000, 0)
	var choking sync.WaitGroup
	choking.Go(func() { a.insistAll(choke) })
	a.linger(time.Second)
	heal := a.isolate("deaf", leader)
	wait()
	heal()
	choking.Wait()
}

// mustLeave requires a client to get an answer from another replica.
func (a *audit) mustLeave(through *client.Client, replica int) {
	if !eventually(patience/2, func() bool {
		c := a.command("read", history.Args{Account: "a0"})
		got := a.record(c, func() history.Attempt { return fromClient(through.Do(context.Background(), forClient(c, a.deadline))) })
		return got.Answer != nil && got.Replica != roster[replica]
	}) {
		a.fail("client", "it does not leave %s", roster[replica])
	}
}

// standby makes a client's replica slow, and then still, so that its commands are under way at two replicas at once.
func (a *audit) standby() {
	hasty := a.hasty()
	wait := a.pour(hasty, 6000, time.Millisecond)
	for range 3 {
		a.linger(time.Second)
		i := place(hasty.Current())
		a.did("lag", i)
		for _, voter := range voters {
			a.Net.Lag(i, voter, time.Duration(50+a.random.IntN(300))*time.Millisecond)
		}
		a.linger(time.Second)
		a.signal("pause", syscall.SIGSTOP, i)
		a.linger(2500 * time.Millisecond) // at times beyond the commands' deadlines
		a.mustLeave(hasty, i)
		for _, voter := range voters {
			a.Net.Mend(i, voter)
		}
		a.signal("resume", syscall.SIGCONT, i)
	}
	wait()
}

// multiplex sends the usual mix over one HTTP/2 connection to each member, through two faults. A third of the requests are abandoned
// within 10 ms, while their neighbours go on. Every write that has a key is sent again over HTTP/1.1.
func (a *audit) multiplex() {
	a.did("multiplex")
	var sending sync.WaitGroup
	room := make(chan struct{}, 2000)
	stop := a.repeat(func(random *rand.Rand) {
		for range 10 {
			room <- struct{}{}
			c, i, web := a.draw(random), random.IntN(len(members)), *a.web2
			c.Args.Token *= 5 << 32 // a multiple of five is resent by HTTP
			if random.IntN(3) == 0 {
				web.Timeout = time.Duration(1+random.IntN(10_000)) * time.Microsecond
			}
			sending.Go(func() {
				defer func() { <-room }()
				got := a.record(c, func() history.Attempt { return a.viaHTTP(&web, i, c) })
				if got.Answer == nil && !got.Retryable {
					a.fail("retryable", "token %d, over HTTP/2: %+v", c.Args.Token, got)
				}
				if keyed(c) {
					a.attempt(c, (i+1)%len(members), true)
				}
			})
		}
		time.Sleep(5 * time.Millisecond)
	})
	for range 2 {
		time.Sleep(3 * time.Second)
		a.strike(a.lineup())
		a.mustRecover("a fault under HTTP/2")
	}
	stop()
	sending.Wait()
}
