package apply

import (
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/loop"
)

// Scan looks for entries that are due, between two turns of the machine lane. It passes the result to then, on the loop.
func (a *Applier) Scan(s machine.Scan, then func(machine.Found)) {
	era := a.era
	a.cfg.Loop.Do(loop.MachineLane, func() func() {
		m := a.executor.machine
		if m == nil {
			return func() { then(machine.Found{}) }
		}
		found := m.Scan(s)
		contents, chain := m.Contents(), m.Chain()
		return func() {
			if era == a.era && a.Head().Hash == chain { // no rewind has come between
				a.Head().Contents = contents
			}
			then(found)
		}
	})
}

// StuckTimers passes the result of machine.StuckTimers to then, on the loop. It is not ok if there is no state.
func (a *Applier) StuckTimers(from uint32, then func(stuck []status.StuckTimer, next uint32, ok bool)) {
	a.cfg.Loop.Do(loop.MachineLane, func() func() {
		m := a.executor.machine
		if m == nil {
			return func() { then(nil, 0, false) }
		}
		stuck, next := m.StuckTimers(from)
		return func() { then(stuck, next, true) }
	})
}
