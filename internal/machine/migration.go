package machine

import (
	"fmt"
	"slices"

	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/table"
)

// migration is immutable once published.
//
// The sweep passes through the records in the table's order. Every record up to
// the cursor that is still in the old layout is stuck, and has been counted. A
// record beyond it that will be stuck refuses commands all the same, since they
// try its conversion; but only the sweep counts, so none is counted twice.
type migration struct {
	Migration
	cursor string // the last key that the sweep passed; empty at the start
}

// unconverted returns the number of records in the old layout.
func (m *Machine) unconverted() uint64 {
	if m.upgrades.migration == nil {
		return 0
	}
	return m.records.Count(m.upgrades.migration.From)
}

// stuckError says that a record's conversion failed.
type stuckError struct {
	key, reason string
	to          uint32
}

func (e *stuckError) Error() string {
	return fmt.Sprintf("record %q cannot be converted to layout %d (%s); it is intact, and can be used again after a repair", e.key, e.to, e.reason)
}

// touch returns a record in the active layout, converting it first if need be.
// The conversion stays whatever becomes of the command, since no command can tell.
func (w *worker) touch(key []byte) (value []byte, found bool, err error) {
	r, found := w.records.Get(key)
	g := w.m.upgrades.migration
	if !found || g == nil || r.Layout == g.To {
		return r.Value, found, nil
	}
	result, err := w.convert(r)
	if err != nil {
		return nil, false, err
	}
	if result.Outcome != sandbox.OK {
		return nil, false, &stuckError{string(key), result.Reason, g.To}
	}
	return w.tx.hold(result.Reply), true, nil
}

// sweep converts one record for a sweep step.
func (w *worker) sweep(key []byte) error {
	r, _ := w.records.Get(key)
	result, err := w.convert(r)
	if w.task.fuel = result.Fuel; result.Outcome != sandbox.OK {
		w.task.answer.Outcome = Failed
	}
	return err
}

// convert replaces a record, if all goes well, with a pure function of that
// record and of what the migration fixed at its start.
func (w *worker) convert(r table.Record) (sandbox.Result, error) {
	g := w.m.upgrades.migration
	if err := w.m.open(&w.converter, g.Version); err != nil {
		return sandbox.Result{}, err
	}
	result, err := w.converter.instance.Convert(r.Key, r.Value, g.StartedAt)
	if err != nil {
		w.converter.close()
		// Not wrapped, lest it pass for an error in the arguments of the call that touched the record.
		return result, fmt.Errorf("converting record %q: %v", r.Key, err)
	}
	if int64(len(result.Reply)) > w.m.limits.RecordBytes {
		result.Outcome, result.Reason = sandbox.Failed, RecordTooLarge
	}
	if result.Outcome == sandbox.OK {
		w.records.Put(table.Record{Key: r.Key, Value: result.Reply, Layout: g.To})
	} else {
		w.report(fmt.Sprintf("conversion of %q", r.Key), result.Reason, result.Printed)
	}
	return result, nil
}

// Beside the replicated limits, these bound a sweep step. Changing them changes results.
const (
	looksPerRecord = 16      // records that it may pass over, for each that it may convert
	stepBytes      = 2 << 20 // of old records
)

// step holds the keys of one sweep step.
type step struct {
	keys  [][]byte
	arena []byte // their bytes
	last  []byte // the last key that gather passed
}

// gather finds the next records of the old layout. How far it gets depends only
// on the records, in their order, and never on the table's partitions.
func (s *step) gather(records *table.Table, g *migration, most int) {
	s.keys, s.arena, s.last = s.keys[:0], s.arena[:0], append(s.last[:0], g.cursor...)
	looks, bytes := most*looksPerRecord, 0
	records.Scan([]byte(g.cursor), func(r table.Record) bool {
		if r.Layout == g.From {
			s.arena = append(s.arena, r.Key...)
			s.keys = append(s.keys, s.arena[len(s.arena)-len(r.Key):])
			bytes += len(r.Key) + len(r.Value)
		}
		s.last = append(s.last[:0], r.Key...)
		looks--
		return looks > 0 && len(s.keys) < most && bytes < stepBytes
	})
}

// sweep takes one step. Its conversions count in order until the fuel is spent,
// however many the workers have attempted.
func (m *Machine) sweep(records uint32) error {
	if m.upgrades.migration == nil || m.upgrades.migration.Swept {
		return nil
	}
	g, s := *m.upgrades.migration, &m.step
	most := m.limits.SweepRecords
	if records > 0 {
		most = min(most, int64(records))
	}
	s.gather(m.table, &g, int(most))
	g.cursor = string(s.last)
	fuel := m.limits.SweepFuel
	m.attemptConversions(s.keys)
	for i := range m.tasks {
		t := &m.tasks[i]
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

func (g *migration) addStuck(key []byte) {
	if g.Stuck++; len(g.StuckKeys) < MaxStuckKeys {
		g.StuckKeys = append(slices.Clip(g.StuckKeys), string(key))
	}
}

// endMigration records that the command being applied left no record in the old layout.
func (m *Machine) endMigration() {
	u := *m.upgrades
	versions := slices.Clone(u.versions)
	for i := len(versions) - 1; versions[i].Description.Layout == u.migration.To; i-- {
		starter := versions[i-1].Description.Layout != u.migration.To
		if v := &versions[i]; starter || v.Repair {
			v.MigratedAt = m.index + 1
		}
	}
	u.migration = nil
	u.setVersions(versions, u.modules)
	m.publish(u)
}
