package machine

import (
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/codec"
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
	if !release.ProbationJudgesCallers.At(w.catalog.Level) {
		return outcomes.CallerOf(name, w.seed)
	}
	if stem := w.catalog.StemOf(name); !w.catalog.Trusts(stem) {
		return outcomes.CallerOf(stem, w.seed)
	}
	return trustedCaller
}

// counted returns a call that ran, as a count of one.
func (e *execution) counted() protocol.Outcomes {
	return protocol.Outcomes{Calls: 1, Declined: uint32(codec.Flag(e.outcome == Declined)), Failed: uint32(codec.Flag(e.outcome == Failed))}
}

// watch counts the call just answered: towards the active version's probation, and for that of the next version.
// After an error nothing has changed.
func (m *Machine) watch(o *order, e *execution) error {
	if !release.ProbationJudgesCallers.At(m.catalog.Level) {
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
		m.counts.Recent = make([]outcomes.Split, len(m.catalog.Active().Description.Methods))
	}
	m.counts.Remember(int(e.position), by, e.counted())
}

// watchUnproven may come to a verdict. The call that is one too many is the last under its version, just as an activating command is.
func (m *Machine) watchUnproven(o *order, e *execution) error {
	v, p, roster := m.catalog.Active(), m.counts.Probation, m.counts.Roster
	writes, rooms := p.Writes, p.Rooms
	if len(e.log) > 0 && countSteps(e.log) > 0 {
		m.noteWrites(outcomes.Steps, e)
	}
	if !e.ran() {
		return nil
	}
	by := m.partyOf(e)
	if v.Probation.Verdict == protocol.ProbationRunning && p.Hears(by, v.Probation.Terms) {
		before, method, tally := *p, p.Methods[e.position], m.tally
		before.Writes, before.Rooms = writes, rooms
		if err := m.hear(by, o, e); err != nil {
			*p, p.Methods[e.position], m.tally, m.counts.Roster, m.writers = before, method, tally, roster, outcomes.Index{}
			return err
		}
		if m.catalog.Active().Number != v.Number {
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
	if !m.counts.Probation.Notes(by) {
		return // before it reads the keys, which another core has
	}
	for i := range e.accesses {
		if a := &e.accesses[i]; a.Wrote() {
			m.counts.Probation.NoteWrite(table.Hash(a.Key(), m.seed).Lo, by, &m.writers)
		}
	}
}

// hear counts a call, and acts on what it shows.
func (m *Machine) hear(by outcomes.Party, o *order, e *execution) (err error) {
	v, p, position := m.catalog.Active(), m.counts.Probation, int(e.position)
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
		finding, isJump = p.Failed(position, by, failure, v.Probation.Terms, m.catalog.Level)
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
		m.catalog = m.catalog.WithInconclusive(string(o.By), jump)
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
	source, found, written := m.counts.Probation.Source(by, keys, &m.writers)
	unexcused := found && m.Catalog().ProvenReferee() == nil
	return outcomes.Failure{Source: source, Counts: found && written || unexcused, Unexcused: unexcused}, nil
}

// endProbationIfOver fails an inconclusive one, and leaves its version active. Nothing else changes, since one caller may be why.
func (m *Machine) endProbationIfOver() {
	p := &m.catalog.Active().Probation
	switch {
	case p.Verdict != protocol.ProbationRunning || m.tally.Calls < p.Window || m.counts.Probation.Progress(m.time) < p.Window:
	case p.Inconclusive:
		m.endProbation(protocol.ProbationFailed, m.tally, p.Jump)
	default:
		m.endProbation(protocol.ProbationPassed, m.tally, protocol.Jump{})
	}
}

func encodeCounts(e *codec.Encoder, c *outcomes.Counts, level int) {
	if !release.ProbationJudgesCallers.At(level) {
		return
	}
	p := c.Probation
	e.Flag(len(c.Recent) > 0)
	e.Flag(p != nil)
	if p != nil {
		p.Limits.Encode(e)
		e.Int64(p.Began)
		e.Flag(p.Accustomed)
		e.Count(len(p.Writes))
		for _, w := range p.Writes {
			e.Uint64(uint64(w))
		}
		if release.WritesHaveRooms.At(level) {
			e.Flag(p.Rooms.Apart)
			for _, taken := range p.Rooms.Taken {
				e.Uint32(taken)
			}
		}
	}
	c.EachNumber(func(n *uint32) { e.Uint32(*n) })
}

func decodeCounts(d *codec.Decoder, level, methods int) (c outcomes.Counts) {
	if !release.ProbationJudgesCallers.At(level) {
		return c
	}
	if d.Flag() {
		c.Recent = make([]outcomes.Split, methods)
	}
	if d.Flag() {
		p := &outcomes.Probation{Limits: outcomes.DecodeLimits(d), Began: d.Int64(), Accustomed: d.Flag(), Methods: make([]outcomes.Comparison, methods)}
		for range d.Count() {
			p.Writes = append(p.Writes, outcomes.Write(d.Uint64()))
		}
		d.Require(len(p.Writes) <= outcomes.MostWrites)
		if release.WritesHaveRooms.At(level) {
			p.Rooms.Apart = d.Flag()
			for i := range p.Rooms.Taken {
				p.Rooms.Taken[i] = d.Uint32()
			}
		}
		c.Probation = p
	}
	c.EachNumber(func(n *uint32) { *n = d.Uint32() })
	return c
}
