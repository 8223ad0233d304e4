package machine

import (
	"bytes"
	"fmt"
	"math"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/release"
)

// limitError stops rules that go beyond a limit.
type limitError struct{ reason, detail string }

func (e *limitError) Error() string { return e.detail }

func beyond(reason, format string, args ...any) error {
	return &limitError{reason, fmt.Sprintf(format, args...)}
}

// transaction is the records as one call sees them. Its writes wait here until
// the call has succeeded, so a call that has not leaves no trace.
type transaction struct {
	*execution
	worker  *worker
	method  []byte
	touched []touched
	byKey   map[string]int // positions of the touched records after the first few
	arena   []byte         // their keys and values
	// These are in bytes of Limits.StateBytes.
	growth, converted int64 // by the call's own writes, and by conversions
	added             int   // records that it has made, less those that it has deleted
}

// touched is a record, or the lack of one, as the call has left it so far.
type touched struct {
	key, value     []byte
	found, written bool
	converted      bool
	grown          int64       // by that
	conversion     []byte      // the record in the active layout, before the call wrote it
	access         int         // the recorder's number for it
	stuck          *stuckError // if its conversion failed, and the call has not written it
}

// noRoom is what a call needs if it adds no bytes. It runs however full the state is.
const noRoom = math.MinInt64

// fewRecords are quicker to search than to look up.
const fewRecords = 8

func (tx *transaction) reset(w *worker, o *order, e *execution) {
	*e = execution{needs: noRoom}
	*tx = transaction{execution: e, worker: w, method: o.method, touched: tx.touched[:0], arena: tx.arena[:0]}
}

// touch returns the position of a key's record. Every key counts against the limit,
// whether or not its record needs converting, so that no call can tell where the sweep is.
func (tx *transaction) touch(key []byte) (int, error) {
	for i := range min(len(tx.touched), fewRecords) {
		if bytes.Equal(tx.touched[i].key, key) {
			return i, nil
		}
	}
	if i, ok := tx.byKey[string(key)]; ok {
		return i, nil
	}
	i := len(tx.touched)
	if most := tx.worker.upgrades.limits.Touches; int64(i) == most {
		return 0, beyond(protocol.TooManyRecords, "one command may touch at most %d records", most)
	}
	r, err := tx.read(key)
	if err != nil {
		return 0, err
	}
	if i == fewRecords {
		tx.byKey = map[string]int{}
	}
	if tx.byKey != nil {
		tx.byKey[string(key)] = i
	}
	tx.touched = append(tx.touched, r)
	return i, nil
}

// read returns a record in the active layout, converting it first if need be.
func (tx *transaction) read(key []byte) (touched, error) {
	w := tx.worker
	record, found, access := w.recorder.Get(key)
	r := touched{key: tx.hold(key), value: record.Value, found: found, access: access}
	if g := w.upgrades.migration; !found || g == nil || record.Layout == g.To {
		return r, nil
	}
	c, err := w.conversion(record)
	if err != nil {
		return r, err
	}
	if stuck, ok := c.Stuck.(*stuckError); ok {
		r.stuck = stuck
		return r, nil
	}
	r.grown = int64(len(c.Value) - len(r.value))
	tx.converted += r.grown
	r.value = tx.hold(c.Value)
	r.converted, r.conversion = true, r.value
	return r, nil
}

// refuseStuck ends a call that needs a stuck record.
func (tx *transaction) refuseStuck(stuck *stuckError) error {
	tx.worker.report(stuck.method(), stuck.reason, stuck.printed)
	return stuck
}

// Get implements sandbox.Records.
func (tx *transaction) Get(key []byte) ([]byte, bool, error) {
	i, err := tx.touch(key)
	if err != nil {
		return nil, false, err
	}
	if stuck := tx.touched[i].stuck; stuck != nil {
		return nil, false, tx.refuseStuck(stuck)
	}
	return tx.touched[i].value, tx.touched[i].found, nil
}

