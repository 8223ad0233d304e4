package main

import (
	"context"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/history"
	"example.com/rulebook/internal/proof/audit/mesh"
)

// guests are a Go client at each site, with the usual settings, whose links can be harmed.
// They never give up on a command, so while a majority serves, every one must be answered.
type guests struct {
	clients []*client.Client
	resent  atomic.Int64
}

var sites = []string{"A", "B", "C", "D"}

// invite has guests send the usual mix of commands, until leave is called.
func (a *audit) invite() (g *guests, leave func()) {
	g = &guests{}
	for _, site := range sites {
		config := must(client.Load(filepath.Join(a.home, "caller")))
		config.Site = site
		config.Dial = func(ctx context.Context, to client.Replica) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", a.Door(place(to.Name)))
		}
		config.OnAttempt = func(attempt client.Attempt) {
			if tries, ours := attempt.Tag.(*atomic.Int32); ours && tries.Add(1) > 1 {
				g.resent.Add(1)
			}
		}
		g.clients = append(g.clients, must(client.New(config)))
	}
	var open atomic.Int64
	stop := a.repeat(func(random *rand.Rand) {
		for _, through := range g.clients {
			open.Add(1)
			a.visit(through, a.draw(random), func() { open.Add(-1) })
		}
		time.Sleep(4 * time.Millisecond)
	})
	return g, func() {
		stop()
		if !eventually(patience, func() bool { return open.Load() == 0 }) {
			a.fail("client", "%d commands never ended", open.Load())
		}
		a.say("  the guests sent %d attempts beyond the first", g.resent.Load())
		for _, through := range g.clients {
			through.Close()
		}
	}
}

// visit sends a command that must be answered, once.
func (a *audit) visit(through *client.Client, c *history.Command, done func()) {
	command, sent := forClient(c, a.deadline), a.now()
	c.Guest, command.Tag = true, new(atomic.Int32)
	if keyed(c) && c.Args.Token%2 == 0 { // as most programs do
		c.OwnID, c.Foreign, command.ID, command.Deadline = true, true, client.ID{}, time.Time{}
	}
	through.Go(command, func(answer client.Answer, err error) {
		got := fromClient(answer, err)
		got.Via, got.Sent, got.Ended = "guest", sent, a.now()
		if a.keep(c, got) > 1 {
			a.fail("once", "token %d ended twice: %+v", c.Args.Token, got)
		}
		if got.Answer == nil {
			a.fail("client", "token %d failed while a majority served: %+v", c.Args.Token, got)
		}
		done()
	})
}

// place returns that of the named replica, or of the first.
func place(name string) int { return max(slices.Index(roster, name), 0) }

// repeat does something again and again on a goroutine of its own, until stop is called.
func (a *audit) repeat(do func(*rand.Rand)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	random := rand.New(rand.NewPCG(a.random.Uint64(), 5))
	var running sync.WaitGroup
	running.Go(func() {
		for ctx.Err() == nil {
			do(random)
		}
	})
	return func() { cancel(); running.Wait() }
}

