package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"
)

// Violation is a broken promise. The README says which promises each check holds.
type Violation struct{ Check, Detail string }

// execution is a command that ran, some time between from and to.
type execution struct {
	*Command
	answer   Answer
	from, to time.Duration
}

type checker struct {
	*History
	violations []Violation
}

// Check returns every violation in the history.
func Check(h *History) []Violation {
	c := &checker{History: h}
	ran := c.executions()
	c.order(ran)
	c.clock(ran)
	c.clockAlarms()
	c.shown(ran)
	c.replay(ran)
	c.feed(ran)
	c.exports(ran)
	c.schedules(ran)
	if !h.Partial {
		c.probations(ran)
		c.migrations()
	}
	c.steps(ran)
	c.minorities()
	c.histories()
	c.receipts()
	c.statuses()
	if h.Remote != nil {
		c.remote()
	}
	return c.violations
}

// CheckCalls makes those checks of the commands that hold whatever the rules are.
func CheckCalls(h *History) []Violation {
	c := &checker{History: h}
	c.order(c.executions())
	c.minorities()
	c.histories()
	c.receipts()
	return c.violations
}

func (c *checker) fail(check, format string, args ...any) {
	c.violations = append(c.violations, Violation{check, fmt.Sprintf(format, args...)})
}

// executions returns what ran, in index order. A write runs once, and a read at each answer.
// An attempt that was refused outright cannot be the one that ran.
func (c *checker) executions() (ran []execution) {
	for _, command := range c.Commands {
		first := command.Answer()
		write := execution{Command: command, from: 1 << 62, to: 1 << 62}
		for _, a := range command.Attempts {
			if a.Answer != nil || a.Unknown {
				write.from = min(write.from, a.Sent)
			}
			switch {
			case a.Answer == nil:
			case command.Reads():
				ran = append(ran, execution{command, *a.Answer, a.Sent, a.Ended})
			case *a.Answer != *first:
				c.fail("once", "token %d was answered %+v, and by %s %+v", command.Args.Token, *first, a.Replica, *a.Answer)
			default:
				write.to = min(write.to, a.Ended)
			}
		}
		if first != nil && !command.Reads() {
			write.answer = *first
			ran = append(ran, write)
		}
		if command.InDoubt() && !command.Loose && !command.Reads() {
			c.fail("settled", "token %d never got an answer: %+v", command.Args.Token, command.Attempts[len(command.Attempts)-1])
		}
	}
	slices.SortFunc(ran, func(a, b execution) int { return cmp.Compare(a.answer.Index, b.answer.Index) })
	return ran
}

// order checks that indexes are unique, and agree with real and logged time.
func (c *checker) order(ran []execution) {
	var latest execution // the last to be sent, among those with lower indexes
	for i, e := range ran {
		if i > 0 && e.answer.Index == ran[i-1].answer.Index {
			c.fail("order", "tokens %d and %d share index %d", ran[i-1].Args.Token, e.Args.Token, e.answer.Index)
		}
		if i > 0 && e.answer.Time < ran[i-1].answer.Time {
			c.fail("order", "logged time goes back at index %d", e.answer.Index)
		}
		if e.to < latest.from {
			c.fail("order", "token %d got index %d at %v, but token %d, sent at %v, got index %d",
				e.Args.Token, e.answer.Index, e.to, latest.Args.Token, latest.from, latest.answer.Index)
		}
		if e.from > latest.from {
			latest = e
		}
	}
}

// shown checks that an index is final once a status or a snapshot has shown it: no command sent later may get it, or a lower one.
func (c *checker) shown(ran []execution) {
	latest := slices.Clone(ran) // the last to be sent, up to each index
	for i := 1; i < len(latest); i++ {
		if latest[i].from < latest[i-1].from {
			latest[i] = latest[i-1]
		}
	}
	for _, s := range c.Statuses {
		after := sort.Search(len(ran), func(i int) bool { return ran[i].answer.Index > max(s.Index, s.Snapshot.Index) })
		if after > 0 && latest[after-1].from > s.At {
			e := latest[after-1]
			c.fail("shown", "token %d was sent at %v and got index %d, after %+v", e.Args.Token, e.from, e.answer.Index, s)
		}
	}
}

