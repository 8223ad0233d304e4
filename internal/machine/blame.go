package machine

import (
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/outcomes"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/release"
)

// From level 6 a probation judges a version by whose calls end badly. outcomes.Probation states the rules,
// and this file gives it the facts: who called, what the earlier rules make of the call, and who wrote the rows that it met.

// trustedCaller stands for any of those, in an execution.
const trustedCaller outcomes.Caller = 0

// callerOf returns what the counts know a name by.
func (w *worker) callerOf(name []byte) outcomes.Caller {
	if !release.ProbationJudgesCallers.At(w.upgrades.level) {
		return hashCaller(name, w.seed)
	}
	if stem := w.upgrades.stemOf(name); !w.upgrades.trusts(stem) {
		return hashCaller(stem, w.seed)
	}
	return trustedCaller
}

func hashCaller(name []byte, seed uint64) outcomes.Caller {
	return max(outcomes.Caller(table.Hash(name, seed).Lo), 1)
}

// counted returns a call that ran, as a count of one.
func (e *execution) counted() protocol.Outcomes {
	return protocol.Outcomes{Calls: 1, Declined: uint32(flag(e.outcome == Declined)), Failed: uint32(flag(e.outcome == Failed))}
}

// watch counts the call just answered: towards the active version's probation, and for that of the next version.
// After an error nothing has changed.
func (m *Machine) watch(o *order, e *execution) error {
	if !release.ProbationJudgesCallers.At(m.upgrades.level) {
		return m.watchBelowLevel6(o, e)
	}
	if m.counts.Probation != nil {
		return m.watchUnproven(o, e)
	}
	if e.ran() {
		m.remember(m.partyOf(e), e)
	}
	return nil
}

// ran reports whether a method ran to its end. Wakes do not count, or their pace would decide a probation.
func (e *execution) ran() bool { return e.outcome != Refused && !e.wake }

func (m *Machine) partyOf(e *execution) outcomes.Party {
	if e.caller == trustedCaller {
		return outcomes.Trusted
	}
	return m.counts.PartyOf(e.caller)
}

func (m *Machine) remember(by outcomes.Party, e *execution) {
	if len(m.counts.Recent) == 0 {
		m.counts.Recent = make([]outcomes.Split, len(m.upgrades.active().Description.Methods))
	}
	m.counts.Remember(int(e.position), by, e.counted())
}

// watchUnproven may come to a verdict. The call that is one too many is the last under its version, just as an activating command is.
func (m *Machine) watchUnproven(o *order, e *execution) error {
	v, p, roster := m.upgrades.active(), m.counts.Probation, m.counts.Roster
	before := *p
	if countSteps(e.log) > 0 {
		m.noteWrites(outcomes.Steps, e)
	}
	if !e.ran() {
		return nil
	}
	by := m.partyOf(e)
	if v.Probation.Verdict == protocol.ProbationRunning && p.Hears(by, v.Probation.Terms) {
		method, tally := p.Methods[e.position], m.tally
		if err := m.hear(by, o, e); err != nil {
			*p, p.Methods[e.position], m.tally, m.counts.Roster = before, method, tally, roster
			return err
		}
		if m.upgrades.active().Number != v.Number {
			return nil
		}
	}
	if e.outcome == OK && !e.readOnly {
		m.noteWrites(by, e)
	}
	m.remember(by, e)
	m.endProbationIfOver()
	return nil
}

func (m *Machine) noteWrites(by outcomes.Party, e *execution) {
	for i := range e.accesses {
		if a := &e.accesses[i]; a.Wrote() {
			m.counts.Probation.NoteWrite(table.Hash(a.Key(), m.seed).Lo, by)
		}
	}
}

// hear counts a call, and acts on what it shows.
func (m *Machine) hear(by outcomes.Party, o *order, e *execution) (err error) {
	v, p, position := m.upgrades.active(), m.counts.Probation, int(e.position)
	p.Count(position, by, e.counted())
	m.tally.Calls++
	var finding outcomes.Finding
	var jumped string
	switch e.outcome {
	case Declined:
		jumped = protocol.JumpDeclined
		finding = p.Declined(position, by, func() (opinion outcomes.Opinion) {
			opinion, err = m.secondOpinion(o)
			return opinion
		})
	case Failed:
		m.tally.Failures++
		var failure outcomes.Failure
		failure, err = m.examine(by, o, e)
		failure.Time = m.time
		var isJump bool
		finding, isJump = p.Failed(position, by, failure, v.Probation.Terms)
		if isJump {
			jumped = protocol.JumpFailed
		} else if m.tally.Failures > v.Probation.Allowed {
			finding = max(finding, outcomes.Inconclusive)
		}
	}
	if err != nil || finding == outcomes.Nothing {
		return err
	}
	var jump protocol.Jump
	if c := &p.Methods[position]; jumped != "" {
		jump = protocol.Jump{Method: v.Description.Methods[position].Name, Outcome: jumped, Before: c.Before.Total(), Now: c.Now.Total()}
	}
	if finding == outcomes.AtFault {
		return m.failProbation(m.tally, jump)
	}
	if !v.Probation.Inconclusive {
		m.publish(m.upgrades.withProbation(func(p *protocol.Probation) {
			p.Inconclusive, p.TrippedBy, p.Jump = true, clip(string(o.by), byBytes), jump
		}))
	}
	return nil
}

