package machine

import (
	"slices"
	"strings"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/outcomes"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/schema"
)

// Rises are the terms on which a probation compares each method with the version before, from level 4 on. Zero means that it does not.
type Rises struct {
	outcomes.Limits
	Expected string // the methods that are not compared, with commas between them
}

// UsualRises returns those that go with a probation's terms, and with the methods in which a rise is expected.
func UsualRises(terms protocol.Terms, expected string) Rises {
	return risesWithin(outcomes.Usual, terms, expected)
}

func risesWithin(limits outcomes.Limits, terms protocol.Terms, expected string) Rises {
	rises := Rises{Limits: limits, Expected: expected}
	if terms.Lenient() { // the operator has said how many failures are too many
		rises.Failed = outcomes.Whole
	}
	return rises
}

func (r Rises) expected() []string {
	if r.Expected == "" {
		return nil
	}
	return strings.Split(r.Expected, ",")
}

// risesFit refuses an activation that expects a rise in a method which its rules lack, since the one that was meant would roll it back.
func (m *Machine) risesFit(c *Command, d *schema.Description) bool {
	if c.Rises != (Rises{}) && !release.ProbationComparesMethods.At(m.upgrades.level) {
		m.refuse(protocol.WrongLevel, "a probation compares methods only from format level %d on", release.ProbationComparesMethods)
		return false
	}
	expected := c.Rises.expected()
	for i, name := range expected {
		if slices.Contains(expected[:i], name) { // which bounds what the state keeps
			m.refuse(protocol.BadArguments, "a rise is expected in %.64q twice; name each method once", name)
			return false
		}
		if _, ok := d.Method(name); !ok {
			m.refuse(protocol.UnknownMethod, "a rise is expected in %.64q, but the next rules have no such method; check its spelling", name)
			return false
		}
	}
	return true
}

func (e *encoder) rises(r Rises) {
	e.riseLimits(r.Limits)
	e.string(r.Expected)
}

func (d *decoder) rises() Rises { return Rises{d.riseLimits(), d.string()} }

func (e *encoder) riseLimits(l outcomes.Limits) {
	e.uint32(l.Declined)
	e.uint32(l.Failed)
}

func (d *decoder) riseLimits() outcomes.Limits {
	l := outcomes.Limits{Declined: d.uint32(), Failed: d.uint32()}
	d.require(max(l.Declined, l.Failed) <= outcomes.Whole)
	return l
}

func (e *encoder) outcomes(o protocol.Outcomes) {
	e.uint32(o.Calls)
	e.uint32(o.Declined)
	e.uint32(o.Failed)
}

func (d *decoder) outcomes() protocol.Outcomes {
	return protocol.Outcomes{Calls: d.uint32(), Declined: d.uint32(), Failed: d.uint32()}
}

// comparison encodes what levels 4 and 6 add to a version's probation.
func (e *encoder) comparison(p *protocol.Probation, level int) {
	if !release.ProbationComparesMethods.At(level) {
		return
	}
	e.string(p.ExpectedRises)
	e.string(p.Jump.Method)
	e.string(p.Jump.Outcome)
	e.outcomes(p.Jump.Before)
	e.outcomes(p.Jump.Now)
	if release.ProbationJudgesCallers.At(level) {
		e.flag(p.Inconclusive)
		e.string(p.TrippedBy)
		e.uint32(p.Discounted)
	}
}

func (d *decoder) comparison(p *protocol.Probation, level int) {
	if release.ProbationComparesMethods.At(level) {
		p.ExpectedRises = d.string()
		p.Jump = protocol.Jump{Method: d.string(), Outcome: d.string(), Before: d.outcomes(), Now: d.outcomes()}
	}
	if release.ProbationJudgesCallers.At(level) {
		p.Inconclusive, p.TrippedBy, p.Discounted = d.flag(), d.string(), d.uint32()
	}
}
