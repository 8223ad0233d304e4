package machine

import (
	"math"

	"example.com/rulebook/internal/machine/level5"
	"example.com/rulebook/internal/machine/outcomes"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sandbox"
)

// secondOpinion says what the referees make of a call that has been declined.
func (m *Machine) secondOpinion(o *order) (outcomes.Opinion, error) {
	return m.askReferees(o, func(outcome Outcome) bool { return outcome == OK })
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
	if err := r.open(w.m, w.catalog, version); err != nil {
		return Refused, err
	}
	w.recorder.Begin(w.table.Pending())
	w.tx.reset(w, entries, o, new(execution))
	position, ok := r.method(o.Method)
	if !ok {
		return Refused, nil
	}
	w.tx.bind(version)
	records := sandbox.Records(&w.tx)
	if level5.CastsShadows(w.catalog.Level) {
		w.level5.reads = readNoter{&w.tx, map[string]level5.TableSet{}}
		records = &w.level5.reads
	}
	result, err := r.instance.Call(position, o.By, o.Args, o.time, records)
	w.tx.bind(w.catalog.Active().Number)
	switch {
	case err != nil:
		if err = w.interrupted(err); err != nil {
			r.close()
		}
		return w.tx.outcome, err
	case release.OnlyNewFailuresCount.At(w.catalog.Level):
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
