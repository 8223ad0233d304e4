package sim

// A business runs the rules of package steps, which has the checks too. This file has its callers, its readers
// of the feed, and what it must come to. Its operator is in prepaid_operator_test.go, and its runs in steps_test.go.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/proof/audit/steps"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica/recent"
	"example.com/rulebook/internal/sandbox"
)

var prepaidRules = sync.OnceValue(func() *Rules {
	rules := &Rules{level: release.Highest, anyOrder: true}
	var builds sync.WaitGroup
	for edition := 1; edition <= lastVersion; edition++ {
		builds.Go(func() {
			wasm := must(build.Module(context.Background(), fmt.Sprint("../audit/steps/testdata/v", edition)))
			rules.programs[edition] = must(sandbox.Load(wasm, sandbox.Options{}))
		})
	}
	builds.Wait()
	return rules
})

// business outlives its world, which a restore replaces.
type business struct {
	*world
	customers int
	tokens    int64

	seen    steps.Record
	catalog *lifecycle.Catalog // as of the last index that has been seen
	readers map[*boot]*reader
	lost    []string // histories that an override has ended

	orders   map[command.ID]command.Command // the operator's
	accepted []*request                     // those of them that succeeded
}

// reader follows the feed of one boot.
type reader struct {
	recent.Cursor
	history string
}

func newBusiness(rng *rand.Rand, voters, customers int, trace io.Writer) *business {
	p := &business{customers: customers, readers: map[*boot]*reader{}, orders: map[command.ID]command.Command{}}
	p.world = newWorld(prepaidRules(), rng, voters, trace)
	p.weather, p.watch = fairWeather, p.follow
	return p
}

// clock returns the true time, as the rules count it.
func (p *business) clock() int64 { return epoch.Add(p.now).UnixNano() }

// midnight returns a time that is soon, and that many timers and schedules share.
func (p *business) midnight() int64 {
	const grid = 500 * time.Millisecond
	return epoch.Add((p.now + p.upTo(3*grid)).Truncate(grid) + grid).UnixNano()
}

// follow reads all that a replica has released. It does so at once, so nothing escapes it before a crash.
func (p *business) follow(b *boot) {
	r, c := b.replica, p.readers[b]
	if slices.Contains(p.lost, r.History()) {
		return
	}
	if c == nil || c.history != r.History() {
		c = &reader{history: r.History()}
		p.readers[b] = c
	}
	for c.Window = r.Recent(); c.After < r.Index(); {
		var lines []steps.Line
		after := c.After
		err := c.Read(r.Index(), r.Catalog(), func(w *feed.Write) bool {
			lines = append(lines, must(steps.LineOf(w)))
			return true
		})
		if gone, ok := errors.AsType[*recent.Gone](err); ok {
			c.After = gone.Oldest
			continue
		} else if c.After == after {
			p.fail(steps.WrongFeed, "%s has released index %d, and its feed ends at %d", b.who.Name, r.Index(), after)
		}
		p.require(p.seen.Show(b.who.Name, after, c.After, lines))
		if p.seen.Through() == r.Index() {
			p.catalog = r.Catalog()
		}
	}
}

func (p *business) require(v *steps.Violation) {
	if v != nil {
		p.fail(v.Kind, "%s", v.Detail)
	}
}

// call sends a call until it is answered.
func (p *business) call(name string, a steps.Args) {
	p.tokens++
	a.Token = p.tokens
	method := p.rules.programs[1].Description().Find(name)
	r := &request{Command: command.Command{Body: command.Call{Method: name, Args: must(method.Args.Marshal(nil, &a))}}}
	p.issue(r, name != "look", func() {
		got := r.receipt
		if got.Outcome == machine.Refused {
			p.note("call refused as " + got.Reason)
			return
		}
		told := steps.Call{Index: got.Index, Time: got.Time, Version: got.Version, Method: name, Args: a, Outcome: feed.Outcome(got.Outcome.String())}
		if err := method.Reply.Unmarshal(got.Reply, &told.Reply); err != nil && got.Outcome != machine.Failed {
			p.fail(steps.WrongAnswer, "the reply at index %d is malformed: %v", got.Index, err)
		}
		p.seen.Answers = append(p.seen.Answers, told)
	})
}

