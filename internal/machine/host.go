package machine

import (
	"fmt"
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sandbox"
)

// limitError stops rules that go beyond a limit.
type limitError struct{ reason, detail string }

func (e *limitError) Error() string { return e.detail }

func beyond(reason, format string, args ...any) *limitError {
	return &limitError{reason, fmt.Sprintf(format, args...)}
}

// working is an entry that a call or a step has in hand.
type working struct {
	entry.Entry
	written bool
}

// A host implements sandbox.Entries, for calls and steps alike. It turns the positions in one version's description into ids.
type host struct {
	entries interface {
		// open returns the entry under a key, which may be empty.
		open(key []byte, how use) (*working, error)
	}
	catalog    *lifecycle.Catalog
	place      uint32 // the version under which the call or the step has its place
	binding    *lifecycle.Binding
	converting []uint8 // the tables that a conversion may not use
	held       *[]byte
	events     entry.Events
}

// bind begins a call or a step under a version.
func (h *host) bind(version uint32) {
	h.place, h.binding = version, h.catalog.Binding(version)
	h.converting, h.events = nil, h.events[:0]
}

// hold returns a copy of b that lasts until the next command begins.
func (h *host) hold(b []byte) []byte {
	*h.held = append(*h.held, b...)
	return (*h.held)[len(*h.held)-len(b):]
}

// openFor opens an entry in order to use one of its tables, and returns that table's id too.
func (h *host) openFor(key []byte, table int, kind useKind) (*working, uint8, error) {
	id := h.binding.Tables[table]
	if slices.Contains(h.converting, id) {
		detail := "a conversion may not use table " + h.catalog.Tables[id].Name + ", which the same version converts"
		return nil, id, &sandbox.Failure{Code: sandbox.NotAllowed, Detail: detail}
	}
	e, err := h.entries.open(key, use{kind, id})
	return e, id, err
}

func (h *host) Get(key []byte) ([]byte, bool, error) { return h.Row(key, entry.Records) }

func (h *host) Put(key, value []byte) error { return h.PutRow(key, entry.Records, value) }

func (h *host) Delete(key []byte) error { return h.DeleteRow(key, entry.Records) }

func (h *host) Row(key []byte, table int) ([]byte, bool, error) {
	e, id, err := h.openFor(key, table, reads)
	if err != nil {
		return nil, false, err
	}
	value, found := e.Row(id)
	return value, found, nil
}

func (h *host) PutRow(key []byte, table int, value []byte) error {
	e, _, err := h.openFor(key, table, puts)
	if err == nil {
		h.put(e, table, value)
	}
	return err
}

func (h *host) put(e *working, table int, value []byte) {
	if table == entry.Records && e.Plain() {
		e.Rows[0].Value = h.hold(value)
	} else {
		id := h.binding.Tables[table]
		if _, found := e.Row(id); !found {
			h.deleteKept(e, id) // which level 4 leaves behind a list
		}
		e.PutRow(id, h.hold(value))
	}
	e.written = true
}

// DeleteRow also deletes the row's lists, kept rows, timers and marks of jobs, whether or not this version knows of them.
func (h *host) DeleteRow(key []byte, table int) error {
	e, id, err := h.openFor(key, table, deletes)
	if err != nil {
		return err
	}
	if _, found := e.Row(id); found {
		r := h.catalog.Registry
		e.Rows = slices.DeleteFunc(e.Rows, func(row entry.Row) bool { return row.Table == id || r.Tables[row.Table].Owner == id })
		e.Timers = slices.DeleteFunc(e.Timers, func(t entry.Timer) bool { return r.Timers[t.ID].Owner == id })
		e.Skipped = e.Skipped.Without(func(mark uint32) bool { return int(mark-1) < len(r.Jobs) && r.Tables[r.Jobs[mark-1].Table].Owner == id })
		h.deleteKept(e, id)
		e.written = true
	}
	return nil
}

// deleteKept deletes an entry's kept rows of one table. Those of a list have its parent for their Owner.
func (h *host) deleteKept(e *working, id uint8) {
	if tables := h.catalog.Tables; tables[id].List && release.ListsOwnTheirKeptRows.At(h.catalog.Level) {
		e.Rows = slices.DeleteFunc(e.Rows, func(row entry.Row) bool { return tables[row.Table].Kept && tables[row.Table].Name == tables[id].Name })
	}
}

func (h *host) KeptRow(key []byte, former int) ([]byte, bool, error) {
	e, err := h.entries.open(key, use{})
	id := h.binding.Formers[former]
	if err != nil || id < 0 {
		return nil, false, err
	}
	value, found := e.Row(uint8(id))
	return value, found, nil
}

func (h *host) Due(key []byte, timer int) (int64, error) {
	e, err := h.entries.open(key, use{})
	if err != nil {
		return 0, err
	}
	id := h.binding.Timers[timer]
	return e.Timer(id).Due, nil
}

func (h *host) SetTimer(key []byte, timer int, at int64) error {
	e, err := h.entries.open(key, use{})
	if err != nil {
		return err
	}
	t := entry.Timer{ID: h.binding.Timers[timer], Due: at}
	if at < h.catalog.Start(h.place) {
		t.After = h.place - 1 // A retry sees an old time, and what it sets must not go back to an old version.
	}
	e.written = e.written || at != 0 || e.Timer(t.ID).Due != 0
	e.Entry.SetTimer(t)
	return nil
}

// Emit opens the entry, so that the event comes after those of the key's outstanding steps.
func (h *host) Emit(key []byte, event int, value []byte) error {
	if _, err := h.entries.open(key, use{}); err != nil {
		return err
	}
	h.events.Add(entry.Event{Key: key, Position: event, Value: value})
	return nil
}

// flaw says why an entry cannot be stored as a call or a step has left it, or returns nil.
func (h *host) flaw(e *entry.Entry) *limitError {
	if flaw := oversize(h.catalog, e); flaw != nil {
		return flaw
	}
	r := h.catalog.Registry
	if e.Plain() {
		return nil
	}
	for _, row := range e.Rows {
		t := &r.Tables[row.Table]
		if _, found := e.Row(t.Owner); !found {
			return beyond(protocol.NoParentRow, "list %v belongs to a row of table %s, and the key has none; put that row too", t, r.Tables[t.Owner].Name)
		}
	}
	for _, timer := range e.Timers {
		t := &r.Timers[timer.ID]
		if _, found := e.Row(t.Owner); !found {
			return beyond(protocol.NoParentRow, "timer %s belongs to a row of table %s, and the key has none; put that row too", t.Name, r.Tables[t.Owner].Name)
		}
	}
	return nil
}
