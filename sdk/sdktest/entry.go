package sdktest

import (
	"bytes"
	"slices"
	"time"

	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/schema"
)

// Has reports whether there is a record under key.
func (b *Book) Has(key string) bool { return b.HasRow(schema.RecordTable, key) }

// Record returns the record under key as it is stored, and fails the test if there is none. It converts
// nothing, so during a migration the record may still have the previous layout.
func (b *Book) Record(key string) Record {
	b.t.Helper()
	return b.Row(schema.RecordTable, key)
}

// HasRow is [Book.Has] for any table or list.
func (b *Book) HasRow(table, key string) bool {
	b.t.Helper()
	e, _ := b.entry(key)
	_, found := e.Row(b.tableID(table))
	return found
}

// Row is [Book.Record] for any table. A list is one row, such as {"rows": [{"amount": 5}]}.
// The rows that [KeepOld] kept are in a table with a name such as record@1.
func (b *Book) Row(table, key string) Record {
	b.t.Helper()
	id := b.tableID(table)
	e, layout := b.entry(key)
	stored, found := e.Row(id)
	if !found {
		b.t.Fatalf("there is no %s %q", table, key)
	}
	t := b.machine.Catalog().TableIn(layout, id)
	wire, err := t.Row.Wire(stored)
	b.must(err)
	return Record{Value{b.t, t.Row, wire}, t.Layout}
}

// Due returns the time that a key's timer is set to, or the zero time.
func (b *Book) Due(timer, key string) time.Time {
	b.t.Helper()
	id := slices.IndexFunc(b.machine.Catalog().Timers, func(t lifecycle.Timer) bool { return t.Name == timer })
	if id < 0 {
		b.t.Fatalf("no version has had a timer %q", timer)
	}
	if e, _ := b.entry(key); e.Timer(uint8(id)).Due != 0 {
		return time.Unix(0, e.Timer(uint8(id)).Due).UTC()
	}
	return time.Time{}
}

func (b *Book) tableID(name string) uint8 {
	b.t.Helper()
	id := b.findTable(name)
	if id < 0 {
		b.t.Fatalf("no version has had a table %q", name)
	}
	return uint8(id)
}

func (b *Book) findTable(name string) int {
	return slices.IndexFunc(b.machine.Catalog().Tables, func(t lifecycle.Table) bool { return t.String() == name })
}

// entry returns an empty one if the key has none.
func (b *Book) entry(key string) (e *entry.Entry, layout uint32) {
	stored, found := b.peek(key)
	if e = new(entry.Entry); found {
		stored.Value = bytes.Clone(stored.Value)
		b.must(b.machine.Catalog().Decode(e, stored))
	}
	return e, stored.Layout
}

func (b *Book) peek(key string) (stored table.Record, found bool) {
	stored.Key = []byte(key)
	stored.Value, stored.Layout, found = b.machine.Peek(stored.Key)
	return stored, found
}
