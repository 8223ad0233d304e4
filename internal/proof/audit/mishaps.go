package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/history"
)

// interleave follows the feed and makes calls on one HTTP/2 connection, at a voter and at an observer. Neither may get the other's bytes.
func (a *audit) interleave() {
	_, folder := a.admit("--read", "feed", "--methods", "topup")
	k := connectAs(a.home, folder)
	defer k.close()
	for _, i := range []int{a.lineup()[0], a.feeders()[0]} {
		a.did("share a connection", i)
		k.getBy(k.web2, i, "/livez") // only to connect
		var stops []func()
		for range 16 {
			stops = append(stops, a.repeat(func(*rand.Rand) {
				c := a.loose()
				if got := a.record(c, func() history.Attempt { return k.anyWay(2, i, c) }); got.Answer == nil && !got.Retryable {
					a.fail("retryable", "token %d, beside the feed: %+v", c.Args.Token, got)
				}
			}))
		}
		after := a.highest.Load()
		r, patient := history.Reading{Via: roster[i] + " over HTTP/2", After: after, Through: after}, *k.web2
		patient.Timeout = 10 * time.Second
		if response, err := patient.Get(fmt.Sprintf("https://%s/v1/feed?after=%d&history=%s", a.Address(i), after, a.latestHistory())); err == nil {
			a.scan(&r, "", response.Body)
			response.Body.Close()
		}
		for _, stop := range stops {
			stop()
		}
		if a.keepReading(r); len(r.Writes) == 0 {
			a.fail("feed", "%s gave no write in 10 s", r.Via)
		}
	}
}

// keyLife is that of the keys which overdue lets expire.
const keyLife = 8 * time.Second

// pay sends a top-up once, in one of the ways, with a short-lived key and no deadline of its own.
func (a *audit) pay(way, replica int, through *client.Client, c *history.Command) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*keyLife)
	defer cancel()
	id, args, seconds := idOf(c), string(must(json.Marshal(c.Args))), uint32(keyLife/time.Second)
	a.record(c, func() history.Attempt {
		switch way {
		case 1:
			return fromGRPC(a.stubs[replica].Call(ctx, &api.Command{Method: c.Method, Json: args, Id: id[:], LifetimeSeconds: seconds}))
		case 3:
			return fromClient(through.Do(ctx, client.Command{Method: c.Method, Args: c.Args, ID: id, Lifetime: keyLife, Replica: roster[replica]}))
		}
		request := must(http.NewRequestWithContext(ctx, "POST", "https://"+a.Address(replica)+"/v1/call/"+c.Method, strings.NewReader(args)))
		request.GetBody = nil // or net/http would resend it unseen
		request.Header.Set("Idempotency-Key", fmt.Sprint("audit-", c.Args.Token))
		request.Header.Set("Idempotency-Lifetime", fmt.Sprint(seconds))
		return fromHTTP(&http.Client{Transport: map[int]*http.Client{0: a.web, 2: a.web2}[way].Transport}, request)
	})
}

// overdue sends copies of keyed top-ups shortly before their kept_until, to where they must wait until after it: first in a cluster that has lost
// its majority, and then in the sockets of frozen replicas, for up to 80 s. For those the load stops, so that they wake with nothing to catch up on.
func (a *audit) overdue() {
	order := a.lineup()
	a.resendInto(order[3:], slices.Concat(order[:3], observers[:1]), keyLife*3/4)
	a.stopLoad()
	for _, length := range []time.Duration{keyLife * 3 / 4, 80 * time.Second} {
		frozen := slices.Concat(a.lineup()[4:], observers[:1])
		a.resendInto(frozen, frozen, length)
	}
	a.stopLoad = a.startLoad()
}

