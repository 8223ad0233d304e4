package main

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/internal/proof/drill/figures"
	"example.com/rulebook/internal/proof/drill/report"
	"example.com/rulebook/internal/proof/drill/workload"
	"example.com/rulebook/internal/proof/rig"
	"example.com/rulebook/internal/proof/rig/clock"
)

// A style is how clients reach a system.
type style struct {
	name        string
	connections int
	// batch is the most commands in a request. Each account keeps to one connection
	// at a site, so that batches seldom wait for each other's rows. With 0, a command
	// goes alone, by any free connection.
	batch int
	// gateway puts every connection beside the leader, where each then owns its accounts
	// outright. The trip from a client's site is added to its wait, and costs no CPU.
	gateway  bool
	guess    float64 // the first rate to try
	rewrites bool    // a rewrite is timed in this style
}

var sites = []string{"A", "B", "C"}

const (
	home = "A"
	// A command that has not been sent after this long is dropped, so that an overload ends with its trial.
	patience = 2 * time.Second
)

// The ledger that the other systems keep is the least that could be called one.
const (
	openingBalance = 50_000_000
	emptyEvery     = 20 // one account in this many opens with nothing
	profileBytes   = 280
)

// prices are what one unit adds to a balance, by kind. ledger.sql has the same.
var prices = [...]int64{topup: 1, sms: -50_000, voice: -2_000}

const (
	topup = iota
	sms
	voice
)

type command struct {
	account, kind, units int32
	site                 int32
	due                  time.Duration
	change               int64 // the answer: what it added to the balance, or 0 if it was declined
}

func commandOf(people workload.Population, c workload.Command) command {
	kind := int32(topup)
	if charge, ok := people.Args(c.Op).(*model.ChargeArgs); ok {
		if kind = voice; charge.Service == "sms" {
			kind = sms
		}
	}
	return command{account: int32(c.Account), kind: kind, units: int32(c.Amount), site: int32(c.Client % len(sites)), due: c.Due}
}

// A ledger is another system's accounts.
type ledger interface {
	connect(ctx context.Context, site string) (connection, error)
	total(context.Context) (int64, error)
}

type connection interface {
	// apply answers commands once four members have saved them. It may reorder those of different accounts.
	apply(context.Context, []command) error
	close()
}

// A load is one open loop against a ledger.
type load struct {
	style
	file   *workload.File
	queues []chan command
	start  time.Time
	// Waits count for the commands due from from until until, when the load ends.
	from  time.Duration
	until atomic.Int64
	lag   figures.Histogram
}

// A lane is one connection, and what it saw.
type lane struct {
	connection
	queue  chan command
	waits  figures.Histogram
	missed int
	change int64
}

// drive runs a workload and checks the money. With an event, the waits are
// those of the commands due while it runs, and the load ends when it does.
func drive(ctx context.Context, to ledger, s style, file *workload.File, event func(context.Context) error) (trial, error) {
	before, err := to.total(ctx)
	if err != nil {
		return trial{}, err
	}
	l := &load{style: s, file: file}
	lanes, err := l.connect(ctx, to)
	for i := range lanes {
		if lanes[i].connection != nil {
			defer lanes[i].close()
		}
	}
	if err != nil {
		return trial{}, err
	}
	if err := l.run(ctx, lanes, event); err != nil {
		return trial{}, err
	}
	var all lane
	for i := range lanes {
		all.waits.Merge(&lanes[i].waits)
		all.missed += lanes[i].missed
		all.change += lanes[i].change
	}
	after, err := to.total(ctx)
	if err == nil && after-before != all.change {
		err = fmt.Errorf("the balances moved by %d, and the answers said %d", after-before, all.change)
	}
	return trial{
		rate: file.PeakRate(), missed: all.missed, lag: report.Millis(l.lag.Percentile(99)),
		p50: report.Millis(all.waits.Percentile(50)), p99: report.Millis(all.waits.Percentile(99)), max: report.Millis(all.waits.Max()),
	}, err
}

// connect gives each site every third lane. Lanes that batch have a queue each, and others share their site's.
func (l *load) connect(ctx context.Context, to ledger) ([]lane, error) {
	lanes := make([]lane, l.connections)
	var group errgroup.Group
	group.SetLimit(32)
	for i := range lanes {
		if l.batch > 0 || i < len(sites) {
			l.queues = append(l.queues, make(chan command, 1<<22/l.connections))
		}
		lanes[i].queue = l.queues[i%len(l.queues)]
		site := sites[i%len(sites)]
		if l.gateway {
			site = home
		}
		group.Go(func() (err error) {
			lanes[i].connection, err = to.connect(ctx, site)
			return err
		})
	}
	return lanes, group.Wait()
}

func (l *load) run(ctx context.Context, lanes []lane, event func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	l.start = time.Now()
	sayf("The load starts at %s.", l.start.Format(time.StampMilli))
	l.until.Store(int64(figures.Forever))
	if event != nil {
		l.from = rewriteAt
		group.Go(func() error {
			clock.Wait(ctx, l.from)
			defer func() { l.until.Store(int64(time.Since(l.start))) }()
			return event(ctx)
		})
	}
	for i := range lanes {
		group.Go(func() error { return l.serve(ctx, &lanes[i]) })
	}
	var pacers errgroup.Group // one would be the limit at about 800,000 a second
	lags := make([]figures.Histogram, len(sites))
	for site := range sites {
		pacers.Go(func() error { return l.pace(ctx, site, &lags[site]) })
	}
	err := pacers.Wait()
	for _, queue := range l.queues {
		close(queue)
	}
	for i := range lags {
		l.lag.Merge(&lags[i])
	}
	return cmp.Or(group.Wait(), err)
}

// pace queues each command of one site's clients when it is due.
func (l *load) pace(ctx context.Context, site int, lag *figures.Histogram) error {
	var clients []int
	for client := site; client < l.file.Clients; client += len(sites) {
		clients = append(clients, client)
	}
	sleeper, err := clock.NewSleeper()
	if err != nil {
		return err
	}
	defer sleeper.Close()
	people := l.file.Population()
	for next := range l.file.Commands(clients...) {
		if int64(next.Due) > l.until.Load() {
			break
		}
		c := commandOf(people, next)
		sleeper.Sleep(c.due - time.Since(l.start))
		lag.Add(time.Since(l.start) - c.due)
		select {
		case l.queueOf(c) <- c:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (l *load) queueOf(c command) chan command {
	if l.gateway {
		return l.queues[int(c.account)%len(l.queues)]
	}
	return l.queues[int(c.account)%(len(l.queues)/len(sites))*len(sites)+int(c.site)]
}

// serve sends whatever has queued up, one request at a time. It never waits for a batch to fill.
func (l *load) serve(ctx context.Context, n *lane) error {
	var trips [3]time.Duration
	if l.gateway {
		for i, site := range sites {
			trips[i] = rig.RoundTrip(home, site)
		}
	}
	var batch []command
	for first := range n.queue {
		if time.Since(l.start)-first.due > patience {
			n.missed++
			n.waits.Add(figures.Forever)
			continue
		}
		batch = append(batch[:0], first)
		for len(batch) < l.batch && len(n.queue) > 0 {
			batch = append(batch, <-n.queue)
		}
		if err := n.apply(ctx, batch); err != nil {
			return err
		}
		now := time.Since(l.start)
		for _, c := range batch {
			if n.change += c.change; c.due >= l.from {
				n.waits.Add(now - c.due + trips[c.site])
			}
		}
	}
	return nil
}
