package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/rulebook/internal/proof/audit/history"
)

func accountKeys() []string {
	keys := make([]string, *accounts)
	for i := range keys {
		keys[i] = fmt.Sprint("a", i)
	}
	if *accounts <= 17777 { // the one from which leaky rules take a unit
		keys = append(keys, "a17777")
	}
	return keys
}

// command adds a command to the history.
func (a *audit) command(method string, args history.Args) *history.Command {
	args.Token = a.tokens.Add(1)
	c := &history.Command{Method: method, Args: args, Made: a.now()}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.history.Commands = append(a.history.Commands, c)
	return c
}

// probe makes a command that asks whether a replica serves.
func (a *audit) probe(method string, amount int64) *history.Command {
	c := a.command(method, history.Args{Account: "a0", Amount: amount})
	c.Probe = true
	return c
}

// loose makes a top-up that is sent once, without an id.
func (a *audit) loose() *history.Command {
	c := a.command("topup", history.Args{Amount: 7})
	c.Loose, c.Args.Account = true, fmt.Sprint("loose", c.Args.Token)
	return c
}

var mix = map[string]int{"topup": 200, "charge": 220, "transfer": 200, "reserve": 50, "settle": 50, "read": 220,
	"loose": 40, "erase": 8, "pry": 5, "trap": 4, "spin": 1, "gorge": 1, "recurse": 1}

var methods = []string{"topup", "charge", "transfer", "reserve", "settle", "read", "loose", "erase", "pry", "trap", "spin", "gorge", "recurse"}

// draw makes a random command. Half go to 20 busy accounts, and the upper half of the accounts stay idle.
func (a *audit) draw(random *rand.Rand) *history.Command {
	key := func() string { return fmt.Sprint("a", random.IntN([]int{20, *accounts / 2}[random.IntN(2)])) }
	pick, method := random.IntN(1000), ""
	for _, method = range methods {
		if pick -= mix[method]; pick < 0 {
			break
		}
	}
	if a.gentle.Load() && slices.Contains([]string{"trap", "spin", "gorge", "recurse"}, method) {
		method = "topup"
	}
	if method == "loose" {
		return a.loose()
	}
	return a.command(method, history.Args{Account: key(), To: key(), Amount: 1 + random.Int64N(1000)})
}

// attempt sends a command once. Its token decides between HTTP and the other two ways,
// which share their ids, so that a resend may change from JSON to wire bytes.
func (a *audit) attempt(c *history.Command, replica int, direct bool) history.Attempt {
	deadline, web := a.deadline, a.web
	if c.Probe {
		web = a.peek
	}
	if *upgrades > 0 {
		deadline = a.began.Add(c.Made + patience)
	}
	return a.record(c, func() (got history.Attempt) {
		via := "client"
		switch {
		case c.Args.Token%5 == 0 && !c.Guest && (*upgrades == 0 || !keyed(c)): // a key's receipt takes memory for a day
			got, via = a.withKey(web, replica, c)
			got.Replica = roster[replica]
		case direct:
			got, via = a.byGRPC(replica, c, deadline)
			got.Replica = roster[replica]
		default:
			got = a.viaClient(replica, c, deadline)
		}
		got.Via = via
		if got.Answer == nil && !got.Retryable {
			a.fail("retryable", "token %d, %s: %+v", c.Args.Token, c.Method, got)
		}
		return got
	})
}

func (a *audit) record(c *history.Command, send func() history.Attempt) history.Attempt {
	sent := a.now()
	got := send()
	got.Sent, got.Ended = sent, a.now()
	a.keep(c, got)
	return got
}

// keep adds an attempt to the history, and returns how many the command has had.
func (a *audit) keep(c *history.Command, got history.Attempt) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	c.Attempts = append(c.Attempts, got)
	if got.Answer != nil {
		a.highest.Store(max(a.highest.Load(), got.Answer.Index))
		a.named = cmp.Or(got.History, a.named)
	}
	return len(c.Attempts)
}

// insist sends a command until it is answered, and reports whether it was.
func (a *audit) insist(c *history.Command, limit time.Duration) bool {
	return a.insistOn(a.doors(), c, limit)
}

