package machine

import (
	"bytes"
	"errors"
	"fmt"

	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/table"
)

// call runs a method of the active rules.
func (m *Machine) call(method, args []byte) error {
	if err := m.open(&m.rules, m.receipt.Version); err != nil {
		return err
	}
	position, ok := m.rules.methods[string(method)]
	if !ok {
		m.refuse(UnknownMethod, "version %d has no method %.64q", m.receipt.Version, method)
		return nil
	}
	if int64(len(args)) > m.limits.ArgsBytes {
		m.refuse(TooLarge, "the arguments have %d bytes, and the limit is %d", len(args), m.limits.ArgsBytes)
		return nil
	}
	m.tx.reset()
	result, err := m.rules.instance.Call(position, args, m.time, &m.tx)
	if err == nil {
		m.conclude(method, &result)
	} else if err = m.interrupted(method, err); err != nil {
		m.rules.close()
		return err
	}
	if m.upgrades.migration != nil && m.unconverted() == 0 {
		m.endMigration()
	}
	return nil
}

// conclude answers a call that ran to its end, and keeps its writes if all is well.
func (m *Machine) conclude(method []byte, result *sandbox.Result) {
	r := &m.receipt
	switch {
	case result.Outcome == sandbox.Failed:
		m.fail(method, result.Reason, result.Printed)
	case int64(len(result.Reply)) > m.limits.ReplyBytes:
		m.fail(method, ReplyTooLarge, fmt.Appendf(nil, "the reply has %d bytes, and the limit is %d", len(result.Reply), m.limits.ReplyBytes))
	case result.Outcome == sandbox.Declined:
		r.Outcome, r.Reason, r.Reply = Declined, result.Reason, result.Reply
	case m.tx.growth > 0 && m.stateBytes()+m.tx.growth > m.limits.StateBytes:
		m.refuseForNow(StateFull, "the records have reached their limit of %d bytes; delete some first", m.limits.StateBytes)
	default:
		r.Reply = result.Reply
		m.tx.commit()
	}
}

// interrupted answers a call that ended in an error, or returns the error if it is the host's trouble.
func (m *Machine) interrupted(method []byte, err error) error {
	if limit, ok := errors.AsType[*limitError](err); ok {
		m.fail(method, limit.reason, []byte(limit.detail))
	} else if stuck, ok := errors.AsType[*stuckError](err); ok {
		m.refuseForNow(RecordStuck, "%v", stuck)
	} else if errors.Is(err, sandbox.ErrBadArguments) {
		m.refuse(BadArguments, "%s, in version %d: %v", method, m.receipt.Version, err)
	} else {
		return err
	}
	return nil
}

func (m *Machine) fail(method []byte, reason string, printed []byte) {
	m.receipt.Outcome, m.receipt.Reason = Failed, reason
	m.report(string(method), reason, printed)
}

func (m *Machine) report(method, reason string, printed []byte) {
	if m.options.OnFailure != nil {
		m.options.OnFailure(m.index+1, method, reason, printed)
	}
}

func (m *Machine) stateBytes() int64 {
	return int64(m.records.Bytes() + recordOverhead*m.records.Len())
}

// limitError stops rules that go beyond a limit.
type limitError struct{ reason, detail string }

func (e *limitError) Error() string { return e.detail }

func beyond(reason, format string, args ...any) error {
	return &limitError{reason, fmt.Sprintf(format, args...)}
}

// transaction is the records as one call sees them. Its writes wait here until
// the call has succeeded, so a call that has not leaves no trace.
type transaction struct {
	m      *Machine
	writes []write
	byKey  map[string]int // positions of the writes after the first few
	arena  []byte         // their keys and values
	growth int64          // of stateBytes, if they are kept
}

type write struct {
	key, value []byte
	deleted    bool
}

// fewWrites are quicker to search than to look up.
const fewWrites = 8

func (tx *transaction) reset() {
	tx.writes, tx.byKey, tx.arena, tx.growth = tx.writes[:0], nil, tx.arena[:0], 0
}

func (tx *transaction) written(key []byte) *write {
	for i := range min(len(tx.writes), fewWrites) {
		if bytes.Equal(tx.writes[i].key, key) {
			return &tx.writes[i]
		}
	}
	if i, ok := tx.byKey[string(key)]; ok {
		return &tx.writes[i]
	}
	return nil
}

// Get implements sandbox.Records.
func (tx *transaction) Get(key []byte) ([]byte, bool, error) {
	if w := tx.written(key); w != nil {
		return w.value, !w.deleted, nil
	}
	return tx.m.touch(key)
}

// Put implements sandbox.Records.
func (tx *transaction) Put(key, value []byte) error {
	limits := &tx.m.limits
	if len(key) == 0 || int64(len(key)) > limits.KeyBytes {
		return beyond(BadKey, "a key has %d bytes, and must have 1 to %d", len(key), limits.KeyBytes)
	}
	if int64(len(value)) > limits.RecordBytes {
		return beyond(RecordTooLarge, "record %q has %d bytes, and the limit is %d", key, len(value), limits.RecordBytes)
	}
	return tx.write(key, value, false)
}

// Delete implements sandbox.Records.
func (tx *transaction) Delete(key []byte) error { return tx.write(key, nil, true) }

func (tx *transaction) write(key, value []byte, deleted bool) error {
	// Even a write that ignores the old record touches it. Otherwise it could
	// remove a stuck record that the sweep had already counted.
	old, found, err := tx.Get(key)
	if err != nil || deleted && !found {
		return err
	}
	w := tx.written(key)
	if w == nil {
		if int64(len(tx.writes)) == tx.m.limits.Writes {
			return beyond(TooManyWrites, "one command may write at most %d records", tx.m.limits.Writes)
		}
		w = tx.add(key)
	}
	w.value, w.deleted = tx.hold(value), deleted
	if found {
		tx.growth -= int64(len(key)+len(old)) + recordOverhead
	}
	if !deleted {
		tx.growth += int64(len(key)+len(value)) + recordOverhead
	}
	return nil
}

func (tx *transaction) add(key []byte) *write {
	if len(tx.writes) == fewWrites {
		tx.byKey = map[string]int{}
	}
	if tx.byKey != nil {
		tx.byKey[string(key)] = len(tx.writes)
	}
	tx.writes = append(tx.writes, write{key: tx.hold(key)})
	return &tx.writes[len(tx.writes)-1]
}

// hold returns a copy of b that lasts until the next reset.
func (tx *transaction) hold(b []byte) []byte {
	tx.arena = append(tx.arena, b...)
	return tx.arena[len(tx.arena)-len(b):]
}

func (tx *transaction) commit() {
	m := tx.m
	for i := range tx.writes {
		w := &tx.writes[i]
		m.trace.wrote(w.key)
		if w.deleted {
			m.records.Delete(w.key, &m.batch.records)
		} else {
			m.records.Put(table.Record{Key: w.key, Value: m.faults.tamper(w.value), Layout: m.upgrades.layout()}, &m.batch.records)
		}
	}
}