// Put implements sandbox.Records.
func (tx *transaction) Put(key, value []byte) error {
	limits := &tx.worker.upgrades.limits
	if len(key) == 0 || int64(len(key)) > limits.KeyBytes {
		return beyond(protocol.BadKey, "a key has %d bytes, and must have 1 to %d", len(key), limits.KeyBytes)
	}
	if int64(len(value)) > limits.RecordBytes {
		return beyond(protocol.RecordTooLarge, "record %q has %d bytes, and the limit is %d", key, len(value), limits.RecordBytes)
	}
	return tx.write(key, value, true)
}

// Delete implements sandbox.Records.
func (tx *transaction) Delete(key []byte) error { return tx.write(key, nil, false) }

func (tx *transaction) write(key, value []byte, present bool) error {
	i, err := tx.touch(key)
	if err != nil || !present && !tx.touched[i].found {
		return err
	}
	r := &tx.touched[i]
	// From level 3 on, a call may replace or delete a stuck record that it has not read. It would have done the same to a converted one.
	if r.stuck != nil && !release.ReplaceableStuckRecords.At(tx.worker.upgrades.level) {
		return tx.refuseStuck(r.stuck)
	}
	tx.added += int(flag(present)) - int(flag(r.found))
	tx.growth -= r.size()
	r.value, r.found, r.written, r.stuck = tx.hold(value), present, true, nil
	tx.growth += r.size()
	return nil
}

// size returns what the record counts against Limits.StateBytes.
func (r *touched) size() int64 {
	if !r.found {
		return 0
	}
	return int64(len(r.key)+len(r.value)) + recordOverhead
}

// hold returns a copy of b that lasts until the next reset.
func (tx *transaction) hold(b []byte) []byte {
	tx.arena = append(tx.arena, b...)
	return tx.arena[len(tx.arena)-len(b):]
}

// roomNeeded returns how much the state must have left for the call's writes to be kept.
func (tx *transaction) roomNeeded() int64 {
	if tx.growth <= 0 {
		return noRoom
	}
	return tx.growth + tx.converted + tx.worker.upgrades.withheld(tx.added > 0)
}

// fitConversions drops the call's conversions if they would overdraw the quota too far. It refuses the call if its writes need those.
func (tx *transaction) fitConversions(room int64) {
	if tx.conversionsFit(room) {
		return
	}
	tx.dropConversions(func(r *touched) bool { return !r.written || tx.outcome != OK })
	if tx.conversionsFit(room) {
		return
	}
	*tx.execution = execution{}
	tx.refuseForNow(protocol.StateFull, "%s", tx.worker.upgrades.whyOverdrawn())
	tx.dropConversions(func(*touched) bool { return true })
}

func (tx *transaction) conversionsFit(room int64) bool {
	growth := tx.converted
	if tx.outcome == OK {
		growth += min(tx.growth, 0) // so that deletes go on
	}
	needs := tx.worker.upgrades.roomToConvert(growth, tx.worker.upgrades.ceiling.Records)
	if needs <= room {
		tx.needs = max(tx.needs, needs)
	}
	return needs <= room
}

func (tx *transaction) dropConversions(drops func(*touched) bool) {
	for i := range tx.touched {
		if r := &tx.touched[i]; r.converted && drops(r) {
			r.converted, tx.converted = false, tx.converted-r.grown
		}
	}
}

// end records the call's writes if it succeeded. Its conversions stay whatever became of it, if they fit, since no command can tell.
func (tx *transaction) end(inTurn bool) {
	w := tx.worker
	for i := range tx.touched {
		switch r := &tx.touched[i]; {
		case !r.written || tx.outcome != OK:
			if r.converted {
				w.recorder.Put(r.access, r.conversion, w.upgrades.layout())
			}
		case !r.found:
			w.recorder.Delete(r.access)
		case inTurn: // a fault in an optimistic execution might be thrown away
			w.recorder.Put(r.access, w.m.faults.tamper(r.value), w.upgrades.layout())
		default:
			w.recorder.Put(r.access, r.value, w.upgrades.layout())
		}
	}
	tx.accesses = w.recorder.End()
}
