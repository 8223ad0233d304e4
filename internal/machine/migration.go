package machine

import (
	"errors"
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

var errUnconverted = errors.New("the sweep has yet to convert a record; try again later")

// touch returns a record, unless it is still in the old layout.
func (w *worker) touch(key []byte) (value []byte, found bool, err error) {
	r, found := w.records.Get(key)
	if g := w.upgrades.migration; found && g != nil && r.Layout != g.To {
		return nil, false, errUnconverted
	}
	return r.Value, found, nil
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
		result.Outcome, result.Reason = sandbox.Failed, RecordTooLarge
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
