package machine

import (
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/release"
)

// This file says what becomes of a call whose steps would overdraw the quota too far.

// fitSteps refuses such a call, and drops its steps. Nothing may rest on a step that is not stored, since a repair could change it.
// An error is the host's trouble.
func (w *worker) fitSteps(o *order, overlay *table.Overlay, room int64) error {
	tx := &w.tx
	if tx.converted == 0 || tx.stepsFit(room) {
		return nil
	}
	catchingUp := tx.outcome == Refused && tx.reason == protocol.CatchingUp
	if !release.AnswersRestOnStoredSteps.At(tx.catalog.Level) {
		tx.dropSteps(func(r *touched) bool { return !r.written || tx.outcome != OK })
		if !tx.wake && !catchingUp && tx.stepsFit(room) {
			return nil
		}
	} else if catchingUp && !tx.wake && !tx.readOnly {
		// A delete keeps its steps, since it could never reach its key if each try began afresh.
		if deletes, err := w.wouldMakeRoom(o, overlay, room); err != nil {
			return err
		} else if deletes {
			return w.attempt(o, overlay, room, tx.execution)
		}
	}
	*tx.execution = execution{wake: tx.wake, steps: tx.steps}
	tx.refuseForNow(protocol.StateFull, "%s", tx.catalog.WhyOverdrawn())
	tx.dropSteps(func(*touched) bool { return true })
	return nil
}

// wouldMakeRoom tries a call on its keys as they may be once they have caught up, and reports whether it takes away what their steps have added.
func (w *worker) wouldMakeRoom(o *order, overlay *table.Overlay, room int64) (bool, error) {
	tx := &w.tx
	tx.hasty = true
	err := w.attempt(o, overlay, room, tx.execution)
	tx.hasty, w.failures = false, nil
	unknown := slices.ContainsFunc(tx.touched, func(r touched) bool { return tx.unreadable(&r) && !r.Empty() })
	return tx.outcome == OK && !unknown && tx.stepsFit(room), err
}

// passOverSteps lets a hasty call use an entry that is catching up. Rows in an old layout read as blank ones.
// Otherwise each timer that is still due runs once, as if it were due now, since the call may be declined until then.
func (tx *transaction) passOverSteps(r *touched) error {
	c, s := tx.catalog, &tx.worker.settler
	if r.stopped = nil; tx.unreadable(r) {
		for i := range r.Rows {
			r.Rows[i].Value = nil
		}
		return nil
	}
	for range len(r.Timers) {
		t, at, found := c.NextTimer(&r.Entry, c.Now(tx.time))
		if !found || c.HoldsTimers() || s.spent >= 2*catchUpFuel {
			break
		}
		t.Due = tx.time
		if err := s.runTimer(r.key, &r.Entry, t, at.Version, c.TimerCode(t.ID, at.Version, false)); err != nil {
			return err
		}
	}
	return nil
}

func (tx *transaction) unreadable(r *touched) bool {
	return r.size > 0 && r.stamp != tx.catalog.Stamp && tx.catalog.Converting()
}

func (tx *transaction) stepsFit(room int64) bool {
	growth := tx.converted
	if tx.outcome == OK {
		growth += min(tx.growth, 0) // so that deletes go on
	}
	needs := tx.catalog.RoomToConvert(growth, tx.catalog.Ceiling.Records)
	if needs <= room {
		tx.needs = max(tx.needs, needs)
	}
	return needs <= room
}

func (tx *transaction) dropSteps(drops func(*touched) bool) {
	for i := range tx.touched {
		if r := &tx.touched[i]; r.changed && drops(r) {
			r.changed, tx.converted = false, tx.converted-r.grown
		}
	}
}
