package sdk

import (
	"reflect"
	"unsafe"
)

// A Reader is a key's entry, as far as reading goes. [Seen] and [Entry] are Readers.
type Reader interface {
	Key() string
	Now() int64
	seen() Seen
}

// Seen is a key's entry, in a method that only reads. [View.At] makes one.
type Seen struct {
	key string
	now int64
}

// An Entry is all that one key owns: at most one row of each table, its lists and its timers.
// A method gets one from [Tx.At]. A timer, a job or a conversion is handed one, and may use no other.
type Entry struct{ Seen }

// At returns the entry under key. That costs nothing until it is used.
func (v View[R]) At(key string) Seen { return Seen{key, v.now} }

// At returns the entry under key. That costs nothing until it is used.
func (tx Tx[R]) At(key string) Entry { return Entry{Seen{key, tx.now}} }

// Key returns the entry's key.
func (s Seen) Key() string { return s.key }

// Now returns a time in Unix nanoseconds. In a method it is [View.Now]. In a timer it is
// when that was due, and in a job or a conversion it is when that was started.
func (s Seen) Now() int64 { return s.now }

func (s Seen) seen() Seen { return s }

// seenOf is e.seen(), without moving every Reader to the heap. Only Seen has that method, and it keeps nothing.
func seenOf(e Reader) Seen {
	if seen, ok := e.(Seen); ok {
		return seen
	}
	return (*(*Reader)(unsafe.Add(nil, uintptr(unsafe.Pointer(&e))))).seen()
}

// A Table has at most one row of type T for each key. It is a [Part].
type Table[T any] struct{ part *part }

// Records returns the table "record", whose rows are those of [View.Get] and [Tx.Put].
// R is the type in [Rules]. This table need not be in Rules.Parts.
func Records[R any]() Table[R] {
	p := &part{kind: tableKind, name: recordTable, value: reflect.TypeFor[R]()}
	if registered == nil {
		earlyRecords = append(earlyRecords, p)
	}
	return Table[R]{p}
}

// NewTable makes a table. Its layout starts at 1, and rises by one whenever T or its meaning changes.
func NewTable[T any](name string, layout uint32) Table[T] {
	return Table[T]{&part{kind: tableKind, name: name, layout: layout, value: reflect.TypeFor[T]()}}
}

// Former returns the rows that a table had in an earlier layout, which `rulebook upgrade --keep-old` kept.
// They can only be read. For a list of T, Old is struct{ Rows []T }.
func Former[Old any](name string, layout uint32) Table[Old] {
	return Table[Old]{&part{kind: formerKind, name: name, layout: layout, value: reflect.TypeFor[Old]()}}
}

// Get returns a copy of the entry's row, or an empty row and false if there is none.
// Changes to the copy count only once it is passed to [Table.Put].
func (t Table[T]) Get(e Reader) (row *T, found bool) {
	answer := t.part.get(e)
	return (*T)(unsafe.Add(nil, answer&^1)), answer&1 == 1 // as located does, which would keep Get from being inlined
}

// Put stores the entry's row, as it is now.
func (t Table[T]) Put(e Entry, row *T) {
	if row == nil {
		panic("sdk: Put of a nil row; use Delete to remove one")
	}
	putRow(e.key, t.part.writable(), unsafe.Pointer(row))
}

// Delete removes the entry's row, if there is one. The row's timers, lists and kept rows go with it.
func (t Table[T]) Delete(e Entry) { deleteRow(e.key, t.part.writable()) }

func (t Table[T]) declare(m *module) { m.add(t.part) }
func (t Table[T]) rowsOf(*T) *part   { return t.part }

func (p *part) get(e Reader) (answer uint32) {
	entry, ok := e.(Entry)
	if !ok {
		entry.Seen = seenOf(e)
	}
	position := p.position()
	if p.kind == formerKind {
		return getKept(entry.key, position)
	}
	return getRow(entry.key, position)
}

// writable is position, for a table that is to be changed.
func (p *part) writable() uint32 {
	if p == nil || !p.stored {
		p.checkWritable()
	}
	return p.number - 1
}

func (p *part) checkWritable() {
	if p.position(); !p.stored {
		panic("sdk: " + p.title() + " can only be read")
	}
}

// located takes apart the host's answer to a look-up.
func located(answer uint32) (row unsafe.Pointer, found bool) {
	return unsafe.Add(nil, answer&^1), answer&1 == 1
}

// A List has some rows of type T for each row of its parent table, oldest first. It is a [Part].
//
// A list lies in its entry, and every call that changes an entry copies all of it. So keep lists short, and emit events for a long history.
type List[T any] struct {
	part *part
	keep int
}

// listRow is how a list is stored.
type listRow[T any] struct{ Rows []T }

// NewList makes a list that keeps the latest keep rows, or all of them if keep is 0. Its layout is that of T.
func NewList[T, P any](parent Table[P], name string, layout uint32, keep int) List[T] {
	if keep < 0 {
		panic(`sdk: list "` + name + `" cannot keep a negative number of rows; 0 keeps all`)
	}
	return List[T]{&part{kind: tableKind, name: name, layout: layout, value: reflect.TypeFor[listRow[T]](), owner: parent.part.made()}, keep}
}

// All returns a copy of the entry's rows, oldest first.
func (l List[T]) All(e Reader) []T {
	at, _ := located(l.part.get(e))
	return (*listRow[T])(at).Rows
}

// Append adds a row, and drops the oldest beyond the number to keep.
func (l List[T]) Append(e Entry, row *T) {
	if row == nil {
		panic("sdk: Append of a nil row")
	}
	l.Set(e, append(l.All(e), *row))
}

// Set replaces the entry's rows, and drops the oldest beyond the number to keep.
func (l List[T]) Set(e Entry, rows []T) {
	if len(rows) == 0 {
		deleteRow(e.key, l.part.position())
		return
	}
	if l.keep > 0 && len(rows) > l.keep {
		rows = rows[len(rows)-l.keep:]
	}
	putRow(e.key, l.part.position(), unsafe.Pointer(&listRow[T]{rows}))
}

func (l List[T]) declare(m *module) { m.add(l.part) }
func (l List[T]) rowsOf(*T) *part   { return l.part }

// Rows are a [Table] or a [List].
type Rows[T any] interface{ rowsOf(*T) *part }
