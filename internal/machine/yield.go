package machine

import (
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/entry"
)

// A yield is how many steps the background has lately run for each entry that it settled. The leader divides its pace
// by that. It is 30 if daily timers are a month overdue, and 0 for a conversion that emits nothing. It is not replicated state.
type yield float64

type yields struct {
	wake, sweep yield
	stamp       uint32 // of the pass that was last swept
}

// add takes the steps of a command that has settled so many entries.
func (y *yield) add(steps int, entries uint64) {
	const memory = 32 // entries
	*y = (*y*memory + yield(steps)) / yield(entries+memory)
}

func countSteps(log entry.Log) (n int) {
	for range log.Steps() {
		n++
	}
	return n
}

// sweepYield guesses until the running pass has had its first step.
func (m *Machine) sweepYield() yield {
	c := m.catalog
	if m.yields.stamp == c.Stamp {
		return m.yields.sweep
	}
	return yield(codec.Flag(!c.Plain() || c.Active().Description.HasParts()))
}

func (m *Machine) measuredSweep(records uint32) (entry.Log, error) {
	m.yields.sweep, m.yields.stamp = m.sweepYield(), m.catalog.Stamp
	left := m.unconverted()
	log, err := m.sweep(records)
	m.yields.sweep.add(countSteps(log), left-m.unconverted())
	return log, err
}
