package plan

import (
	"slices"
	"strings"

	"example.com/rulebook/internal/words"
)

const (
	// EnoughCalls is how many a rehearsal needs in place of those that are forgotten.
	// Rules that fail as often as a probation allows, one call in a hundred, get through so many once in 20,000 tries.
	EnoughCalls = 1000
	// So many calls that were ok speak for their method, however many others were declined.
	enoughOK = 20
)

// judgeCalls warns of every difference, since only the operator knows which are meant. A new price is one.
func (p *Plan) judgeCalls() {
	c := &p.Commands
	p.judgeMemory()
	if c.Replayed < c.Remembered {
		var before string
		if len(c.Unreached) > 0 {
			before = ", before any call of " + strings.Join(c.Unreached, " or ")
		}
		p.warn("the replay reached its limit after %s of %s%s", words.Count(c.Replayed), words.Counted(c.Remembered, "call"), before)
	}
	if len(c.Uncalled) > 0 {
		p.warn("none of the recent calls used %s, so the next rules' code for that was not tried", strings.Join(c.Uncalled, ", "))
	}
	for _, m := range c.Methods {
		if m.broken() {
			p.block(MethodBroken, "of %s of %s, %s would newly be declined, and %s would newly fail%s",
				words.Counted(m.Calls, "call"), m.Name, words.Count(m.NewDeclines), words.Count(m.NewFailures), m.commonestReason())
		} else if m.NewDeclines > 0 {
			p.warn("%s of %s of %s would newly be declined", words.Count(m.NewDeclines), words.Counted(m.Calls, "call"), m.Name)
		}
	}
	differ, failures := c.Differences()
	if failures > 0 {
		p.warn("%s of %s would newly fail. A command that fails changes nothing", words.Count(failures), words.Counted(c.Replayed, "command"))
	}
	if differ > failures {
		p.warn("%s of %s would get another answer", words.Count(differ), words.Counted(c.Replayed, "call"))
	}
	p.judgeWrites()
}

// judgeMemory does not let a few calls stand for the many that the replicas have lost.
func (p *Plan) judgeMemory() {
	switch c := &p.Commands; {
	case c.Remembered >= EnoughCalls:
	case c.Swamped:
		p.block(CallsForgotten, "one large batch made the replicas forget their calls, and they have seen only %d since. Rehearse again once there are %s", c.Remembered, words.Count(EnoughCalls))
	case c.Forgotten && c.Remembered > 0:
		p.warn("the replicas remember only the last %d of the active version's calls", c.Remembered)
	}
}

func (p *Plan) judgeWrites() {
	w := p.Commands.Writes
	if w == nil {
		return
	}
	if w.Compared < p.Commands.Replayed {
		p.warn("the writes of only %s of %s were compared", words.Count(w.Compared), words.Counted(p.Commands.Replayed, "call"))
	}
	if w.Differ > 0 {
		p.warn("%s of %s would leave other records than they did", words.Count(w.Differ), words.Counted(w.Compared, "call"))
	}
	p.judgeEvents(w.Events, words.Counted(w.Compared, "call"))
	for _, f := range p.Commands.Flows() {
		if f.Old.Cmp(f.New) != 0 {
			p.warn("the calls would move the total %q by %s, where they moved it by %s", f.Name, words.Signed(f.New), words.Signed(f.Old))
		} else if f.Differ > 0 {
			p.warn("%s would move the total %q by other amounts, though by %s in all as before", words.Counted(f.Differ, "call"), f.Name, words.Signed(f.Old))
		}
	}
}

// broken reports whether most of the method's calls would newly be declined or fail, or most of those that were ok.
func (m *Method) broken() bool {
	return 2*(m.NewDeclines+m.NewFailures) > m.Calls || m.WereOK >= enoughOK && 2*m.StayOK < m.WereOK
}

func (m *Method) commonestReason() string {
	i := slices.IndexFunc(m.Moves, func(move Move) bool { return move.Reason != "" })
	if i < 0 {
		return ""
	}
	return " (" + m.Moves[i].Reason + ")"
}

// Differences adds up the methods' counts.
func (c *Commands) Differences() (differ, newFailures int) {
	for _, m := range c.Methods {
		differ, newFailures = differ+m.Differ, newFailures+m.NewFailures
	}
	return differ, newFailures
}

// Flows adds up how the methods move the totals.
func (c *Commands) Flows() (flows []Flow) {
	for _, m := range c.Methods {
		for _, f := range m.Totals {
			flows = AddFlow(flows, f)
		}
	}
	return flows
}