func (c *checker) versionAt(index uint64) Version {
	after := sort.Search(len(c.Versions), func(i int) bool { return c.Versions[i].First > index })
	return c.Versions[max(after-1, 0)]
}

// replay runs the model in index order, and compares every answer.
func (c *checker) replay(ran []execution) {
	m := newModel(c.Versions)
	doubts := c.looseDoubts()
	noise := map[uint32]uint64{}
	for _, e := range ran {
		got, v := e.answer, c.versionAt(e.answer.Index)
		if got.Version != v.Number {
			c.fail("version", "index %d reports version %d, but version %d ruled it", got.Index, got.Version, v.Number)
		}
		if doubt := doubts[e.Args.Account]; doubt != nil { // it ran once, or never
			if got.Reply.Found && (got.Reply.Balance != doubt.Args.Amount || got.Reply.Layout != v.Layout) {
				c.fail("once", "token %d paid in %d, and left %+v", doubt.Args.Token, doubt.Args.Amount, got.Reply)
			}
			continue
		}
		if e.Method != "erase" && m.stuck(e.Args.Account, v) || e.Method == "transfer" && m.stuck(e.Args.To, v) {
			c.fail("replay", "index %d ran on a record that cannot be converted: %+v", got.Index, e.Args)
		}
		outcome, want := m.run(e.Command, v, got.Time)
		if e.Method == "pry" {
			noise[v.Number] = cmp.Or(noise[v.Number], got.Reply.Noise)
			want.Noise = noise[v.Number]
		}
		if got.Outcome != outcome || got.Reply != want {
			c.fail("replay", "index %d, %s %+v: got %s %+v, want %s %+v", got.Index, e.Method, e.Args, got.Outcome, got.Reply, outcome, want)
		}
		if want := reason(e.Method, outcome); got.Reason != want {
			c.fail("reason", "index %d, %s: %s for %q, want %q", got.Index, e.Method, got.Outcome, got.Reason, want)
		}
	}
}

// minorities checks that no replica answered a request that began and ended while it was cut off.
func (c *checker) minorities() {
	for _, command := range c.Commands {
		for _, a := range command.Attempts {
			for _, cut := range c.Cuts {
				if a.Answer != nil && a.Sent > cut.From && a.Ended < cut.To && a.Replica == cut.Replica {
					c.fail("minority", "%s answered token %d (%s, %v to %v) during %+v", a.Replica, command.Args.Token, a.Via, a.Sent, a.Ended, cut)
				}
			}
		}
	}
}

// statuses checks that replicas say the same of the same index.
func (c *checker) statuses() {
	digests, states := map[uint64]Status{}, map[uint64]Status{}
	for _, s := range c.Statuses {
		if s.Digest.Value == "" && s.State != "serving" {
			continue // it has no state yet
		}
		if s.Version == 0 || s.Digest.Value == "" {
			c.fail("placeholder", "a digest of no state, or service without one: %+v", s)
			continue
		}
		if other, seen := digests[s.Digest.Index]; seen && other.Digest != s.Digest {
			c.fail("digest", "%+v differs from %+v", s, other)
		}
		digests[s.Digest.Index] = s
		if s.Digest.Index%10_000 != 0 || s.State == "serving" && s.Index > s.Digest.Index+10_000 {
			c.fail("digest", "not one in 10,000: %+v", s)
		}
		if other, seen := states[s.Index]; seen && (!maps.Equal(other.Layouts, s.Layouts) || other.Migration != s.Migration) {
			c.fail("state", "%+v differs from %+v", s, other)
		}
		states[s.Index] = s
		if !c.ruled(s.Version, s.Index) || s.Snapshot.Index > 0 && !c.ruled(s.Snapshot.Version, s.Snapshot.Index) {
			c.fail("version", "another version ruled the index, or the snapshot's, of %+v", s)
		}
	}
}

// ruled reports whether a state at the index may name the version. At an activation's own index, either is true.
func (c *checker) ruled(version uint32, index uint64) bool {
	return version == c.versionAt(index).Number || version == c.versionAt(index+1).Number
}
