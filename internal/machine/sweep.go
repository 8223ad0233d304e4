package machine

import (
	"slices"

	"example.com/rulebook/internal/table"
)

// Beside the replicated limits, these bound a sweep step. Changing them changes results.
const (
	looksPerRecord = 16      // records that it may pass over, for each that it may convert
	stepBytes      = 2 << 20 // of old records
)

// step is the stretch of the table that a sweep step is planned to pass.
type step struct {
	after, last []byte // the keys before it, and at its end
	bounded     bool   // by a limit, and not by the end of the table
	keys        []byte // the bytes of its tasks' keys
}

func (m *Machine) sweeping() bool { return m.Catalog().Sweeping() }

// planStep makes a task of each of the next records in the old layout. How far it
// gets depends only on the records, in their order, and never on the table's partitions.
func (m *Machine) planStep(records uint32) *step {
	if !m.sweeping() {
		return nil
	}
	most := int(m.limits.SweepRecords)
	if records > 0 {
		most = min(most, int(records))
	}
	s, old := m.nextStep(), m.upgrades.migration.From
	looks, bytes := most*looksPerRecord, 0
	m.table.Scan(s.after, func(r table.Record) bool {
		if r.Layout == old {
			s.keys = append(s.keys, r.Key...)
			m.tasks = append(m.tasks, task{key: s.keys[len(s.keys)-len(r.Key):], conversion: true})
			most, bytes = most-1, bytes+len(r.Key)+len(r.Value)
		}
		looks--
		s.last, s.bounded = append(s.last[:0], r.Key...), looks == 0 || most == 0 || bytes >= stepBytes
		return !s.bounded
	})
	return s
}

// nextStep starts a step where the run's last one ends, or else at the cursor.
func (m *Machine) nextStep() *step {
	n := len(m.steps)
	if m.steps = slices.Grow(m.steps, 1)[:n+1]; m.steps[n] == nil {
		m.steps[n] = new(step)
	}
	s := m.steps[n]
	if n == 0 {
		s.after = append(s.after[:0], m.upgrades.migration.cursor...)
	} else {
		s.after = append(s.after[:0], m.steps[n-1].last...)
	}
	s.last, s.bounded, s.keys = append(s.last[:0], s.after...), false, s.keys[:0]
	return s
}

// stillFits reports whether planning a step now, after the run's earlier commands, would give the same.
func (m *Machine) stillFits(s *step) bool {
	if s == nil || !m.sweeping() {
		return true
	}
	var last []byte
	if s.bounded {
		last = s.last
	}
	return string(s.after) == m.upgrades.migration.cursor && !m.records.Reshapes(s.after, last)
}

// sweep takes one step. Its conversions count in order until the fuel is spent,
// however many the workers have attempted.
func (m *Machine) sweep(s *step, tasks []task) error {
	if s == nil || !m.sweeping() {
		return nil
	}
	g, fuel := *m.upgrades.migration, m.limits.SweepFuel
	g.cursor = string(s.last)
	for i := range tasks {
		t := &tasks[i]
		if i%prefetchRun == 0 && t.strand == nil {
			m.prefetchRecords(tasks[i:min(i+prefetchRun, len(tasks))])
		}
		if err := m.complete(t); err != nil {
			return err
		}
		if t.answer.Outcome != OK {
			g.addStuck(t.key)
		}
		if fuel -= t.fuel; fuel <= 0 {
			g.cursor = string(t.key)
			break
		}
	}
	if g.Left = m.unconverted(); g.Left == 0 {
		m.endMigration()
		return nil
	}
	g.Swept = g.Left == g.Stuck
	u := *m.upgrades
	u.migration = &g
	m.publish(u)
	return nil
}
