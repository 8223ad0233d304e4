package machine

import (
	"fmt"
	"slices"

	"example.com/rulebook/api/protocol"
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
	g := w.upgrades.migration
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
	r, found := w.records.Get(key)
	if !found || r.Layout != w.upgrades.migration.From {
		return nil // only in an attempt, after another that converted it
	}
	result, err := w.convert(r)
	if w.task.fuel = result.Fuel; result.Outcome != sandbox.OK {
		w.task.answer.Outcome = Failed
	}
	return err
}

// convert replaces a record, if all goes well, with a pure function of that
// record and of what the migration fixed at its start.
func (w *worker) convert(r table.Record) (sandbox.Result, error) {
	g := w.upgrades.migration
	if err := w.open(&w.converter, g.Version); err != nil {
		return sandbox.Result{}, err
	}
	result, err := w.converter.instance.Convert(r.Key, r.Value, g.StartedAt)
	if err != nil {
		w.converter.close()
		// Not wrapped, lest it pass for an error in the arguments of the call that touched the record.
		return result, fmt.Errorf("converting record %q: %v", r.Key, err)
	}
	if int64(len(result.Reply)) > w.limits.RecordBytes {
		result.Outcome, result.Reason = sandbox.Failed, protocol.RecordTooLarge
	}
	if result.Outcome == sandbox.OK {
		w.records.Put(table.Record{Key: r.Key, Value: result.Reply, Layout: g.To})
	} else {
		w.report(fmt.Sprintf("conversion of %q", r.Key), result.Reason, result.Printed)
	}
	return result, nil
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
