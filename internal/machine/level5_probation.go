package machine

import (
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/outcomes"
	"example.com/rulebook/internal/release"
)

// The files level5_*.go are the probation of levels 1 to 5, with level 5's shadow. Their logs must replay as they ran, faults and all,
// so nothing here changes. Level 6 runs only leaveLevel5, and has blame.go instead.

// leaveLevel5 drops the shadow at the raise to level 6. A running probation begins again, since nobody knows whose failures it has counted.
// The earlier calls stay as the measure, and are taken for those of the trusted callers.
func (m *Machine) leaveLevel5() {
	old, v := m.methods, m.catalog.Active()
	m.methods, m.shadow, m.tally = methodCounts{}, shadow{}, protocol.Tally{}
	for _, r := range old.recent {
		m.counts.Recent = append(m.counts.Recent, outcomes.Split{outcomes.Trusted: r.Outcomes})
	}
	if verdict := v.Probation.Verdict; verdict != protocol.ProbationRunning && verdict != protocol.ProbationFailed {
		return
	}
	p := &outcomes.Probation{Limits: old.limits, Began: m.time, Methods: make([]outcomes.Comparison, len(v.Description.Methods))}
	p.Known = p.Known.With(outcomes.Trusted)
	for i, t := range old.trials {
		p.Methods[i].Before[outcomes.Trusted] = t.Before
	}
	m.counts.Probation = p
}

// watchBelowLevel6 counts the call just answered: towards the active version's probation, and for that of the next version.
// After an error nothing has changed.
func (m *Machine) watchBelowLevel6(o *order, e *execution) error {
	ran := e.outcome != Refused && !e.wake // or the pace of wakes would decide a probation
	if v := m.catalog.Active(); v.Probation.Verdict == protocol.ProbationRunning {
		before := m.shadow
		if err := m.countOnProbation(o, e, ran && m.tally.Calls < v.Probation.Window); err != nil {
			m.shadow = before
			return err
		}
		if m.catalog.Active().Number != v.Number {
			return nil
		}
	}
	if ran {
		m.countRecent(e)
	}
	return nil
}

// countOnProbation may come to a verdict. The call that is one too many is the last under its version, just as an activating command is.
// A command that does not count still takes the shadow further, and a probation passes only once that has answered its questions.
func (m *Machine) countOnProbation(o *order, e *execution, counts bool) (err error) {
	var question bool
	var findings []finding
	if m.shadow.of != 0 {
		if counts && e.outcome == Failed {
			if question, err = m.refereesFail(o); err != nil {
				return err
			}
		}
		s := m.understudy()
		if err := s.takeIn(o, e, question); err != nil {
			return err
		}
		m.shadow, findings = s.shadow, s.findings
	}
	tally, terms := m.tally, m.catalog.Active().Probation.Terms
	tally.Calls += uint32(codec.Flag(counts))
	tally.Failures += uint32(len(findings)) + uint32(codec.Flag(counts && !question && e.outcome == Failed))
	if tally.Failures > terms.Allowed {
		return m.failProbation(tally, protocol.Jump{})
	}
	trials := m.methods.trials
	jumped, err := m.compareFindings(findings, tally)
	if counts && !question && !jumped && err == nil {
		jumped, err = m.compare(int(e.position), e.caller, e.counted(), o, tally)
	}
	if err != nil {
		m.methods.trials = trials
	}
	if jumped || err != nil {
		return err
	}
	if m.tally = tally; tally.Calls == terms.Window && m.shadow.questions == 0 {
		m.endProbation(protocol.ProbationPassed, tally, protocol.Jump{})
		m.shadow = shadow{}
	}
	return nil
}

// refereesFail reports whether the earlier rules fail a call too, on the rows as they are.
func (m *Machine) refereesFail(o *order) (bool, error) {
	opinion, err := m.askReferees(o, func(outcome Outcome) bool { return outcome != Failed })
	return opinion == outcomes.WouldNotAccept, err
}

// methodCounts is how the active version's calls have ended, by the position of their method. It is empty but at levels 4 and 5.
// Calls change its slices in place, so a head that is to last needs a copy of them.
type methodCounts struct {
	recent []outcomes.Recent // empty until the version's first call
	trials []outcomes.Trial  // empty unless a probation compares them, or has failed and left its version active
	limits outcomes.Limits   // of the trials
}