// resendInto pays at each door in every way, and does so again halfway through the keys' life, while some replicas are frozen. No top-up may run twice.
func (a *audit) resendInto(frozen, doors []int, length time.Duration) {
	config := must(client.Load(a.home + "/caller"))
	config.Timeout = keyLife
	through, paid := must(client.New(config)), make([]*history.Command, 3*ways*len(doors))
	defer through.Close()
	for n := range paid {
		paid[n] = a.loose()
	}
	var sending sync.WaitGroup
	for n, c := range paid { // which also leaves connections open
		sending.Go(func() { a.pay(n%ways, doors[n/ways%len(doors)], through, c) })
	}
	sending.Wait()
	time.Sleep(keyLife / 2)
	a.signal("pause", syscall.SIGSTOP, frozen...)
	for n, c := range paid {
		if c.Attempts[0].KeptUntil > time.Now().Add(time.Second).UnixNano() {
			sending.Go(func() { a.pay(n%ways, doors[n/ways%len(doors)], through, c) })
		}
	}
	time.Sleep(length)
	a.signal("resume", syscall.SIGCONT, frozen...)
	sending.Wait()
	a.mustRecover("a freeze")
	time.Sleep(3 * time.Second) // for the copies to be read
	found, copies := a.fates(members, paid), 0
	for n, c := range paid {
		if copies += len(c.Attempts) - 1; found[c.Args.Account].Balance > c.Args.Amount {
			a.fail("overdue", "a copy that went by way %d before its kept_until ran again after %v: %+v", n%ways, length, c.Attempts)
		}
	}
	a.say("  %d copies were sent in time", copies)
}

// laggard makes a voter lag, as detour does, and cuts it off from its peers again and again while single calls pour in. It must answer none of those.
func (a *audit) laggard() {
	i := a.lineup()[1]
	a.slay(i)
	a.boot(i, 1)
	a.mustAnswer("a voter has restarted", i)
	var sending sync.WaitGroup
	stop := a.repeat(func(random *rand.Rand) {
		c, way, costly := a.loose(), random.IntN(ways-1), a.command("spin", history.Args{Account: "a1", To: "a2"})
		if random.IntN(2) == 0 {
			c = a.probe("read", 0)
		}
		sending.Go(func() { a.record(c, func() history.Attempt { return a.anyWay(way, i, c) }) })
		sending.Go(func() { a.attempt(costly, i, false) })
		time.Sleep(4 * time.Millisecond)
	})
	steady := a.stutter(30*time.Millisecond, i)
	for range 15 {
		a.linger(3 * time.Second)
		heal := a.isolate([]string{"both", "deaf", "mute"}[a.random.IntN(3)], i)
		time.Sleep(500 * time.Millisecond)
		heal()
	}
	steady()
	stop()
	sending.Wait()
}

// outcast revokes a reader while one voter has halted, and another and the observers are cut off. Fifteen seconds later none of them may give it any data.
// Nor may the halted one give a revoked operator its log.
func (a *audit) outcast() {
	order := a.lineup()
	halted, apart := order[1], slices.Concat(order[2:3], observers)
	var names []string
	var thieves []*callers
	for _, flags := range [][]string{{"--read", "status,feed,archive"}, {"--role", "operator"}} {
		name, folder := a.admit(flags...)
		k := connectAs(a.home, folder)
		defer k.close()
		names, thieves = append(names, name), append(thieves, k)
	}
	a.kill(halted)
	undo := a.flip("old_host", halted)
	a.start(halted)
	a.mustRecover("a restart as an old host")
	a.upgrade(0)
	a.mustHalt(halted)
	heal := a.isolate("both", apart...)
	a.did("revoke")
	for _, name := range names {
		if _, err := a.operator.Revoke(context.Background(), name); err != nil {
			a.fail("revoke", "%v", err)
		}
	}
	time.Sleep(15 * time.Second)
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	for _, i := range append(apart, halted) {
		reader, s := thieves[0], a.account(i)
		got := map[string]bool{
			"feed":         reader.get(i, fmt.Sprintf("/v1/feed?after=%d&until=%d&history=%s", s.Feed.Oldest, s.Feed.Oldest+1, s.History)) == http.StatusOK,
			"status":       reader.get(i, "/v1/status") == http.StatusOK,
			"record":       reader.get(i, "/v1/record?key=a0") == http.StatusOK,
			"snapshot":     reader.clients[0].CopySnapshot(ctx, roster[i], io.Discard) == nil,
			"released log": errorOf(reader.clients[0].ReadReleased(ctx, roster[i], client.LogPosition{})) == nil,
			"log":          i == halted && errorOf(thieves[1].clients[0].ReadLog(ctx, roster[i], 0, client.LogPosition{})) == nil,
		}
		for what, given := range got {
			if given {
				a.fail("revoke", "%s, which is %s, gives a revoked name its %s", roster[i], s.State, what)
			}
		}
	}
	heal()
	a.kill(halted)
	undo()
	a.start(halted)
}