// stutter freezes replicas for random times below the limit, and lets them run for a quarter as long.
// They must not be started or killed until it has stopped.
func (a *audit) stutter(limit time.Duration, replicas ...int) (stop func()) {
	a.did("stutter", replicas...)
	var stops []func()
	for _, i := range replicas {
		stops = append(stops, a.repeat(func(random *rand.Rand) {
			frozen := time.Duration(random.Int64N(int64(limit)))
			a.replicas[i].Signal(syscall.SIGSTOP)
			time.Sleep(frozen)
			a.replicas[i].Signal(syscall.SIGCONT)
			time.Sleep(frozen / 4)
		}))
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

// flap keeps harming whichever link a guest has just moved to, through a rewrite. What a cut holds back arrives
// later, so the first copy of a command often comes after its second. Then each guest must return to its own site.
func (a *audit) flap() {
	g, leave := a.invite()
	defer leave()
	wait := a.rewrite()
	var mends sync.WaitGroup
	for range 60 {
		i := place(g.clients[a.random.IntN(len(sites))].Current())
		link := [][2]int{{mesh.Guest, i}, {i, mesh.Guest}}[a.random.IntN(2)]
		switch a.random.IntN(7) {
		case 0:
			a.did("break the guests' links")
			a.Net.Break(mesh.Guest)
		case 1, 2, 3:
			a.did("slow a guest's link", i)
			a.Net.Lag(link[0], link[1], time.Duration(20+a.random.IntN(300))*time.Millisecond)
		default:
			a.did("cut a guest's link", i)
			a.Net.Cut(link[0], link[1])
		}
		length := time.Duration(a.random.IntN(2500)) * time.Millisecond
		mends.Go(func() { time.Sleep(length); a.Net.Mend(link[0], link[1]) })
		a.linger(300 * time.Millisecond)
	}
	mends.Wait()
	a.mustSucceed(wait)

	through := g.clients[a.random.IntN(len(sites))]
	i := place(through.Current())
	a.Net.Cut(i, mesh.Guest)
	a.mustLeave(through, i)
	a.Net.Mend(i, mesh.Guest)
	for s, through := range g.clients {
		home := func(r client.Replica) bool { return r.Name == through.Current() && r.Site == sites[s] }
		if !eventually(patience, func() bool { return slices.ContainsFunc(through.Replicas(), home) }) {
			a.fail("client", "the guest of site %s stays at %s", sites[s], through.Current())
		}
	}
}

// limp makes the leader, another voter and a guest's replica slow but never dead, through a rewrite.
func (a *audit) limp() {
	g, leave := a.invite()
	defer leave()
	wait := a.rewrite()
	for _, limit := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, 700 * time.Millisecond} {
		order := a.lineup()
		slow := []int{order[0], order[1], place(g.clients[a.random.IntN(len(sites))].Current())}
		slices.Sort(slow)
		undo, stop := a.flip("slow_disk", order[2]), a.stutter(limit, slices.Compact(slow)...)
		time.Sleep(3 * time.Second)
		a.mustServe("some replicas stutter")
		stop()
		undo()
	}
	a.mustSucceed(wait)
}

// handover stops one leader after another as the manual says, through a rewrite. No guest's call may fail,
// and the leader must answer what is under way, so it may not leave any caller in doubt.
func (a *audit) handover() {
	_, leave := a.invite()
	defer leave()
	var waits []func() error
	for range 7 {
		a.sweeping(&waits)
		leader, from := a.lineup()[0], a.now()
		stop := a.repeat(func(random *rand.Rand) { a.attempt(a.draw(random), leader, true) })
		a.linger(100 * time.Millisecond)
		a.terminate(leader)
		stop()
		a.mustLeaveNoDoubt(leader, from)
		a.start(leader)
		a.mustRecover("stopping the leader")
	}
	a.mustAllSucceed(waits)
}

// mustLeaveNoDoubt requires that a replica has told nobody "unknown" of a request that was sent since then.
func (a *audit) mustLeaveNoDoubt(replica int, since time.Duration) {
	var doubts []history.Attempt
	a.mu.Lock()
	for _, c := range a.history.Commands {
		for _, got := range c.Attempts {
			if got.Sent > since && got.Replica == roster[replica] && got.Unknown && got.Code != codeBroken {
				doubts = append(doubts, got)
			}
		}
	}
	a.mu.Unlock()
	if len(doubts) > 0 {
		a.fail("stop", "%d calls were under way and got no answer, such as %+v", len(doubts), doubts[0])
	}
}

// bare overloads four voters through a rewrite. They must leave room for a fifth to catch up, from an old or empty disk.
// Whenever one has, one of the first four is killed, until the three newcomers carry the service.
func (a *audit) bare() {
	order := a.lineup()
	wait := a.rewrite()
	a.kill(order[4:]...)
	a.did("overload")
	var burst sync.WaitGroup
	room := make(chan struct{}, 3000)
	stop := a.repeat(func(random *rand.Rand) {
		room <- struct{}{}
		c := a.draw(random)
		if !c.Loose && random.IntN(2) == 0 {
			c.Method = "spin"
		}
		pick := random.IntN(len(members))
		burst.Go(func() { a.attempt(c, pick, false); <-room })
	})
	time.Sleep(3 * time.Second)
	a.mustServe("a bare majority is overloaded")
	a.forget(order[4:]...)
	a.start(order[4:]...)
	behind := slices.Clone(order[4:])
	for n, veteran := range order[:3] {
		if !eventually(45*time.Second, func() bool { behind = slices.DeleteFunc(behind, a.answers); return len(behind) < 3-n }) {
			a.fail("recovery", "none of %v catches up with an overloaded bare majority", names(behind))
			break
		}
		a.kill(veteran)
		a.mustServe("a newcomer is needed, under overload")
	}
	stop()
	burst.Wait()
	a.start(order[:3]...)
	a.mustSucceed(wait)
}
