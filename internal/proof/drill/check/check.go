// Package check checks a history, the record of what clients sent and got back.
//
// The Checker replays every answered command in order of index through the
// independent model, at its logged time, and compares the whole answer. It
// does not take the indexes on trust: it also checks that they are distinct and
// agree with real time, so together the checks prove the history linearizable.
// Indexes have gaps, since resends and the replicas' own commands take some.
//
// A write whose fate stayed unknown may have run at any time after it was sent.
// From then on the model cannot know its accounts, nor any that they trade with.
// Their answers are left out of the count of those checked, and never guessed at.
package check

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/internal/proof/drill/history"
	"example.com/rulebook/internal/proof/drill/summary"
	"example.com/rulebook/internal/proof/drill/workload"
)

// Version is one that the cluster ran.
type Version struct {
	Rules model.Version
	// Index and Time are those of the command that activated it. It rules from Index+1.
	Index uint64
	Time  time.Time
	// Scheduled is the time that it was set for, if any.
	Scheduled time.Time
	// The activation was ordered between these two readings of clock 0.
	Submitted, Active time.Duration
	// Decode reads one of its replies into a model's.
	Decode func(method string, reply []byte, into any) error
}

// Run is what the checks must know beyond the history.
type Run struct {
	People   workload.Population
	Versions []Version // version 1 first
	Jobs     []Job
	// Fed is the steps and events that the feed had, or nil if it was not read.
	Fed *Trails
	// Doubts says how far each clock may be from clock 0. It may be empty if there is only that one.
	Doubts []time.Duration
	// Reread asks the cluster again for an account whose summary differs, to show what it holds.
	Reread func(model.Args) string
}

func (run *Run) doubt(clock uint32) time.Duration {
	if clock == 0 {
		return 0
	}
	return run.Doubts[clock]
}

// earliest and latest bound, on clock 0, the time in which r can have run.
func (run *Run) earliest(r *history.Record) time.Duration { return r.Sent - run.doubt(r.Clock) }
func (run *Run) latest(r *history.Record) time.Duration   { return r.Done + run.doubt(r.Clock) }

var outcomes = [...]string{history.OK: model.OK, history.Declined: model.Declined, history.Failed: model.Failed}

// answer decodes what the cluster said to r.
func (run *Run) answer(op workload.Op, r *history.Receipt, method string) (answer model.Answer, err error) {
	answer = model.Answer{Outcome: outcomes[r.Fate], Reason: string(r.Reason)}
	if r.Version < 1 || int(r.Version) > len(run.Versions) {
		return answer, fmt.Errorf("there is no version %d", r.Version)
	}
	if r.Fate == history.Failed {
		return answer, nil
	}
	if op.Kind == workload.Summary {
		answer.Reply, err = summary.Money(r.Reply)
		return answer, err
	}
	version := &run.Versions[r.Version-1]
	answer.Reply = model.NewReply(method, version.Rules)
	return answer, version.Decode(method, r.Reply, answer.Reply)
}

// agrees reports whether an answer, which was decoded from r, is the model's.
func agrees(op workload.Op, r *history.Receipt, got, want model.Answer) bool {
	account, ok := want.Reply.(*model.AccountReply)
	if op.Kind != workload.Summary || !ok {
		return got.Equal(want)
	}
	return got.Outcome == want.Outcome && got.Reason == want.Reason && bytes.Equal(r.Reply, summary.Append(make([]byte, 0, 64), account))
}

// reread is an account as the cluster now has it. It is read only if it is printed.
type reread struct {
	run  *Run
	args model.Args
}

func (r reread) String() string { return "a summary that differs, and now " + r.run.Reread(r.args) }

// Checker checks one history. Give it every record with Survey, then the answered ones with Replay.
type Checker struct {
	// Checked counts the answers that were compared with the model's, as of the last Flush.
	Checked int

	run        Run
	violations *Violations
	replayer   *replayer
	version    uint32
	turns      []turn // that are still to come
	order      order
	surveying  sync.Mutex
	uncertain  bool             // some write's fate is unknown
	unknown    []history.Record // writes, latest first, that have not yet cast doubt
	doubted    map[uint32]bool
}

// New returns a Checker that adds what it finds to violations.
func New(run Run, violations *Violations) *Checker {
	c := &Checker{run: run, violations: violations, version: 1, turns: run.turns(), doubted: map[uint32]bool{}}
	c.order, c.replayer = newOrder(&c.run, violations), newReplayer(&c.run, violations)
	return c
}

// Survey takes note of a record before the replay, in any order. Any goroutine may call it.
func (c *Checker) Survey(r *history.Record) {
	if r.Resent && !r.Receipt.Equal(&r.Again) {
		c.violations.Addf("resend", "%s got %v, and under the same id %v", describe(c.run.People.Args(r.Op)), &r.Receipt, &r.Again)
	}
	if r.Fate == history.Unknown && !r.Op.Kind.ReadOnly() {
		c.surveying.Lock()
		defer c.surveying.Unlock()
		c.unknown = append(c.unknown, history.Record{Op: r.Op, Clock: r.Clock, Sent: r.Sent})
		c.uncertain = true
	}
}

// Replay checks the answered record that comes next in order of index.
// It keeps the bytes that the record points to, and may not compare them before Flush.
func (c *Checker) Replay(r *history.Record) {
	if c.order.index == 0 {
		slices.SortFunc(c.unknown, func(a, b history.Record) int { return cmp.Compare(c.run.earliest(&b), c.run.earliest(&a)) })
	}
	c.turnBefore(r.Index)
	c.checkSchedule(r)
	c.order.add(r)
	if r.Version != c.version {
		c.violations.Addf("version", "%s ran under version %d at index %d, where version %d is active", describe(c.run.People.Args(r.Op)), r.Version, r.Index, c.version)
	}
	c.replayer.add(step{r.Op, r.Receipt, c.inDoubt(r)})
}

// Flush returns once every record given to Replay has been checked.
func (c *Checker) Flush() { c.Checked += c.replayer.flush() }

// inDoubt reports whether an unknown write may have changed r's answer. One that
// was ordered before r was sent before r was answered, so none is missed.
func (c *Checker) inDoubt(r *history.Record) bool {
	for n := len(c.unknown); n > 0 && c.run.earliest(&c.unknown[n-1]) <= c.run.latest(r); n-- {
		c.doubt(c.unknown[n-1].Op)
		c.unknown = c.unknown[:n-1]
	}
	for account := range r.Op.Accounts {
		if c.doubted[account] {
			c.doubt(r.Op)
			return true
		}
	}
	return false
}

func (c *Checker) doubt(op workload.Op) {
	for account := range op.Accounts {
		c.doubted[account] = true
	}
}

// Finish checks what needs the whole history, which must end with a reading of every account.
func (c *Checker) Finish() {
	c.Flush()
	money := c.replayer.money()
	if fed := c.run.Fed; fed != nil {
		money.audit.Goodwill(fed.goodwill.Load())
		c.compareTrails(fed, c.replayer.trails)
	}
	money.finish(int(c.run.People.Accounts), c.uncertain, c.violations)
}

func describe(args model.Args) string { return args.Method() + fmt.Sprintf("%+v", args)[1:] }
