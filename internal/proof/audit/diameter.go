package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/network"
	"example.com/rulebook/internal/proof/rig"
)

// prices are those of RULES.md abroad, in billionths, at any time of day.
type prices struct{ second, message int64 }

var (
	launchPrices = prices{12_000_000, 250_000_000} // v1 to v3
	latestPrices = prices{10_833_333, 200_000_000} // v4 to v6
)

// One subscriber in so many never runs dry.
const richEvery = 4

// subscriber is what the network was told of one account, by many sessions at once.
type subscriber struct {
	number            string
	paid              int64 // since its last bill
	seconds, messages atomic.Int64
	billed            bill // when it was last checked
}

type bill struct {
	Balance, Overrun int64
	Seconds          int64 `json:"voice_used"`
	Messages         int64 `json:"sms_used"`
}

// diameter charges calls and messages through three gateways, on a cluster of its own with Lanterna's rules. The gateways are killed,
// paused and stopped, and replicas too, across a rewrite. Sessions use all that they are granted, until some accounts run dry.
// In the end each account must have paid for exactly what was answered, and have overrun nothing.
func (a *audit) diameter() { a.charge(false) }

// squall is diameter with random faults of the replicas, one on top of another, while the gateways are killed and paused at random too.
func (a *audit) squall() { a.charge(true) }

func (a *audit) charge(stormy bool) {
	a.stopLoad()
	defer func() { a.stopLoad = a.startLoad() }()
	program, v3 := buildGateway(source(), "gy"), buildTariff(source(), a.Binary, "v3")
	b, end := a.annex("init", "--rules", buildTariff(source(), a.Binary, "v1"))
	defer end()
	gateways := b.startGateways(program)
	defer rig.Crash(gateways...)
	// strike returns a gateway, which must not have ended by itself.
	strike := func(g int) *rig.Process {
		if !gateways[g].Running() {
			a.fail("diameter", "a gateway has ended by itself: see %s", gateways[g].Log())
		}
		return gateways[g]
	}

	subscribers := a.openSubscribers(b.operator)
	stop := a.converseAll(b, subscribers)

	var upgrading sync.WaitGroup
	forgetful := b.shuffled(voters)[:3]
	for round := range 18 {
		if stormy && round%3 == 0 {
			b.copyDisks(forgetful...)
			stop := a.repeat(func(random *rand.Rand) { a.harass(strike(random.IntN(len(gateways))), random) })
			b.rage(voters, forgetful, 5)
			stop()
			must(b.Run("status", "--wait", patience.String(), "--credentials", b.home+"/operator"))
		}
		a.linger(time.Second)
		g := a.random.IntN(len(gateways))
		switch round % 6 {
		case 0, 1:
			a.did("kill a gateway")
			rig.Crash(strike(g))
			check(gateways[g].Start(0))
		case 2:
			a.did("pause a gateway") // what it holds arrives after its copies, and after later requests
			strike(g).Signal(syscall.SIGSTOP)
			time.Sleep(network.Timeout + time.Second)
			strike(g).Signal(syscall.SIGCONT)
		case 3:
			a.did("stop a gateway")
			strike(g).Terminate()
			check(gateways[g].Start(0))
		case 4:
			down := [][]int{b.lineup()[:3], voters, {0, 1, 2}}[round/6]
			b.kill(down...)
			a.did("kill a gateway")
			rig.Crash(strike(g))
			check(gateways[g].Start(0))
			a.linger(3 * time.Second)
			b.start(down...)
			must(b.Run("status", "--wait", patience.String(), "--credentials", b.home+"/operator"))
		case 5:
			heal := b.isolate("both", b.lineup()[:2]...)
			a.linger(3 * time.Second)
			heal()
		}
		if round == 5 {
			upgrading.Go(func() {
				_, err := b.operator.Upgrade(context.Background(), must(os.ReadFile(v3)), client.UpgradeOptions{}, nil)
				a.mustSucceed(func() error { return err })
			})
		}
	}
	upgrading.Wait()
	a.say("  %d requests were answered, and %d accounts ran dry", stop(), a.checkBills(b.operator, subscribers, launchPrices))
}

// gatewayAddresses are observers' ports, of which an annex has none.
func (a *audit) gatewayAddresses() []string {
	return []string{a.Address(len(voters)), a.Address(len(voters) + 1), a.Address(len(voters) + 2)}
}

func (a *audit) startGateways(program string) (gateways []*rig.Process) {
	for g := range a.gatewayAddresses() {
		gateways = append(gateways, a.startGateway(program, g))
	}
	return gateways
}

func (a *audit) startGateway(program string, g int) *rig.Process {
	p := a.Program(filepath.Join(a.home, "gateway-"+sites[g]), program, "--listen", a.gatewayAddresses()[g], "--credentials", a.home+"/caller", "--site", sites[g])
	check(p.Start(0))
	return p
}

func (a *audit) openSubscribers(through *client.Client) []*subscriber {
	subscribers := make([]*subscriber, 200)
	for i := range subscribers {
		s := &subscriber{number: fmt.Sprint(447700900000 + i), paid: []int64{1e12, 1e6 + a.random.Int64N(60e6)}[min(i%richEvery, 1)]}
		must(through.Call(context.Background(), "open", struct{ Account string }{s.number}, nil))
		must(through.Call(context.Background(), "topup", struct {
			Account string
			Amount  int64
		}{s.number, s.paid}, nil))
		subscribers[i] = s
	}
	return subscribers
}

