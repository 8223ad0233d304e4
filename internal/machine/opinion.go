package machine

import (
	"example.com/rulebook/internal/machine/outcomes"
	"example.com/rulebook/internal/sandbox"
)

// secondOpinion says what the rules that a rollback would bring back make of a call that has been declined.
// It runs in the call's turn, on the state that the call met, and stores nothing. An error is the host's trouble.
func (m *Machine) secondOpinion(o *order) (outcomes.Opinion, error) {
	v, obstacle := m.Catalog().Previous()
	if obstacle != nil {
		return outcomes.CannotRun, nil
	}
	if accepts, err := m.workers[0].wouldAccept(v.Number, o); !accepts {
		return outcomes.WouldNotAccept, err
	}
	return outcomes.WouldAccept, nil
}

// wouldAccept runs a call under an earlier version with the same layouts, and throws the execution away.
func (w *worker) wouldAccept(version uint32, o *order) (bool, error) {
	if err := w.previous.open(w.m, w.upgrades, version); err != nil {
		return false, err
	}
	position, ok := w.previous.methods[string(o.method)]
	if !ok {
		return false, nil
	}
	w.recorder.Begin(w.table.Pending())
	w.tx.reset(w, w.recorder, o, new(execution))
	w.tx.bind(version)
	result, err := w.previous.instance.Call(position, o.by, o.args, o.time, &w.tx)
	w.tx.bind(w.upgrades.active().Number)
	if err != nil {
		return false, w.interrupted(err)
	}
	return result.Outcome == sandbox.OK, nil
}
