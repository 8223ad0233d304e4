//go:build faults

package replica

import "example.com/rulebook/internal/machine"

// Tamper lets a test damage the state machine, if there is one.
func (r *Replica) Tamper(damage func(*machine.Machine)) { r.applier.Tamper(damage) }
