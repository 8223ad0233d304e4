package machine

import (
	"time"

	"example.com/rulebook/internal/machine/table"
)

// Clocks (prototype) divides the time of the machine's goroutine. More cores shorten only Execute, Commit and Convert.
type Clocks struct {
	Plan, Clear, Turn, Sweep, CommitAlone time.Duration
	Execute, Commit, Convert              time.Duration
	Parse, Detect, Answer, Fold           time.Duration
	Fast, Suspects, Again                 int                  // calls
	Now                                   func() time.Duration // nil turns them off
	last                                  time.Duration
}

func (c *Clocks) lap(into *time.Duration) {
	if c.Now == nil {
		return
	}
	now := c.Now()
	if into != nil {
		*into += now - c.last
	}
	c.last = now
}

func (m *Machine) timedConversion(r table.Record) (table.Conversion, error) {
	m.Clocks.lap(&m.Clocks.Sweep)
	defer m.Clocks.lap(&m.Clocks.Convert)
	return m.workers[0].conversion(r)
}