// vanish lets a voter fall silent for long enough to be excused: cut off, paused, or on a machine that dies without a word.
// Then three others are lost. Once a voter that never restarted is back, the four must serve. For the dead one, all must return.
func (a *audit) vanish() {
	for _, how := range []string{"cut", "pause", "die"} {
		order := a.lineup()
		away, lost := order[0], order[1:4]
		heal := a.isolate("both", away)
		switch how {
		case "pause":
			a.signal("pause", syscall.SIGSTOP, away)
		case "die":
			a.kill(away)
		}
		a.mustServe("the leader has fallen silent")
		time.Sleep(10 * time.Second)
		a.kill(lost...)
		heal()
		if a.signal("resume", syscall.SIGCONT, away); how != "die" {
			a.mustServe("four voters that never restarted are connected")
		}
		a.start(voters...)
		a.mustRecover("a voter fell silent")
	}
}

// reboot loses three voters, and reboots a fourth. Four sound voters are then connected, so they should serve.
func (a *audit) reboot() {
	order := a.lineup()
	a.kill(order[:4]...)
	a.start(order[3])
	a.mustServe("three voters are lost, and a fourth has rebooted")
	a.start(voters...)
}

// relapse stops a voter until it is excused, and loses three others before it returns. Four sound voters are then connected, so they should serve.
func (a *audit) relapse() {
	order := a.lineup()
	a.terminate(order[0])
	time.Sleep(10 * time.Second)
	a.kill(order[1:4]...)
	a.start(order[0])
	a.mustServe("three voters are lost, and a fourth has returned on a machine that stayed up")
	a.start(voters...)
}

// figurehead leaves one voter in touch with the leader alone, which then miscomputes until it halts. The five others must go on serving.
func (a *audit) figurehead() {
	order := a.lineup()
	between(order[6:], order[1:6], a.Net.Cut)
	a.did("cut a link", order[6])
	time.Sleep(3 * time.Second) // for all to notice
	for range 3 {
		a.mustAlarm(a.spoil("diverge", order[0]), order[0])
		eventually(patience/3, func() bool { return a.status(order[0]).State == "halted" || a.answers(order[0]) })
	}
	time.Sleep(10 * time.Second) // for whatever a leader may order on trust
	a.mustServe("a leader that reaches most voters has halted")
	between(order[6:], order[1:6], a.Net.Mend)
	a.replaceHalted(order[0])
}

// premature offers rules that need a newer host. They must be refused and change nothing: with the link between two sites cut, every voter still comes to serve.
func (a *audit) premature() {
	a.did("hostile module")
	code := regexp.MustCompile(`rulebook_level_\d`).ReplaceAll(a.next(0, "none").code, []byte("rulebook_level_9"))
	if _, err := a.operator.Upgrade(context.Background(), code, client.UpgradeOptions{}, nil); err == nil {
		a.fail("hostile", "rules for a newer host were not refused")
	}
	bySite, leader := [][]int{{0, 1, 2}, {3, 4}, {5, 6}}, a.lineup()[0]
	one := slices.IndexFunc(bySite, func(site []int) bool { return slices.Contains(site, leader) })
	other := bySite[(one+1)%3]
	between(bySite[one], other, a.Net.Cut)
	a.did("cut a link", slices.Concat(bySite[one], other)...)
	time.Sleep(2 * time.Second)
	a.mustAnswer("a link is cut after a refused upgrade", other[0])
	between(bySite[one], other, a.Net.Mend)
}
