package main

import (
	"context"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/history"
)

// await sends a command through a client that may take all of its time, and returns the attempt.
func (a *audit) await(through *client.Client, c *history.Command) history.Attempt {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	c.Guest = true
	return a.record(c, func() history.Attempt { return fromClient(through.Do(ctx, forClient(c, a.deadline))) })
}

// treacle loses site A, so that every voter is needed, and slows one disk by 1.2 s. Then it slows all four by 5 s, the leader's too,
// and loses the leader in exchange for another voter. Answers must be slow, and must come.
func (a *audit) treacle() {
	through := goClient(filepath.Join(a.home, "caller"), "B")
	defer through.Close()
	mustAnswer := func(delay time.Duration) {
		got := a.await(through, a.probe("topup", 1))
		a.say("  answered after %v", got.Ended-got.Sent)
		if got.Answer == nil {
			a.fail("slow", "no answer with disks that take %v: %+v", delay, got)
			a.showStatus()
		} else if got.Ended-got.Sent < delay {
			a.fail("slow", "an answer came in %v, before a disk that takes %v could have synced it", got.Ended-got.Sent, delay)
		}
	}
	four := []int{3, 4, 5, 6}
	a.kill(0, 1, 2)
	undo := a.set("slow_disk", "1.2s", four[a.random.IntN(4)])
	time.Sleep(2 * time.Second)
	for range 3 {
		mustAnswer(1200 * time.Millisecond)
	}
	undo()
	a.start(0, 1, 2)
	a.mustRecover("a slow disk in a bare majority")

	order := a.lineup()
	undo = a.set("slow_disk", "5s", voters...)
	time.Sleep(time.Second)
	mustAnswer(5 * time.Second)
	a.kill(order[:3]...)
	mustAnswer(5 * time.Second)
	undo()
	a.start(order[:3]...)
}

// triangle cuts the link between the leader's site and one other, for their clients too, in a rewrite.
// The third site reaches everyone. The clients of all three must be served, again and again.
func (a *audit) triangle() {
	bySite := [][]int{{0, 1, 2, 7}, {3, 4}, {5, 6, 8}}
	for _, step := range []int{1, 2} {
		wait, leader := a.rewrite(), a.lineup()[0]
		one := slices.IndexFunc(bySite, func(site []int) bool { return slices.Contains(site, leader) })
		other := (one + step) % 3
		between(bySite[one], bySite[other], a.Net.Cut)
		a.did("cut a link", slices.Concat(bySite[one], bySite[other])...)
		var calling sync.WaitGroup
		for site, hidden := range map[int]string{one: sites[other], other: sites[one], 3 - one - other: ""} {
			config := must(client.Load(filepath.Join(a.home, "caller")))
			config.Site = sites[site]
			config.Dial = func(ctx context.Context, to client.Replica) (net.Conn, error) {
				if to.Site == hidden || to.Site == "D" {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return new(net.Dialer).DialContext(ctx, "tcp", to.Address)
			}
			calling.Go(func() {
				through, longest := must(client.New(config)), time.Duration(0)
				defer through.Close()
				for until := time.Now().Add(8 * time.Second); time.Now().Before(until); time.Sleep(20 * time.Millisecond) {
					got := a.await(through, a.probe("topup", 1))
					if longest = max(longest, got.Ended-got.Sent); got.Answer == nil || longest > patience/2 {
						a.fail("link", "the client of site %s is not served: %+v", sites[site], got)
						return
					}
				}
				a.say("  site %s is served by %s, after %v at most", sites[site], through.Current(), longest)
			})
		}
		calling.Wait()
		between(bySite[one], bySite[other], a.Net.Mend)
		a.mustSucceed(wait)
		a.mustRecover("a cut link")
	}
}

// usualWait returns the median wait of some writes, sent one at a time.
func (a *audit) usualWait() time.Duration {
	waits := make([]time.Duration, 12)
	for i := range waits {
		got := a.await(a.clients[i%len(a.clients)], a.probe("topup", 1))
		waits[i] = got.Ended - got.Sent
	}
	slices.Sort(waits)
	return waits[len(waits)/2]
}

// crush has eight clients, two at each site, each keep 2,000 costly commands waiting, while a ninth sends one at a time.
// None of the eight may get less than a tenth of what another gets, the ninth must be served, and afterwards waits must return to normal.
func (a *audit) crush() {
	before := a.usualWait()
	a.did("overload")
	answers, stops, clients := make([]atomic.Int64, 9), []func(){}, []*client.Client{}
	var sending sync.WaitGroup
	for n := range answers {
		through, room := goClient(filepath.Join(a.home, "caller"), sites[n%len(sites)]), make(chan struct{}, []int{2000, 1}[n/8])
		defer through.Close()
		clients = append(clients, through)
		stops = append(stops, a.repeat(func(random *rand.Rand) {
			select {
			case room <- struct{}{}:
			case <-time.After(100 * time.Millisecond):
				return
			}
			c := a.draw(random)
			if !c.Loose && random.IntN(2) == 0 {
				c.Method = "spin"
			}
			sending.Go(func() {
				if a.await(through, c).Answer != nil {
					answers[n].Add(1)
				}
				<-room
			})
		}))
	}
	time.Sleep(5 * time.Second)
	shares, at := make([]int64, len(answers)), make([]string, len(answers))
	for n := range answers {
		answers[n].Store(0)
	}
	time.Sleep(20 * time.Second)
	for n := range answers {
		shares[n], at[n] = answers[n].Load(), clients[n].Current()
	}
	for _, stop := range stops {
		stop()
	}
	sending.Wait()
	if a.say("  answers in 20 s: %v, at %v", shares, at); slices.Min(shares[:8])*10 < slices.Max(shares[:8]) || shares[8] == 0 {
		a.fail("fair", "in 20 s of overload the clients got %v answers", shares)
	}
	var after time.Duration
	if !eventually(patience/3, func() bool { after = a.usualWait(); return after < 3*before+100*time.Millisecond }) {
		a.fail("fair", "waits were %v before an overload, and stay at %v after it", before, after)
	}
	a.say("  waits were %v, and are %v", before, after)
}
