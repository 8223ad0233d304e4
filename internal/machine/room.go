package machine

import (
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/release"
)

// This file says what becomes of a call whose steps would overdraw the quota too far.

// fitSteps refuses such a call, and drops its steps. Nothing may rest on a step that is not stored, since a repair could change it.
func (tx *transaction) fitSteps(room int64) {
	if tx.converted == 0 || tx.stepsFit(room) {
		return
	}
	catchingUp := tx.outcome == Refused && tx.reason == protocol.CatchingUp
	if !release.AnswersRestOnStoredSteps.At(tx.upgrades.level) {
		tx.dropSteps(func(r *touched) bool { return !r.written || tx.outcome != OK })
		if !tx.wake && !catchingUp && tx.stepsFit(room) {
			return
		}
	} else if catchingUp && !tx.wake && !tx.readOnly {
		return // It may be a delete, which makes room, and could never reach its key if each try began afresh.
	}
	*tx.execution = execution{wake: tx.wake, steps: tx.steps}
	tx.refuseForNow(protocol.StateFull, "%s", tx.upgrades.whyOverdrawn())
	tx.dropSteps(func(*touched) bool { return true })
}

func (tx *transaction) stepsFit(room int64) bool {
	growth := tx.converted
	if tx.outcome == OK {
		growth += min(tx.growth, 0) // so that deletes go on
	}
	needs := tx.upgrades.roomToConvert(growth, tx.upgrades.ceiling.Records)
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
