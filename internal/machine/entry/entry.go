// Package entry is the format of all that one key owns: at most one row of each table, and its timers.
//
// An entry is stored as one record of package table, so the digest, the undo log, snapshots and the checks for
// conflicts need not know what is inside. That record's layout number is the entry's stamp, which counts the passes
// (migrations, jobs and drops) that it has been through. Its top bit says that the value has a header:
//
//	a byte       the number of timers
//	the timers   each a byte of id and eight of due time; if the top bit of that is set, four of After and one of Failed
//	the marks    only if jobs have failed for it, from format level 5 on: like a row of table 255
//	the rows     each a byte of table, two of length, and the packed row; from level 5 on, a length of 65,535 has a third byte to add
//
// Both are in the order of their ids, so equal entries are equal bytes. An entry with only a row of table 0 has no
// header, and its value is that row. Every entry below format level 4 is such a one.
//
// The machine's catalog gives the ids their names. The package also has the Log of a command's steps and events.
package entry

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
)

// Headed is set in the layout number of a record whose value has a header.
const Headed = 1 << 31

// Records is the id of the table "record".
const Records = 0

// Never is the due time of an entry without timers.
const Never = math.MaxInt64

const (
	timerBytes, waitBytes, rowBytes = 9, 5, 3
	waits                           = 1 << 63 // in a due time
	longRow                         = math.MaxUint16
)

// ErrDamaged is the error of a header that Encode could not have written.
var ErrDamaged = errors.New("the entry's header is malformed")

// An Entry is a stored one taken apart. Its zero value is empty, and an empty one is not stored.
type Entry struct {
	Rows    []Row   // by Table
	Timers  []Timer // by ID
	Skipped Skipped
}

// A Row is a packed value in a table.
type Row struct {
	Table uint8
	Value []byte
}

// A Timer is one that is set.
type Timer struct {
	ID  uint8
	Due int64 // positive
	// After, unless it is 0, says that the timer is overdue, and waits for a version with a higher number than this.
	After uint32
	// Failed says that it waits because it failed under version After. Otherwise that version lacks it, or came before it was set.
	Failed bool
}

// Stamp returns the stamp in a record's layout number.
func Stamp(layout uint32) uint32 { return layout &^ Headed }

// Next says when a stored entry next has a timer to run: at a logged time, or as soon as a version later than after is active.
// These are Never and math.MaxUint32 if it has no such timer. It reads only the timers, and stops at any damage.
func Next(layout uint32, value []byte) (due int64, after uint32) {
	due, after = Never, math.MaxUint32
	if layout&Headed == 0 || len(value) == 0 {
		return due, after
	}
	rest := value[1:]
	for range value[0] {
		t, size := readTimer(rest)
		switch rest = rest[size:]; {
		case size == 0:
			return due, after
		case t.After == 0:
			due = min(due, t.Due)
		default:
			after = min(after, t.After)
		}
	}
	return due, after
}

// readTimer returns a size of 0 if b is too short, or the timer waits and names no version.
func readTimer(b []byte) (t Timer, size int) {
	if len(b) < timerBytes {
		return t, 0
	}
	due := binary.LittleEndian.Uint64(b[1:])
	t = Timer{ID: b[0], Due: int64(due &^ waits)}
	switch {
	case due&waits == 0:
		return t, timerBytes
	case len(b) < timerBytes+waitBytes:
		return t, 0
	}
	t.After, t.Failed = binary.LittleEndian.Uint32(b[timerBytes:]), b[timerBytes+4] != 0
	if t.After == 0 {
		return t, 0
	}
	return t, timerBytes + waitBytes
}

// Reset empties e, and keeps its memory.
func (e *Entry) Reset() { e.Rows, e.Timers, e.Skipped = e.Rows[:0], e.Timers[:0], nil }

// Set makes e a copy of another entry. They share the rows' bytes.
func (e *Entry) Set(other *Entry) {
	e.Rows, e.Timers = append(e.Rows[:0], other.Rows...), append(e.Timers[:0], other.Timers...)
	e.Skipped = other.Skipped
}

// SetPlain makes e a row of the table "record", and nothing else.
func (e *Entry) SetPlain(value []byte) {
	e.Rows, e.Timers, e.Skipped = append(e.Rows[:0], Row{Records, value}), e.Timers[:0], nil
}

// Decode sets e to a stored entry, and reuses its memory. The rows share theirs with value.
func (e *Entry) Decode(layout uint32, value []byte) error {
	if layout&Headed == 0 {
		e.SetPlain(value)
		return nil
	}
	if e.Reset(); len(value) == 0 {
		return ErrDamaged
	}
	rest := value[1:]
	for range value[0] {
		t, size := readTimer(rest)
		if n := len(e.Timers); size == 0 || n > 0 && t.ID <= e.Timers[n-1].ID {
			return ErrDamaged
		}
		e.Timers, rest = append(e.Timers, t), rest[size:]
	}
	if len(rest) >= rowBytes && rest[0] == skippedTable {
		size := int(binary.LittleEndian.Uint16(rest[1:]))
		if rest = rest[rowBytes:]; size == 0 || size%jobBytes != 0 || size > len(rest) {
			return ErrDamaged
		}
		e.Skipped, rest = rest[:size], rest[size:]
	}
	return e.decodeRows(rest)
}

