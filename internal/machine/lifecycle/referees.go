package lifecycle

import (
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/release"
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
// Its probation is then still running, or would begin again if a later probation brought its rules back.
func (c *Catalog) Unproven(v *Version) bool {
	return v.Probation.Verdict == protocol.ProbationRunning || c.unproven(v)
}

// unproven reports whether a version's probation was cut short, and too few calls have run since to have completed it.
// Rules that failed their probation and stayed active, although the rules before could have returned, are unproven too.
// They remain so until they pass a probation, or an operator accepts them.
func (c *Catalog) unproven(v *Version) bool {
	if !release.ProbationOutlastsUpgrades.At(c.Level) {
		return false
	}
	first, cutShort := c.firstToRun(v), v.Probation.Verdict == protocol.ProbationCutShort
	if v.Probation.Verdict == protocol.ProbationFailed || cutShort && first.Probation.Verdict == protocol.ProbationFailed {
		_, obstacle := c.before(v) // If there is one, they stayed only because there was no way back.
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

// ProvenReferee returns the last of the referees, or nil if even that is unproven.
func (c *Catalog) ProvenReferee() *Version {
	referees := c.Referees()
	if len(referees) == 0 {
		return nil
	}
	oldest := referees[len(referees)-1]
	discredited := oldest.Probation.Verdict == protocol.ProbationFailed && c.provenRepeat(oldest) == nil
	if !c.unproven(oldest) && !discredited {
		return oldest
	}
	return nil
}