// converseAll has forty peers use an annex's gateways. Its stop returns how many requests they made.
func (a *audit) converseAll(b *audit, subscribers []*subscriber) (stop func() int64) {
	addresses := b.gatewayAddresses()
	var stops []func()
	var requests atomic.Int64
	for n := range 40 {
		peer, twin := network.NewPeer(fmt.Sprint("pgw", n), addresses), network.NewPeer(fmt.Sprint("twin", n), addresses)
		stop := a.repeat(func(random *rand.Rand) {
			a.converse(subscribers[random.IntN(len(subscribers))], random, func(r network.Request) network.Answer {
				requests.Add(1)
				return a.ask(peer, twin, r, random)
			})
		})
		stops = append(stops, func() { stop(); peer.Close(); twin.Close() })
	}
	return func() int64 {
		var stopping sync.WaitGroup
		for _, stop := range stops {
			stopping.Go(stop)
		}
		stopping.Wait()
		return requests.Load()
	}
}

// harass kills, stops or pauses a gateway, and brings it back.
func (a *audit) harass(gateway *rig.Process, random *rand.Rand) {
	a.did("harass a gateway")
	[]func(){func() { rig.Crash(gateway) }, gateway.Terminate, func() { gateway.Signal(syscall.SIGSTOP) }}[random.IntN(3)]()
	time.Sleep(time.Duration(random.Int64N(int64(2 * network.Timeout))))
	gateway.Signal(syscall.SIGCONT)
	check(gateway.Start(0))
	time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
}

// converse sends one message, or makes one call that reports all that it was granted. Then it sends one of those requests again.
func (a *audit) converse(s *subscriber, random *rand.Rand, ask func(network.Request) network.Answer) {
	r := network.Request{Session: fmt.Sprint("audit;", a.tokens.Add(1)), Subscriber: s.number, Kind: network.Initial}
	if random.IntN(4) == 0 {
		r.Kind = network.Event
	}
	var asked []network.Request
	var told []network.Answer
	for {
		if r.Want = 1 + random.Uint32N(20); r.Kind == network.Event {
			r.Want = 1
		}
		r.Made = time.Now()
		got := ask(r)
		asked, told = append(asked, r), append(told, got)
		opening := r.Kind == network.Initial || r.Kind == network.Event
		if got.Result != network.Success && (got.Result != network.NoCredit || !opening) || got.Granted > r.Want {
			a.fail("diameter", "%+v got %+v", r, got)
		}
		if got.Result != network.Success {
			break
		}
		s.seconds.Add(int64(r.Used))
		if r.Kind == network.Event {
			s.messages.Add(1)
		}
		if r.Kind == network.Event || r.Kind == network.Termination {
			break
		}
		r.Kind, r.Number, r.Used = network.Update, r.Number+1, got.Granted
		if got.Granted == 0 || random.IntN(4) == 0 {
			r.Kind = network.Termination
		}
		time.Sleep(10 * time.Millisecond)
	}
	n := random.IntN(len(asked))
	if again := ask(asked[n]); again != told[n] {
		a.fail("diameter", "%+v got %+v, and later %+v", asked[n], told[n], again)
	}
}

// ask sends a request to one gateway after another until it is answered. One in five races a copy, which must get the same answer.
func (a *audit) ask(peer, twin *network.Peer, r network.Request, random *rand.Rand) (got network.Answer) {
	var racing sync.WaitGroup
	var rival network.Answer
	if gateway := random.IntN(3); random.IntN(5) == 0 {
		racing.Go(func() { rival, _ = twin.Ask(gateway, r, false) }) // it may get none
	}
	var err error
	for try, until := 0, time.Now().Add(patience); time.Now().Before(until); try++ {
		if got, err = peer.Ask(random.IntN(3), r, try > 0 && random.IntN(2) == 0); err == nil && got.Result != network.TooBusy {
			break
		}
		time.Sleep(20 * time.Millisecond)
	}
	if racing.Wait(); err != nil || rival.Result != 0 && rival.Result != network.TooBusy && rival != got {
		a.fail("diameter", "%+v got %+v, with error %v, and its copy %+v", r, got, err, rival)
	}
	return got
}

// checkBills compares every account with what the network was told since its last bill, and returns how many cannot pay for a message.
func (a *audit) checkBills(through *client.Client, subscribers []*subscriber, at prices) (dry int) {
	for _, s := range subscribers {
		want := bill{Seconds: s.seconds.Load(), Messages: s.messages.Load()}
		cost := (want.Seconds-s.billed.Seconds)*at.second + (want.Messages-s.billed.Messages)*at.message
		want.Balance = ((s.billed.Balance+s.paid)*1000 - cost) / 1000
		s.billed, s.paid = want, 0
		var got bill
		must(through.Call(context.Background(), "account", struct{ Account string }{s.number}, &got))
		if got != want {
			a.fail("diameter", "account %s is %+v, and the network was told %+v", s.number, got, want)
		}
		if got.Balance < at.message/1000 {
			dry++
		}
	}
	return dry
}
