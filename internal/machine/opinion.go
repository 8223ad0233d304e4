package machine

import (
	"math"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/outcomes"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sandbox"
)

// Referees returns the versions that a probation asks whether the new rules are to blame for a call. The first is the one
// that a rollback would bring back. If that is unproven, it may share the flaw, so the latest proven one is asked too.
// Rules that were proven, and have only been activated again, are their own referee.
func (c *Catalog) Referees() []*Version {
	if same := c.provenRepeat(c.Active()); same != nil && c.Active().Probation.Verdict == protocol.ProbationRunning {
		return []*Version{same}
	}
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

// provenRepeat returns the latest proven version that a later one repeats, with no other rules between them, or nil.
func (c *Catalog) provenRepeat(later *Version) *Version {
	if !release.OnlyNewFailuresCount.At(c.Level) {
		return nil
	}
	for n := later.Number - 1; c.Repeats(n, later.Module); n-- {
		switch v := &c.Versions[n-1]; v.Probation.Verdict {
		case "", protocol.ProbationPassed, protocol.ProbationOverruled:
			return v
		}
	}
	return nil
}

// Unproven reports whether a version has yet to pass its probation.
// That runs, or would begin again if a later probation brought its rules back.
func (c *Catalog) Unproven(v *Version) bool {
	return v.Probation.Verdict == protocol.ProbationRunning || c.unproven(v)
}

// unproven reports whether a version's probation was cut short, and too few calls have run since to have completed it.
// Rules that failed theirs and stayed, though the rules before could have returned, are unproven too,
// until they pass one or an operator accepts them.
func (c *Catalog) unproven(v *Version) bool {
	if !release.ProbationOutlastsUpgrades.At(c.Level) {
		return false
	}
	first, cutShort := c.firstToRun(v), v.Probation.Verdict == protocol.ProbationCutShort
	if v.Probation.Verdict == protocol.ProbationFailed || cutShort && first.Probation.Verdict == protocol.ProbationFailed {
		_, obstacle := c.before(v) // with which they stayed for want of a way back
		return obstacle == nil && c.provenRepeat(v) == nil
	}
	if !cutShort || first.Probation.Verdict != protocol.ProbationCutShort {
		return false
	}
	var calls uint64
	for i := first.Number - 1; i < c.Active().Number-1; i++ {
		calls += uint64(c.Versions[i].Probation.Calls - c.Versions[i].Probation.Discounted)
	}
	return calls < uint64(v.Probation.Window)
}

// secondOpinion says what the referees make of a call that has been declined.
func (m *Machine) secondOpinion(o *order) (outcomes.Opinion, error) {
	return m.askReferees(o, func(outcome Outcome) bool { return outcome == OK })
}

// provenReferee returns the last of the referees, or nil if even that is unproven.
func (c *Catalog) provenReferee() *Version {
	referees := c.Referees()
	if len(referees) == 0 {
		return nil
	}
	if oldest := referees[len(referees)-1]; !c.unproven(oldest) && (oldest.Probation.Verdict != protocol.ProbationFailed || c.provenRepeat(oldest) != nil) {
		return oldest
	}
	return nil
}

// askReferees says whether any of them gives a call a better outcome. It runs in the call's turn,
// on the state that the call met, and stores nothing. An error is the host's trouble.
func (m *Machine) askReferees(o *order, better func(Outcome) bool) (outcomes.Opinion, error) {
	w, opinion := m.workers[0], outcomes.CannotRun
	for i, v := range m.Catalog().Referees() {
		if outcome, err := w.runUnder(&w.referees[i], v.Number, o, w.recorder); err != nil || better(outcome) {
			return outcomes.WouldAccept, err
		}
		opinion = outcomes.WouldNotAccept
	}
	return opinion, nil
}

// runUnder runs a call under an earlier version with the same layouts, and leaves its writes in the transaction.
func (w *worker) runUnder(r *runner, version uint32, o *order, entries store) (Outcome, error) {
	if err := r.open(w.m, w.upgrades, version); err != nil {
		return Refused, err
	}
	w.recorder.Begin(w.table.Pending())
	w.tx.reset(w, entries, o, new(execution))
	position, ok := r.methods[string(o.method)]
	if !ok {
		return Refused, nil
	}
	w.tx.bind(version)
	records := sandbox.Records(&w.tx)
	if castsShadows(w.upgrades.level) {
		w.reads = readNoter{&w.tx, map[string]tableSet{}}
		records = &w.reads
	}
	result, err := r.instance.Call(position, o.by, o.args, o.time, records)
	w.tx.bind(w.upgrades.active().Number)
	switch {
	case err != nil:
		if err = w.interrupted(err); err != nil {
			r.close()
		}
		return w.tx.outcome, err
	case release.OnlyNewFailuresCount.At(w.upgrades.level):
		w.conclude(&result, math.MaxInt64)
		return w.tx.outcome, nil
	case result.Outcome == sandbox.Failed:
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
