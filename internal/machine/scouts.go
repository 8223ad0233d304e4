package machine

import (
	"runtime"

	"example.com/rulebook/internal/machine/crew"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/sandbox"
)

// scouts convert records ahead of the sweep. Unlike the workers they are not tied to a run,
// so they go on between batches, and a step seldom has to wait for them.
type scouts struct {
	crew      *crew.Crew          // its first worker is the machine's goroutine, which takes no part
	instances []*sandbox.Instance // of each worker, made when it first needs one

	sweep     *table.Sweep // nil while no migration runs
	converter converter    // that it was begun for
}

// newScouts returns one for every two workers.
func newScouts(workers int) scouts {
	c := crew.New(1 + workers/2)
	return scouts{crew: c, instances: make([]*sandbox.Instance, c.Size())}
}

// followMigration gives the table a sweep that suits the migration, if one runs.
func (m *Machine) followMigration() {
	s, c := &m.scouts, m.upgrades.converter()
	if c == s.converter {
		return
	}
	if s.endSweep(); m.upgrades.migration == nil {
		return
	}
	s.sweep, s.converter = m.table.BeginSweep(c.from, c.to), c
	if s.crew.Size() == 1 {
		return
	}
	// If the trouble is real, a step meets it again.
	if program, err := m.load(m.upgrades, m.upgrades.migration.Version); err == nil {
		sweep, limits := s.sweep, m.upgrades.limits
		s.crew.Start(1, func(i int) bool { return s.prepare(i, sweep, program, c, &limits) })
	}
}

func (s *scouts) prepare(i int, sweep *table.Sweep, program *sandbox.Program, c converter, limits *Limits) bool {
	if s.instances[i] == nil {
		var err error
		if s.instances[i], err = program.ExtraInstance(); err != nil {
			return false
		}
	}
	defer runtime.Gosched() // lest commands wait for a processor until the scouts have run out of work
	return sweep.Prepare(func(r table.Record) (table.Conversion, error) {
		conversion, err := c.convert(s.instances[i], r, limits)
		if err != nil {
			s.close(i)
		}
		return conversion, err
	}, limits.SweepFuel)
}

// sendAhead has the scouts prepare what lies after a key.
func (s *scouts) sendAhead(after []byte) {
	if s.crew.Size() > 1 && s.sweep.Lend(after) {
		s.crew.Wake(s.crew.Size())
	}
}

func (s *scouts) endSweep() {
	if s.sweep == nil {
		return
	}
	s.sweep.End()
	s.crew.Stop()
	for i := range s.instances {
		s.close(i)
	}
	s.sweep, s.converter = nil, converter{}
}

func (s *scouts) close(i int) {
	if s.instances[i] != nil {
		s.instances[i].Close()
		s.instances[i] = nil
	}
}
