package machine

import (
	"slices"
	"strings"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/outcomes"
	"example.com/rulebook/internal/machine/table"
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

// methodCounts is how the active version's calls have ended, by the position of their method. It is empty below level 4.
// Calls change its slices in place, so a head that is to last needs a copy of them.
type methodCounts struct {
	recent []outcomes.Recent // empty until the version's first call
	trials []outcomes.Trial  // empty unless a probation compares them, or has failed and left its version active
	limits outcomes.Limits   // of the trials
}

// copyInto returns a copy, in the memory of spare.
func (c *methodCounts) copyInto(spare methodCounts) methodCounts {
	return methodCounts{append(spare.recent[:0], c.recent...), append(spare.trials[:0], c.trials...), c.limits}
}

// detached returns a head that later calls do not change.
func (h head) detached() head {
	h.methods = h.methods.copyInto(methodCounts{})
	return h
}

func callerOf(name []byte, seed uint64) outcomes.Caller {
	return max(outcomes.Caller(table.Hash(name, seed).Lo), 1)
}

// counted returns a call that ran, as a count of one.
func (e *execution) counted() protocol.Outcomes {
	return protocol.Outcomes{Calls: 1, Declined: uint32(flag(e.outcome == Declined)), Failed: uint32(flag(e.outcome == Failed))}
}

// countRecent notes a call that ran, for the next version to be compared with.
func (m *Machine) countRecent(e *execution) {
	if len(m.methods.recent) == 0 {
		if !release.ProbationComparesMethods.At(m.upgrades.level) {
			return
		}
		m.methods.recent = make([]outcomes.Recent, len(m.upgrades.active().Description.Methods))
	}
	m.methods.recent[e.position].Count(e.caller, e.counted())
}

// compare counts a call towards its method's trial, and fails the probation if it makes a jump. After an error nothing has changed.
func (m *Machine) compare(position int, by outcomes.Caller, call protocol.Outcomes, o *order, tally protocol.Tally) (jumped bool, err error) {
	if len(m.methods.trials) == 0 {
		return false, nil
	}
	trial := m.methods.trials[position]
	outcome := trial.Count(by, call, m.methods.limits, func() (opinion outcomes.Opinion) {
		opinion, err = m.secondOpinion(o)
		return opinion
	})
	if err != nil {
		return false, err
	}
	if outcome == "" {
		m.methods.trials[position] = trial
		return false, nil
	}
	method := m.upgrades.active().Description.Methods[position].Name
	return true, m.failProbation(tally, protocol.Jump{Method: method, Outcome: outcome, Before: trial.Before, Now: trial.Now})
}

// compareFindings counts them in a copy of the trials. Only a declined call needs its order, for a second opinion.
func (m *Machine) compareFindings(findings []finding, tally protocol.Tally) (jumped bool, err error) {
	if len(findings) > 0 {
		m.methods.trials = slices.Clone(m.methods.trials)
	}
	for _, f := range findings {
		position, _ := m.upgrades.active().Description.Method(string(f.method))
		if jumped, err = m.compare(position, callerOf(f.by, m.seed), protocol.Outcomes{Calls: 1, Failed: 1}, nil, tally); jumped || err != nil {
			break
		}
	}
	return jumped, err
}

// trialsFor returns the counts with which the version of an activation begins. Methods are paired by name.
func (m *Machine) trialsFor(c *Command, next *schema.Description) methodCounts {
	if c.Probation.Window == 0 || c.Rises == (Rises{}) || len(m.methods.recent) == 0 && !m.methods.carriesOver(m.upgrades.level) {
		return methodCounts{}
	}
	trials, expected := make([]outcomes.Trial, len(next.Methods)), c.Rises.expected()
	for i, method := range next.Methods {
		before, existed := m.upgrades.active().Description.Method(method.Name)
		if existed && !slices.Contains(expected, method.Name) {
			trials[i] = m.methods.baseline(before, m.upgrades.level)
		}
	}
	return methodCounts{trials: trials, limits: c.Rises.Limits}
}

// carriesOver reports whether the active version has not passed its probation, so that its own calls are no measure for the next.
func (c *methodCounts) carriesOver(level int) bool {
	return release.ProbationOutlastsUpgrades.At(level) && len(c.trials) > 0
}

// baseline returns the start of a method's trial under the next version.
func (c *methodCounts) baseline(position, level int) outcomes.Trial {
	switch {
	case c.carriesOver(level) && c.trials[position].Before.Calls > 0:
		return outcomes.Trial{Before: c.trials[position].Before, Main: c.trials[position].Main}
	case len(c.recent) > 0:
		return c.recent[position].Trial()
	}
	return outcomes.Trial{}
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

// comparison encodes what level 4 adds to a version's probation.
func (e *encoder) comparison(p *protocol.Probation, level int) {
	if !release.ProbationComparesMethods.At(level) {
		return
	}
	e.string(p.ExpectedRises)
	e.string(p.Jump.Method)
	e.string(p.Jump.Outcome)
	e.outcomes(p.Jump.Before)
	e.outcomes(p.Jump.Now)
}

func (d *decoder) comparison(p *protocol.Probation, level int) {
	if release.ProbationComparesMethods.At(level) {
		p.ExpectedRises = d.string()
		p.Jump = protocol.Jump{Method: d.string(), Outcome: d.string(), Before: d.outcomes(), Now: d.outcomes()}
	}
}

func (c *methodCounts) encode(e *encoder, level int) {
	if !release.ProbationComparesMethods.At(level) {
		return
	}
	e.count(len(c.recent))
	for _, r := range c.recent {
		e.outcomes(r.Outcomes)
		e.uint32(uint32(r.Leader))
		e.uint32(r.Lead)
	}
	e.count(len(c.trials))
	for _, t := range c.trials {
		e.outcomes(t.Before)
		e.outcomes(t.Now)
		e.uint32(uint32(t.Main))
		e.uint32(t.Inquiry.After)
		e.uint32(t.Inquiry.Asked)
		e.uint32(t.Inquiry.Accepted)
		for _, g := range t.Others {
			e.uint32(uint32(g.First))
			e.outcomes(g.Outcomes)
		}
	}
	e.riseLimits(c.limits)
}

func (c *methodCounts) decode(d *decoder, u *upgrades) {
	if !release.ProbationComparesMethods.At(u.level) {
		return
	}
	for range d.allOrNone(len(u.active().Description.Methods)) {
		c.recent = append(c.recent, outcomes.Recent{Outcomes: d.outcomes(), Leader: outcomes.Caller(d.uint32()), Lead: d.uint32()})
	}
	for range d.allOrNone(len(u.active().Description.Methods)) {
		t := outcomes.Trial{Before: d.outcomes(), Now: d.outcomes(), Main: outcomes.Caller(d.uint32())}
		t.Inquiry = outcomes.Inquiry{After: d.uint32(), Asked: d.uint32(), Accepted: d.uint32()}
		for i := range t.Others {
			t.Others[i] = outcomes.Group{First: outcomes.Caller(d.uint32()), Outcomes: d.outcomes()}
		}
		c.trials = append(c.trials, t)
	}
	c.limits = d.riseLimits()
}

// allOrNone reads a count that must be all, or 0.
func (d *decoder) allOrNone(all int) int {
	n := d.count()
	d.require(n == 0 || n == all)
	return min(n, all)
}