func (p *business) customer() string { return strconv.Itoa(p.rng.IntN(pick(p.world, 3, p.customers))) }

func (p *business) open(key string) {
	every := pick(p.world, time.Millisecond, time.Second, 1500*time.Millisecond)
	p.call("open", steps.Args{Key: key, Amount: 1000, At: p.midnight(), Every: int64(every), Renewals: p.rng.Int64N(8)})
}

func (p *business) anyCall() {
	if p.unanswered > 30+p.customers {
		return
	}
	switch n := p.rng.IntN(20); {
	case n == 0:
		p.call("leave", steps.Args{Key: p.customer()})
	case n < 5:
		p.open(p.customer())
	case n < 11:
		p.call("look", steps.Args{Key: p.customer()})
	default:
		expiry := pick(p.world, 0, 1, p.midnight(), p.clock()+int64(p.upTo(time.Second)))
		p.call("pay", steps.Args{Key: p.customer(), To: p.customer(), Amount: p.rng.Int64N(400), At: expiry})
	}
}

func (p *business) statuses() (all []status.Status) {
	for _, h := range slices.Concat(p.machines[1:], p.observers) {
		if h.boot != nil {
			all = append(all, p.checkStatus(h))
		}
	}
	return all
}

// quietLasts is longer than the first two rests after which a leader would wake a key again.
const quietLasts = 7 * time.Second

// comeToRest requires the background to finish with no help from callers, and then to order nothing more.
func (p *business) comeToRest() {
	busy := func(s status.Status) bool { return !steps.Rests(s) || s.Index != p.seen.Through() }
	for end := p.now + calmLasts; slices.ContainsFunc(p.statuses(), busy); p.runFor(250 * time.Millisecond) {
		if p.now > end {
			all := p.statuses()
			s := all[slices.IndexFunc(all, busy)]
			p.check() // which may tell the cause
			p.fail(steps.Unfinished, "%s is %s at index %d of %d, with %+v and %+v. %s", s.Name, s.State, s.Index, p.seen.Through(), s.Timers, s.Migration, s.Reason)
		}
	}
	p.runFor(time.Second) // for wakes that were on their way
	p.seen.AtRest = p.statuses()
	p.runFor(quietLasts)
	if index := p.seen.AtRest[0].Index; p.seen.Through() != index {
		p.fail("restless", "with nothing to do, the index has gone from %d to %d", index, p.seen.Through())
	}
}

func (p *business) awaitAnswers() {
	if !p.runUntil(calmLasts, func() bool { return p.unanswered == 0 }) {
		p.fail("stuck", "%d commands are unanswered", p.unanswered)
	}
	p.runFor(time.Millisecond)
}

// audit lets the cluster finish, reads every account, and checks all that has been seen.
func (p *business) audit() {
	p.tidyUp()
	p.awaitAnswers()
	p.comeToRest()
	answers := len(p.seen.Answers)
	for key := range p.customers {
		p.call("look", steps.Args{Key: strconv.Itoa(key)})
	}
	p.awaitAnswers()
	p.check()
	if refused := answers + p.customers - len(p.seen.Answers); refused > 0 {
		p.fail("stuck", "%d accounts cannot be read", refused)
	}
	for what, n := range p.seen.Count() {
		p.stats[what] += n
	}
	for _, v := range p.catalog.Versions {
		p.stats[fmt.Sprint("version by ", v.Why)]++
	}
}

func (p *business) check() {
	if p.catalog == nil {
		return // nothing has been released
	}
	p.listDecisions()
	p.note("checked", fmt.Sprintf("%+v %+v", p.seen.Versions, p.seen.Jobs))
	p.require(p.seen.Check())
}
