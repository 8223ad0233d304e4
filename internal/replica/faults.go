//go:build faults

package replica

import "example.com/rulebook/internal/machine"

// Tamper lets a test damage the state machine, if there is one. It only asks
// the World for a turn on the machine lane.
func (r *Replica) Tamper(damage func(*machine.Machine)) {
	r.World.Do(MachineLane, func() func() {
		if m := r.executor.machine; m != nil {
			damage(m)
		}
		return nil
	})
}