// examine says how far a failed call counts against the version.
//
//   - If the earlier rules do not fail it, it counts in full, on its caller's word. So it does if none can run.
//   - If they fail it too, and none of them is proven, it counts in full, on the word of its caller and of its rows' writers.
//   - If proven rules fail it, the version is to blame only if it has spoilt a row. So it counts only if calls, and no timer,
//     have written its rows since, and then only towards a jump, since such failures may always have been that common.
func (m *Machine) examine(by outcomes.Party, o *order, e *execution) (outcomes.Failure, error) {
	earlier := OK
	opinion, err := m.askReferees(o, func(outcome Outcome) bool {
		earlier = outcome
		return outcome != Failed
	})
	if opinion != outcomes.WouldNotAccept {
		return outcomes.Failure{Source: by, Counts: true, Unexcused: true, Regression: earlier != Refused}, err
	}
	keys := make([]uint64, len(e.accesses))
	for i := range e.accesses {
		keys[i] = table.Hash(e.accesses[i].Key(), m.seed).Lo
	}
	source, found, written := m.counts.Probation.Source(by, keys)
	unexcused := found && m.Catalog().provenReferee() == nil
	return outcomes.Failure{Source: source, Counts: found && written || unexcused, Unexcused: unexcused}, nil
}

// endProbationIfOver fails an inconclusive one, and leaves its version active. Nothing else changes, since one caller may be why.
func (m *Machine) endProbationIfOver() {
	p := &m.upgrades.active().Probation
	switch {
	case p.Verdict != protocol.ProbationRunning || m.tally.Calls < p.Window || m.counts.Probation.Progress(m.time) < p.Window:
	case p.Inconclusive:
		m.publish(m.judged(protocol.ProbationFailed, m.tally, p.Jump))
	default:
		m.publish(m.judged(protocol.ProbationPassed, m.tally, protocol.Jump{}))
	}
}

// discounted returns how many of the running probation's calls prove nothing, if it is cut short now.
func (m *Machine) discounted() uint32 {
	switch {
	case m.counts.Probation == nil:
		return 0
	case m.upgrades.active().Probation.Inconclusive:
		return m.tally.Calls
	}
	return m.tally.Calls - m.counts.Probation.Progress(m.time)
}

// countsFor returns the counts with which the next version begins. Methods are paired by name.
func (m *Machine) countsFor(next *Version, rises Rises) outcomes.Counts {
	if !release.ProbationJudgesCallers.At(m.upgrades.level) || next.Probation.Verdict != protocol.ProbationRunning {
		return m.counts.Next()
	}
	earlier, expected := make([]int, len(next.Description.Methods)), rises.expected()
	for i, method := range next.Description.Methods {
		at, existed := m.upgrades.active().Description.Method(method.Name)
		earlier[i] = at
		if !existed || rises == (Rises{}) || slices.Contains(expected, method.Name) {
			earlier[i] = -1
		}
	}
	return m.counts.NextOnProbation(rises.Limits, m.time, earlier)
}

func (e *encoder) counts(c *outcomes.Counts, level int) {
	if !release.ProbationJudgesCallers.At(level) {
		return
	}
	p := c.Probation
	e.flag(len(c.Recent) > 0)
	e.flag(p != nil)
	if p != nil {
		e.riseLimits(p.Limits)
		e.int64(p.Began)
		e.flag(p.Accustomed)
		e.count(len(p.Writes))
		for _, w := range p.Writes {
			e.uint64(uint64(w))
		}
	}
	c.EachNumber(func(n *uint32) { e.uint32(*n) })
}

func (d *decoder) counts(u *upgrades) (c outcomes.Counts) {
	if !release.ProbationJudgesCallers.At(u.level) {
		return c
	}
	methods := len(u.active().Description.Methods)
	if d.flag() {
		c.Recent = make([]outcomes.Split, methods)
	}
	if d.flag() {
		p := &outcomes.Probation{Limits: d.riseLimits(), Began: d.int64(), Accustomed: d.flag(), Methods: make([]outcomes.Comparison, methods)}
		for range d.count() {
			p.Writes = append(p.Writes, outcomes.Write(d.uint64()))
		}
		d.require(len(p.Writes) <= outcomes.MostWrites)
		c.Probation = p
	}
	c.EachNumber(func(n *uint32) { *n = d.uint32() })
	return c
}
