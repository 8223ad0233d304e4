package sdktest

import (
	"bytes"
	"errors"

	"example.com/rulebook/internal/schema"
)

// A scratch is a book's entries, as a call that must change none of them sees them. The call's first run has taken them through their steps.
type scratch struct {
	book   *Book
	rules  *schema.Description
	rows   map[place]written
	timers map[place]int64
}

// A place is a key, and the name of a table or a timer.
type place struct{ key, name string }

type written struct {
	value []byte
	found bool
}

func (s scratch) Get(key []byte) ([]byte, bool, error) { return s.Row(key, 0) }
func (s scratch) Put(key, value []byte) error          { return s.PutRow(key, 0, value) }
func (s scratch) Delete(key []byte) error              { return s.DeleteRow(key, 0) }
func (s scratch) Emit([]byte, int, []byte) error       { return nil }

func (s scratch) Row(key []byte, table int) ([]byte, bool, error) {
	return s.read(place{string(key), s.rules.Tables[table].Name})
}

func (s scratch) KeptRow(key []byte, former int) ([]byte, bool, error) {
	return s.read(place{string(key), s.rules.Formers[former].String()})
}

func (s scratch) read(at place) ([]byte, bool, error) {
	id := s.book.findTable(at.name)
	if w, ok := s.rows[at]; ok || id < 0 {
		return w.value, w.found, nil
	}
	e, layout := s.book.entry(at.key)
	value, found := e.Row(uint8(id))
	if c := s.book.machine.Catalog(); found && c.TableIn(layout, uint8(id)).Layout != c.Tables[id].Layout {
		return nil, false, errors.New("a record has yet to be converted")
	}
	return value, found, nil
}

func (s scratch) PutRow(key []byte, table int, value []byte) error {
	s.rows[place{string(key), s.rules.Tables[table].Name}] = written{bytes.Clone(value), true}
	return nil
}

func (s scratch) DeleteRow(key []byte, table int) error {
	c, id := s.book.machine.Catalog(), s.book.tableID(s.rules.Tables[table].Name)
	for i, t := range c.Tables {
		if i == int(id) || t.Owner == id {
			s.rows[place{string(key), t.String()}] = written{}
		}
	}
	for _, t := range c.Timers {
		if t.Owner == id {
			s.timers[place{string(key), t.Name}] = 0
		}
	}
	return nil
}

func (s scratch) Due(key []byte, timer int) (int64, error) {
	at := place{string(key), s.rules.Timers[timer].Name}
	stored := s.book.Due(at.name, at.key)
	if due, ok := s.timers[at]; ok || stored.IsZero() {
		return due, nil
	}
	return stored.UnixNano(), nil
}

func (s scratch) SetTimer(key []byte, timer int, at int64) error {
	s.timers[place{string(key), s.rules.Timers[timer].Name}] = at
	return nil
}
