package machine

import (
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/outcomes"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sandbox"
)

// Referees returns the versions that a probation asks whether the new rules are to blame for a call. The first is the one
// that a rollback would bring back. If that is unproven, it may share the flaw, so the latest proven one is asked too.
func (c *Catalog) Referees() []*Version {
	previous, obstacle := c.Previous()
	if obstacle != nil {
		return nil
	}
	proven := previous
	for c.Active().Probation.Verdict == protocol.ProbationRunning && c.unproven(proven) {
		earlier, obstacle := c.before(proven)
		if obstacle != nil {
			break
		}
		proven = earlier
	}
	if proven == previous {
		return []*Version{previous}
	}
	return []*Version{previous, proven}
}

// unproven reports whether a version's probation was cut short, and too few calls have run since to have completed it.
func (c *Catalog) unproven(v *Version) bool {
	first := c.firstToRun(v)
	if !release.ProbationOutlastsUpgrades.At(c.Level) || v.Probation.Verdict != protocol.ProbationCutShort || first.Probation.Verdict != protocol.ProbationCutShort {
		return false
	}
	var calls uint64
	for i := first.Number - 1; i < c.Active().Number-1; i++ {
		calls += uint64(c.Versions[i].Probation.Calls)
	}
	return calls < uint64(v.Probation.Window)
}

// secondOpinion says what the referees make of a call that has been declined.
func (m *Machine) secondOpinion(o *order) (outcomes.Opinion, error) {
	return m.askReferees(o, func(outcome Outcome) bool { return outcome == OK })
}

// failedBefore reports whether a call's own input is to blame for its failure: proven rules fail it too, and still do if every row
// is blank. A failure that needs what a row holds may be the new rules' doing, since they may have written that.
func (m *Machine) failedBefore(o *order) (bool, error) {
	referees := m.Catalog().Referees()
	if len(referees) == 0 {
		return false, nil
	}
	if oldest := referees[len(referees)-1]; m.Catalog().unproven(oldest) || oldest.Probation.Verdict == protocol.ProbationFailed {
		return false, nil
	}
	tx := &m.workers[0].tx
	defer func() { tx.blankRows = false }()
	for _, tx.blankRows = range []bool{false, true} {
		opinion, err := m.askReferees(o, func(outcome Outcome) bool { return outcome != Failed })
		if opinion != outcomes.WouldNotAccept || err != nil {
			return false, err
		}
	}
	return true, nil
}

// askReferees says whether any of them gives a call a better outcome. It runs in the call's turn,
// on the state that the call met, and stores nothing. An error is the host's trouble.
func (m *Machine) askReferees(o *order, better func(Outcome) bool) (outcomes.Opinion, error) {
	w, opinion := m.workers[0], outcomes.CannotRun
	for i, v := range m.Catalog().Referees() {
		if outcome, err := w.runUnder(&w.referees[i], v.Number, o); err != nil || better(outcome) {
			return outcomes.WouldAccept, err
		}
		opinion = outcomes.WouldNotAccept
	}
	return opinion, nil
}

// runUnder runs a call under an earlier version with the same layouts, and throws the execution away.
func (w *worker) runUnder(r *runner, version uint32, o *order) (Outcome, error) {
	if err := r.open(w.m, w.upgrades, version); err != nil {
		return Refused, err
	}
	position, ok := r.methods[string(o.method)]
	if !ok {
		return Refused, nil
	}
	w.recorder.Begin(w.table.Pending())
	w.tx.reset(w, w.recorder, o, new(execution))
	w.tx.bind(version)
	result, err := r.instance.Call(position, o.by, o.args, o.time, &w.tx)
	w.tx.bind(w.upgrades.active().Number)
	switch {
	case err != nil:
		err = w.interrupted(err)
		return w.tx.outcome, err
	case result.Outcome == sandbox.Failed:
		return Failed, nil
	case release.OnlyNewFailuresCount.At(w.upgrades.level) && int64(len(result.Reply)) > w.upgrades.limits.ReplyBytes:
		return Failed, nil
	case result.Outcome == sandbox.Declined:
		return Declined, nil
	}
	return OK, nil
}

func (w *worker) closeReferees() {
	for i := range w.referees {
		w.referees[i].close()
	}
}