func (a *audit) insistOn(replicas []int, c *history.Command, limit time.Duration) bool {
	return eventually(limit, func() bool { return a.attempt(c, replicas[rand.IntN(len(replicas))], rand.IntN(2) == 0).Answer != nil })
}

// send plays one caller. Some race two copies, and some give up at a refusal, which must then have changed nothing.
func (a *audit) send(c *history.Command, random *rand.Rand) {
	var twin sync.WaitGroup
	defer twin.Wait()
	doors := a.doors()
	if other := doors[random.IntN(len(doors))]; keyed(c) && random.IntN(20) == 0 && *upgrades == 0 {
		twin.Go(func() { a.attempt(c, other, true) })
	}
	for try := range 3 {
		got := a.attempt(c, doors[random.IntN(len(doors))], random.IntN(5) == 0)
		if *upgrades > 0 && keyed(c) && got.Unknown {
			a.insist(c, patience) // now, since its receipt will be gone by the end
		}
		if *upgrades > 0 && keyed(c) && got.Answer != nil && c.Args.Token%37 == 0 {
			time.Sleep(5 * time.Second) // long enough for another version
			a.insist(c, patience)
		}
		if got.Answer != nil || !keyed(c) || random.IntN(3) == 0 || *upgrades > 0 {
			return
		}
		time.Sleep(100 * time.Millisecond << try)
	}
}

// startLoad sends commands at the rate, whether or not earlier ones were answered, up to a bound. It also reads the feed.
func (a *audit) startLoad() (stop func()) {
	stopReaders := sync.OnceFunc(a.startReaders())
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		random, room := a.draws, make(chan struct{}, 4000)
		for tick := time.Tick(10 * time.Millisecond); ctx.Err() == nil; <-tick {
			for range min(*rate/100, cap(room)-len(room)) {
				room <- struct{}{}
				c, own := a.draw(random), rand.New(rand.NewPCG(random.Uint64(), 2))
				running.Go(func() { a.send(c, own); <-room })
			}
		}
	})
	return func() { cancel(); running.Wait(); stopReaders() }
}

// insistAll gets an answer to every command. The run cannot be judged without them.
func (a *audit) insistAll(commands []*history.Command) { a.insistAt(a.doors(), commands) }

func (a *audit) insistAt(replicas []int, commands []*history.Command) {
	var group errgroup.Group
	group.SetLimit(300)
	for _, c := range commands {
		group.Go(func() error {
			if !a.insistOn(replicas, c, patience) {
				log := fmt.Errorf("token %d gets no answer: %+v", c.Args.Token, c.Attempts[len(c.Attempts)-1])
				a.report()
				check(log)
			}
			return nil
		})
	}
	check(group.Wait())
}

func (a *audit) openAccounts() {
	var commands []*history.Command
	for _, key := range accountKeys() {
		commands = append(commands, a.command("topup", history.Args{Account: key, Amount: 2000}))
	}
	a.insistAll(commands)
	a.say("opened %d accounts", len(commands))
}

// resendOld learns the fate of every write in doubt. It also resends a sample of the others,
// across all the faults and upgrades since.
func (a *audit) resendOld(all []*history.Command) {
	var commands []*history.Command
	for i, c := range all {
		if keyed(c) && !c.Foreign && (c.InDoubt() || i%37 == 0 && *upgrades == 0) {
			commands = append(commands, c)
		}
	}
	a.insistAll(commands)
}

// readAll reads the records, and returns how many exist.
func (a *audit) readAll(keys []string) (found uint64) {
	var commands []*history.Command
	for _, key := range keys {
		commands = append(commands, a.command("read", history.Args{Account: key}))
	}
	a.insistAll(commands)
	for _, c := range commands {
		if c.Answer().Reply.Found {
			found++
		}
	}
	return found
}

// poll records every replica's status, several times a second.
func (a *audit) poll() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for _, i := range members {
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				if s := a.status(i); s.Name != "" {
					s.At = a.now()
					a.mu.Lock()
					a.history.Statuses = append(a.history.Statuses, s)
					a.mu.Unlock()
				}
			}
		})
	}
	return func() { cancel(); running.Wait() }
}
