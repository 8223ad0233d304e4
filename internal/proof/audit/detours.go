package main

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"example.com/rulebook/internal/proof/audit/history"
)

// detour gives a voter a fifth of one thread and costly commands, so that it passes its HTTP calls to a neighbour, and then harms the neighbours.
// Each call must run at most once, with a key or without, and under its caller's name. A method that the caller lacks must never run.
func (a *audit) detour() {
	name, folder := a.admit("--methods", "topup")
	k := connectAs(a.home, folder)
	defer k.close()
	k.places = a.places // with any voters that have been added
	passed := 0.0
	for round := range 3 {
		i := a.lineup()[1+a.random.IntN(len(voters)-1)]
		a.slay(i)
		a.boot(i, 1)
		a.mustAnswer("a voter has restarted", i)
		var sending sync.WaitGroup
		stop := a.repeat(func(random *rand.Rand) {
			c, way, twin := a.loose(), 2*random.IntN(2), voters[random.IntN(len(voters))]
			switch c.Caller = name; random.IntN(10) {
			case 0:
				c.Method = "gift"
			case 1, 2, 3, 4:
				c.Loose, c.Foreign, c.Args.Account = false, true, "a3"
			}
			sending.Go(func() {
				got := a.record(c, func() history.Attempt { return k.anyWay(way, i, c) })
				if !got.Retryable && (got.Answer != nil) != (c.Method == "topup") {
					a.fail("access", "credentials for topup called %s, and got %+v", c.Method, got)
				}
				if keyed(c) {
					eventually(patience, func() bool {
						return a.record(c, func() history.Attempt { return k.anyWay(way, twin, c) }).Answer != nil
					})
				}
			})
			time.Sleep(3 * time.Millisecond)
		})
		calm := a.repeat(func(*rand.Rand) {
			c := a.command("spin", history.Args{Account: "a1", To: "a2"})
			sending.Go(func() { a.attempt(c, i, false) })
			time.Sleep(4 * time.Millisecond)
		})
		a.did("lag", i)
		steady := a.stutter(30*time.Millisecond, i)
		for range 4 {
			a.linger(4 * time.Second)
			neighbours := slices.DeleteFunc(others([]int{i}), func(j int) bool { return roster[j][0] != roster[i][0] })
			a.slay(neighbours[:min(round, len(neighbours))]...)
			a.start(neighbours...)
		}
		steady()
		calm()
		stop()
		sending.Wait()
		count := a.metric(i, "rulebook_passed_calls_total")
		a.say("  %s passed on %v calls", roster[i], count)
		passed += count
		a.mustRecover("a voter lagged")
	}
	if passed == 0 {
		a.fail("detour", "no voter that lagged passed on any call")
	}
}

// relays lets observers pass on only one method of a name. No other may run through them, also after a power cut with old and empty disks.
func (a *audit) relays() {
	name, folder := a.admit()
	k := connectAs(a.home, folder)
	defer k.close()
	a.did("limit relays")
	check(a.cli(nil, "relays", "caller", "operator", name+":topup"))
	for range 2 {
		var barred []*history.Command
		for _, i := range slices.Concat(observers, voters[:1]) {
			for way := range ways - 1 {
				for _, method := range []string{"topup", "gift"} {
					var got history.Attempt
					want := ""
					if method == "gift" && slices.Contains(observers, i) {
						want = "not_relayed"
					}
					if !eventually(patience/3, func() bool {
						c := a.loose()
						if c.Method, c.Caller = method, name; want != "" {
							barred = append(barred, c)
						}
						got = a.record(c, func() history.Attempt { return k.anyWay(way, i, c) })
						return got.Code == want || got.Answer != nil
					}) || got.Code != want {
						a.fail("relays", "%s by way %d at %s got %+v", method, way, roster[i], got)
					}
				}
			}
		}
		if found := a.fates(voters, barred); len(found) > 0 {
			a.fail("relays", "%d calls ran that observers may not pass on", len(found))
		}
		a.kill(members...)
		a.forget(slices.Concat(a.some(voters, 3), observers[:3])...)
		a.start(members...)
		a.mustRecover("a power cut")
	}
	check(a.cli(nil, "relays", "*"))
}

// bootstrap starts another cluster on empty volumes, and cuts its power as it gets its first state. Run again, the command must finish that,
// and then change nothing. Once a majority of the volumes is lost it must refuse, and a stale copy of its folder must not reuse the history's name.
func (a *audit) bootstrap() {
	b, end := a.startAnnex("init", "--empty-volumes", "--rules", *dir+"/rules.wasm")
	defer end()
	defer func() { a.violations = append(a.violations, b.violations...) }()
	stale := b.home + ".stale"
	for _, i := range voters {
		eventually(patience, func() bool { return b.account(i).Volume != "" })
	}
	b.kill(voters...)
	check(os.CopyFS(stale, os.DirFS(b.home)))
	b.start(voters...)
	bootstrap := func(folder string, limit time.Duration) error {
		return errorOf(b.Run("bootstrap", "--dir", folder, "--timeout", limit.String()))
	}
	ctx, cancel := context.WithCancel(context.Background())
	var first sync.WaitGroup
	first.Go(func() { _, _ = b.Workshop.Run(ctx, "bootstrap", "--dir", b.home) }) // it is cut short
	eventually(patience, func() bool { _, err := os.Stat(b.home + "/first-start.json"); return err == nil })
	a.linger(300 * time.Millisecond)
	b.kill(voters...)
	cancel()
	first.Wait()
	b.wipe(b.shuffled(voters)[:a.random.IntN(4)]...)
	b.start(voters...)
	if err := bootstrap(b.home, patience); err != nil {
		a.fail("bootstrap", "it does not finish after a power cut: %v", err)
		return
	}
	paid := []*history.Command{b.loose()}
	paid[0].Loose = false
	b.insistAt(voters, paid)
	name := b.latestHistory()
	_ = bootstrap(stale, 5*time.Second) // whatever it says, it must do no harm
	if err := bootstrap(b.home, patience); err != nil || len(b.fates(voters, paid)) != 1 || b.latestHistory() != name {
		a.fail("bootstrap", "a second run changed something, or failed: %v", err)
	}
	for _, lost := range [][]int{b.shuffled(voters)[:4], voters} {
		b.kill(voters...)
		b.wipe(lost...)
		b.start(voters...)
		if bootstrap(b.home, 10*time.Second) == nil || len(lost) == 4 && bootstrap(stale, 10*time.Second) == nil || slices.ContainsFunc(voters, b.answers) {
			a.fail("bootstrap", "it began an empty ledger after %d volumes were lost", len(lost))
		}
	}
	if bootstrap(stale, patience/3) == nil && (len(b.fates(voters, paid)) > 0 || b.latestHistory() == name) {
		a.fail("history", "a second first start kept the name %s", name)
	}
}
