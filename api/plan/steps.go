package plan

import (
	"slices"
	"strings"

	"example.com/rulebook/internal/words"
)

// Event counts the events of one name, under the active rules and under the next.
type Event struct {
	Name string `json:"name"`
	Old  uint64 `json:"old"`
	New  uint64 `json:"new"`
	// Differ counts the calls, or for timers the keys, for which those are not the same events.
	Differ   uint64   `json:"differ"`
	Examples []Change `json:"examples"`
}

// Timers compares what the two versions make of some keys in the days to come, if no call touches them.
type Timers struct {
	Days int    `json:"days"`
	Keys uint64 `json:"keys"` // that were tried
	// CutShort of them have timers that run too often, or for too long, to be followed for all those days.
	CutShort uint64 `json:"cut_short"`
	// Uncompared of them are stuck under one version, or await the conversion that is being repaired.
	Uncompared uint64 `json:"uncompared,omitempty"`
	Steps      []Step `json:"steps"`
	// Untried are the next rules' timers that some sampled key has set, and that never ran.
	Untried []string `json:"untried,omitempty"`
	// Unset are the timers of another module that no sampled key has.
	Unset []string `json:"unset,omitempty"`
	// LeftOut says that other keys have timers too, or may have.
	LeftOut bool `json:"left_out,omitempty"`
	// DifferMeanwhile of the keys end the same, but have other rows or timers before that.
	DifferMeanwhile uint64 `json:"differ_meanwhile,omitempty"`
	// Differ of the keys end with other rows or timers.
	Differ     uint64  `json:"differ"`
	Fields     []Field `json:"fields"`
	MoreFields int     `json:"more_fields,omitempty"`
	Events     []Event `json:"events"`
	Totals     []Flow  `json:"totals"` // those that move. Each counts keys, and not calls
}

// Step counts the runs of one timer under the active rules and under the next, or those of a job that a repair takes over.
type Step struct {
	Name string `json:"name"` // such as timer:renew
	Old  uint64 `json:"old"`
	New  uint64 `json:"new"`
	// Under the next rules, it fails for so many keys. NewFailures of those are keys for which it does not under the active ones.
	Failures    uint64   `json:"failures"`
	NewFailures uint64   `json:"new_failures"`
	Examples    []Mishap `json:"examples"`
}

// A Lack is a table or a timer that the cluster has, and that the next rules do not declare.
type Lack struct {
	Name  string `json:"name"`
	Timer bool   `json:"timer"`
	Keys  uint64 `json:"keys"` // of the sample, that have it
}

func (p *Plan) judgeEvents(events []Event, of string) {
	for _, e := range events {
		if e.Differ > 0 {
			p.warn("%s of %s would emit other events %q: %s in all, where the active rules emit %s", words.Count(e.Differ), of, e.Name, words.Count(e.New), words.Count(e.Old))
		}
	}
}

// judgeTimers does not block for a failure that the active rules have too, or one bad key would stop every new price.
func (p *Plan) judgeTimers() {
	t := p.Timers
	if t == nil {
		return
	}
	for _, s := range t.Steps {
		name := strings.Replace(s.Name, ":", " ", 1)
		if s.NewFailures > 0 {
			p.block(TimerFails, "within %d days, the %s would newly fail for %s of %s", t.Days, name, words.Count(s.NewFailures), words.Counted(t.Keys, "key"))
		}
		if s.Failures > s.NewFailures {
			p.warn("the %s fails for %s of %s under the active rules, and still would", name, words.Count(s.Failures-s.NewFailures), words.Counted(t.Keys, "key"))
		}
	}
	if t.CutShort > 0 {
		p.warn("for %s of %s, a timer runs too often or too long to be followed for %d days", words.Count(t.CutShort), words.Counted(t.Keys, "key"), t.Days)
	}
	if t.Uncompared > 0 {
		p.warn("the timers of %s of %s could not run under both versions, so they were not compared", words.Count(t.Uncompared), words.Counted(t.Keys, "key"))
	}
	for _, name := range t.Untried {
		p.warn("the timer %s is set, but was not tried: within %d days it is due for no key that was followed", name, t.Days)
	}
	for _, name := range t.Unset {
		p.warn("no sampled key has the timer %s, so it was not tried", name)
	}
	if t.LeftOut {
		p.warn("the timers of only %s were tried, and those of the rest were left out", words.Counted(t.Keys, "key"))
	}
	if t.Differ > 0 {
		p.warn("within %d days, the timers would leave %s of %s otherwise than the active rules would", t.Days, words.Count(t.Differ), words.Counted(t.Keys, "key"))
	}
	if t.DifferMeanwhile > 0 {
		p.warn("within %d days, the timers would leave %s of %s otherwise for a while, though the same in the end", t.Days, words.Count(t.DifferMeanwhile), words.Counted(t.Keys, "key"))
	}
	for _, f := range t.Totals {
		if f.Differ > 0 {
			p.warn("the timers of those keys would move the total %q by %s, and under the active rules by %s", f.Name, words.Signed(f.New), words.Signed(f.Old))
		}
	}
	p.judgeEvents(t.Events, words.Count(t.Keys)+" keys' timers")
}

func (p *Plan) judgeLacks() {
	for _, l := range p.Lacks {
		if l.Timer {
			p.warn("the next rules lack the timer %q, which is set in %s. It waits until some version has it again", l.Name, p.Records.some(l.Keys))
		} else {
			p.warn("the next rules lack the table %q, which has a row in %s. Its rows are kept as they are, and may go stale", l.Name, p.Records.some(l.Keys))
		}
	}
	if n := p.Records.EarlierTimers; n > 0 {
		p.warn("%s have timers that were due before the migration began. Those keep their old code, since a repair cannot read the old layout", p.Records.some(n))
	}
	if p.Stops != "" {
		p.warn("the repair lacks the running job %q, and so stops it for good. The keys that it has yet to reach are skipped", p.Stops)
	}
	if p.KeepOld && !p.Records.Converts {
		p.warn("no layout changes, so --keep-old keeps nothing")
	}
}

// Fits reports whether a plan that has been judged finds room for the records as they would be, with any old rows that are kept.
func (p *Plan) Fits() bool {
	return !slices.ContainsFunc(p.Blocks, func(b Block) bool { return b.Code == OverQuota })
}
