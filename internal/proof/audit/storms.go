package main

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/history"
)

// pester runs an operator's command again and again. Its stop returns how often that succeeded.
func (a *audit) pester(args ...string) (stop func() int) {
	succeeded, last := 0, ""
	end := a.repeat(func(random *rand.Rand) {
		if err := a.cli(nil, append(args, "--yes", "--timeout", "10s")...); err == nil {
			succeeded++
			a.did(args[0])
		} else if why := err.Error()[max(strings.LastIndex(err.Error(), "rulebook: "), 0):]; why != last {
			last = why
			a.say("  %.250q", why)
		}
		time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
	})
	return func() int { end(); return succeeded }
}

// gamble cuts the power again and again, and brings back another majority each time. An operator vouches all the while, and faults fall on top of that.
// Every disk is true and nothing is forced, so no answer may be lost, and no replica may be left with another history.
func (a *audit) gamble() {
	a.override()
	stop, majority := a.pester("vouch", "--accept-loss"), len(voters)/2+1
	for range 8 {
		back := a.shuffled(voters)[:majority+a.random.IntN(len(voters)-majority)]
		a.kill(voters...)
		a.start(back...)
		eventually(time.Duration(5+a.random.IntN(25))*time.Second, func() bool { return a.status(back[0]).State == "serving" })
		a.rage(back, nil, a.random.IntN(4))
		a.linger(3 * time.Second)
	}
	a.start(voters...)
	a.mustServe("every voter is back, and an operator vouches")
	a.say("  vouch succeeded %d times", stop())
}

// quarrel has one of a bare majority run other rules, so that no result has a majority, even after a replay.
// An operator keeps resolving for a right replica, while faults fall on that majority. No answer may be lost.
func (a *audit) quarrel() {
	a.override()
	resolved := 0
	for range 2 {
		bare, rules := a.shuffled(a.lineup()[:len(voters)/2+1]), a.next(0, "none")
		wrong, right := bare[0], bare[1]
		a.excuse(forks, bare...)
		a.excuse(disputes, members...)
		a.stopLoad()
		heal := a.isolate("both", others(bare)...)
		a.mustAnswer("a minority is isolated", bare...)
		a.startSnapshots(wrong)() // so that it has nothing old to replay wrongly
		a.slay(wrong)
		undo := a.set("wrong_rules", string(rules.code), wrong)
		a.start(wrong)
		a.stopLoad = a.startLoad()
		name, stop := a.status(right).History, a.pester("resolve", roster[right], "--accept-loss")
		if eventually(patience/2, func() bool { return cmp.Or(a.status(right).History, name) != name }) {
			resolved++
		}
		a.rage(bare, nil, 4)
		undo()
		a.slay(wrong)
		a.start(wrong)
		heal()
		a.linger(3 * time.Second)
		stop()
		a.restartHalted(voters...)
		a.mustRecover("a resolve under faults")
	}
	if a.say("  %d disputes were resolved", resolved); resolved == 0 {
		a.fail("resolve", "it began no new history")
	}
}

// fright deals random faults as good and flawed rules are rehearsed. A rehearsal may fail, but one that ends must be right.
func (a *audit) fright() {
	want := map[string][]string{"none": nil, "stuck": {"records_stuck"}, "leaky": {"total_changed"}}
	modules, ended := []*module{a.next(1, "none"), a.next(1, "stuck"), a.next(1, "leaky")}, 0
	forgetful := a.shuffled(voters)[:3]
	a.copyDisks(forgetful...)
	for _, m := range slices.Repeat(modules, 2) {
		rehearsing, begin := context.WithCancel(context.Background())
		var ending sync.WaitGroup
		ending.Go(func() {
			defer begin()
			codes, err := a.blocks(m, func(p client.Progress) {
				if p.Phase == client.Rehearsing {
					begin()
				}
			})
			if err != nil {
				return
			}
			if ended++; !slices.Equal(codes, want[m.Flaw]) {
				a.fail("rehearsal", "under faults, rules with the flaw %q are blocked by %v", m.Flaw, codes)
			}
		})
		<-rehearsing.Done()
		a.linger(time.Second)
		a.rage(voters, forgetful, 2)
		ending.Wait()
		a.mustRecover("faults in a rehearsal")
	}
	a.say("  %d rehearsals ended", ended)
}

// stopwatch times the longest silence when the leader, or its site, dies or falls silent, and when its site's link to another is cut.
func (a *audit) stopwatch() {
	for _, how := range []string{"kill", "freeze", "cut", "kill the site", "cut the site", "cut a link"} {
		time.Sleep(8 * time.Second) // for the lead to settle
		order := a.lineup()
		lost := order[:1]
		if len(how) > len("freeze") {
			lost = siteOf(order[0])
		}
		door := a.shuffled(others(lost))[0]
		stop := a.timeSilence(door)
		time.Sleep(time.Second)
		switch how {
		case "kill", "kill the site":
			a.kill(lost...)
		case "freeze":
			a.freeze(lost...)
		case "cut", "cut the site":
			between(lost, without(members, lost...), a.Net.Cut)
		default:
			between(lost, siteOf(door), a.Net.Cut)
		}
		time.Sleep(4 * time.Second)
		silence := stop()
		if a.say("  %s %v: %s was silent for %v", how, names(lost), roster[door], silence); silence > time.Second {
			a.fail("failover", "%s %v: %s was silent for %v", how, names(lost), roster[door], silence)
		}
		between(members, members, a.Net.Mend)
		if how == "freeze" {
			a.slay(lost...)
		}
		a.start(lost...)
		a.mustRecover("a timed fault")
	}
}

// timeSilence sends a replica a write every 10 ms. Its stop returns the longest time between two answers, or since the last.
func (a *audit) timeSilence(replica int) (stop func() time.Duration) {
	var sent []*history.Command
	var sending sync.WaitGroup
	times := []time.Duration{a.now()}
	end := a.repeat(func(*rand.Rand) {
		c := a.loose()
		c.Guest, sent = true, append(sent, c)
		sending.Go(func() { a.attempt(c, replica, true) })
		time.Sleep(10 * time.Millisecond)
	})
	return func() (longest time.Duration) {
		end()
		times = append(times, a.now())
		sending.Wait()
		for _, c := range sent {
			if c.Answer() != nil {
				times = append(times, c.Attempts[0].Ended)
			}
		}
		slices.Sort(times)
		for i, at := range times[1:] {
			longest = max(longest, at-times[i])
		}
		return longest.Round(time.Millisecond)
	}
}