func countsMethods(level int) bool {
	return release.ProbationComparesMethods.At(level) && !release.ProbationJudgesCallers.At(level)
}

// copyInto returns a copy, in the memory of spare.
func (c *methodCounts) copyInto(spare methodCounts) methodCounts {
	return methodCounts{append(spare.recent[:0], c.recent...), append(spare.trials[:0], c.trials...), c.limits}
}

// countRecent notes a call that ran, for the next version to be compared with.
func (m *Machine) countRecent(e *execution) {
	if len(m.methods.recent) == 0 {
		if !release.ProbationComparesMethods.At(m.catalog.Level) {
			return
		}
		m.methods.recent = make([]outcomes.Recent, len(m.catalog.Active().Description.Methods))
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
	method := m.catalog.Active().Description.Methods[position].Name
	return true, m.failProbation(tally, protocol.Jump{Method: method, Outcome: outcome, Before: trial.Before, Now: trial.Now})
}

// compareFindings counts them in a copy of the trials. Only a declined call needs its order, for a second opinion.
func (m *Machine) compareFindings(findings []finding, tally protocol.Tally) (jumped bool, err error) {
	if len(findings) > 0 {
		m.methods.trials = slices.Clone(m.methods.trials)
	}
	for _, f := range findings {
		position, _ := m.catalog.Active().Description.Method(string(f.method))
		if jumped, err = m.compare(position, hashCaller(f.by, m.seed), protocol.Outcomes{Calls: 1, Failed: 1}, nil, tally); jumped || err != nil {
			break
		}
	}
	return jumped, err
}

// trialsFor returns the counts with which the version of an activation begins. Methods are paired by name.
func (m *Machine) trialsFor(v *lifecycle.Version, rises outcomes.Rises) methodCounts {
	if v.Probation.Window == 0 || rises == (outcomes.Rises{}) || len(m.methods.recent) == 0 && !m.methods.carriesOver(m.catalog.Level) {
		return methodCounts{}
	}
	trials, expected := make([]outcomes.Trial, len(v.Description.Methods)), rises.ExpectedMethods()
	for i, method := range v.Description.Methods {
		before, existed := m.catalog.Active().Description.Method(method.Name)
		if existed && !slices.Contains(expected, method.Name) {
			trials[i] = m.methods.baseline(before, m.catalog.Level)
		}
	}
	return methodCounts{trials: trials, limits: rises.Limits}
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

func (c *methodCounts) encode(e *codec.Encoder, level int) {
	if !countsMethods(level) {
		return
	}
	e.Count(len(c.recent))
	for _, r := range c.recent {
		e.Outcomes(r.Outcomes)
		e.Uint32(uint32(r.Leader))
		e.Uint32(r.Lead)
	}
	e.Count(len(c.trials))
	for _, t := range c.trials {
		e.Outcomes(t.Before)
		e.Outcomes(t.Now)
		e.Uint32(uint32(t.Main))
		e.Uint32(t.Inquiry.After)
		e.Uint32(t.Inquiry.Asked)
		e.Uint32(t.Inquiry.Accepted)
		for _, g := range t.Others {
			e.Uint32(uint32(g.First))
			e.Outcomes(g.Outcomes)
		}
	}
	c.limits.Encode(e)
}

func (c *methodCounts) decode(d *codec.Decoder, level, methods int) {
	if !countsMethods(level) {
		return
	}
	for range allOrNone(d, methods) {
		c.recent = append(c.recent, outcomes.Recent{Outcomes: d.Outcomes(), Leader: outcomes.Caller(d.Uint32()), Lead: d.Uint32()})
	}
	for range allOrNone(d, methods) {
		t := outcomes.Trial{Before: d.Outcomes(), Now: d.Outcomes(), Main: outcomes.Caller(d.Uint32())}
		t.Inquiry = outcomes.Inquiry{After: d.Uint32(), Asked: d.Uint32(), Accepted: d.Uint32()}
		for i := range t.Others {
			t.Others[i] = outcomes.Group{First: outcomes.Caller(d.Uint32()), Outcomes: d.Outcomes()}
		}
		c.trials = append(c.trials, t)
	}
	c.limits = outcomes.DecodeLimits(d)
}

// allOrNone reads a count that must be all, or 0.
func allOrNone(d *codec.Decoder, all int) int {
	n := d.Count()
	d.Require(n == 0 || n == all)
	return min(n, all)
}
