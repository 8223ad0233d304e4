//go:build faults

package apply

import (
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/loop"
)

// Tamper lets a test damage the state machine, if there is one. It only asks
// for a turn on the machine lane.
func (a *Applier) Tamper(damage func(*machine.Machine)) {
	a.cfg.Loop.Do(loop.MachineLane, func() func() {
		if m := a.executor.machine; m != nil {
			damage(m)
		}
		return nil
	})
}