func (e *Entry) decodeRows(rest []byte) error {
	for len(rest) >= rowBytes {
		start, size := rowBytes, int(binary.LittleEndian.Uint16(rest[1:]))
		if size == longRow && len(rest) > rowBytes {
			start, size = rowBytes+1, size+int(rest[rowBytes])
		}
		end := start + size
		if n := len(e.Rows); end > len(rest) || n > 0 && rest[0] <= e.Rows[n-1].Table {
			return ErrDamaged
		}
		e.Rows, rest = append(e.Rows, Row{rest[0], rest[start:end:end]}), rest[end:]
	}
	if len(rest) > 0 {
		return ErrDamaged
	}
	return nil
}

// Empty reports whether there is nothing to store.
func (e *Entry) Empty() bool { return len(e.Rows) == 0 && len(e.Timers) == 0 }

// Plain reports whether e is only a row of the table "record", and so is stored as that row.
func (e *Entry) Plain() bool { return e.onlyRecord() && len(e.Skipped) == 0 }

func (e *Entry) onlyRecord() bool {
	return len(e.Rows) == 1 && len(e.Timers) == 0 && e.Rows[0].Table == Records
}

// Encode returns the layout number and the value that store e with a stamp. The value is its only row, or lies in *buf.
func (e *Entry) Encode(stamp uint32, buf *[]byte) (layout uint32, value []byte) {
	if e.Plain() {
		return stamp, e.Rows[0].Value
	}
	*buf = e.appendHeaded((*buf)[:0])
	return stamp | Headed, *buf
}

func (e *Entry) appendHeaded(b []byte) []byte {
	le := binary.LittleEndian
	b = append(b, byte(len(e.Timers)))
	for _, t := range e.Timers {
		if b = append(b, t.ID); t.After == 0 {
			b = le.AppendUint64(b, uint64(t.Due))
			continue
		}
		b = append(le.AppendUint32(le.AppendUint64(b, uint64(t.Due)|waits), t.After), 0)
		if t.Failed {
			b[len(b)-1] = 1
		}
	}
	if len(e.Skipped) > 0 {
		b = Row{skippedTable, e.Skipped}.append(b)
	}
	for _, r := range e.Rows {
		b = r.append(b)
	}
	return b
}

func (r Row) append(b []byte) []byte {
	b = binary.LittleEndian.AppendUint16(append(b, r.Table), uint16(min(len(r.Value), longRow)))
	if len(r.Value) >= longRow {
		b = append(b, byte(len(r.Value)-longRow))
	}
	return append(b, r.Value...)
}

func (r Row) headerBytes() int {
	if len(r.Value) >= longRow {
		return rowBytes + 1
	}
	return rowBytes
}

// Size returns the length of the value that stores e.
func (e *Entry) Size() int {
	if e.onlyRecord() {
		return len(e.Rows[0].Value) + e.NoteBytes()
	}
	size := 1 + len(e.Timers)*timerBytes + e.NoteBytes()
	for _, r := range e.Rows {
		size += r.headerBytes() + len(r.Value)
	}
	return size
}

// Bound is the Size that e would have if all its timers waited, and it had no marks. Limits go by it, so that there is always room to note a failure.
func (e *Entry) Bound() int { return e.Size() - e.NoteBytes() + len(e.Timers)*waitBytes }

// NoteBytes returns the part of Size which notes that timers wait for a later version, or that jobs have failed.
func (e *Entry) NoteBytes() (size int) {
	if len(e.Skipped) > 0 {
		if size = rowBytes + len(e.Skipped); e.onlyRecord() {
			size += 1 + e.Rows[0].headerBytes() // It would otherwise have no header.
		}
	}
	for _, t := range e.Timers {
		if t.After != 0 {
			size += waitBytes
		}
	}
	return size
}

// findRow returns where a table's row is, or belongs.
func (e *Entry) findRow(table uint8) (i int, found bool) {
	for i < len(e.Rows) && e.Rows[i].Table < table {
		i++
	}
	return i, i < len(e.Rows) && e.Rows[i].Table == table
}

// Row returns the row of a table.
func (e *Entry) Row(table uint8) (value []byte, found bool) {
	if i, found := e.findRow(table); found {
		return e.Rows[i].Value, true
	}
	return nil, false
}

// PutRow adds or replaces a row. It does not copy the value.
func (e *Entry) PutRow(table uint8, value []byte) {
	if i, found := e.findRow(table); found {
		e.Rows[i].Value = value
	} else if i == len(e.Rows) {
		e.Rows = append(e.Rows, Row{table, value})
	} else {
		e.Rows = slices.Insert(e.Rows, i, Row{table, value})
	}
}

// DeleteRow removes one row, and nothing that belongs to it.
func (e *Entry) DeleteRow(table uint8) {
	if i, found := e.findRow(table); found {
		e.Rows = slices.Delete(e.Rows, i, i+1)
	}
}

// findTimer returns where a timer is, or belongs.
func (e *Entry) findTimer(id uint8) (i int, found bool) {
	for i < len(e.Timers) && e.Timers[i].ID < id {
		i++
	}
	return i, i < len(e.Timers) && e.Timers[i].ID == id
}

// Timer returns a timer, or the zero Timer if it is not set.
func (e *Entry) Timer(id uint8) Timer {
	if i, found := e.findTimer(id); found {
		return e.Timers[i]
	}
	return Timer{}
}

// SetTimer adds or replaces a timer, or removes it if Due is 0.
func (e *Entry) SetTimer(t Timer) {
	switch i, found := e.findTimer(t.ID); {
	case found && t.Due == 0:
		e.Timers = slices.Delete(e.Timers, i, i+1)
	case found:
		e.Timers[i] = t
	case t.Due != 0:
		e.Timers = slices.Insert(e.Timers, i, t)
	}
}
