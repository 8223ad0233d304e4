package machine

import (
	"bytes"
	"fmt"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/table"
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
	worker  *worker
	touched []touched
	byKey   map[string]int // positions of the touched records after the first few
	writes  []int          // positions of those that it wrote
	arena   []byte         // their keys and values
	growth  int64          // of stateBytes, if the writes are kept
}

// touched is a record, or the lack of one, as the call has left it so far.
type touched struct {
	key, value     []byte
	found, written bool
}

// fewRecords are quicker to search than to look up.
const fewRecords = 8

func (tx *transaction) reset(w *worker) {
	*tx = transaction{worker: w, touched: tx.touched[:0], writes: tx.writes[:0], arena: tx.arena[:0]}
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
	value, found, err := tx.worker.touch(key)
	if err != nil {
		return 0, err
	}
	if i == fewRecords {
		tx.byKey = map[string]int{}
	}
	if tx.byKey != nil {
		tx.byKey[string(key)] = i
	}
	tx.touched = append(tx.touched, touched{key: tx.hold(key), value: value, found: found})
	return i, nil
}

// Get implements sandbox.Records.
func (tx *transaction) Get(key []byte) ([]byte, bool, error) {
	i, err := tx.touch(key)
	if err != nil {
		return nil, false, err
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
	// Even a write that ignores the old record touches it. Otherwise it could
	// remove a stuck record that the sweep had already counted.
	i, err := tx.touch(key)
	if err != nil || !present && !tx.touched[i].found {
		return err
	}
	r := &tx.touched[i]
	if !r.written {
		tx.writes = append(tx.writes, i)
	}
	tx.growth -= r.size()
	r.value, r.found, r.written = tx.hold(value), present, true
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

func (tx *transaction) commit() {
	w := tx.worker
	for _, i := range tx.writes {
		r := &tx.touched[i]
		if !r.found {
			w.records.Delete(r.key)
			continue
		}
		if w.task.strand == nil { // a fault in an attempt might be thrown away
			r.value = w.m.faults.tamper(r.value)
		}
		w.records.Put(table.Record{Key: r.key, Value: r.value, Layout: w.upgrades.layout()})
	}
}
