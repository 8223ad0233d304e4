package sheet

import (
	"bytes"
	"iter"
	"strconv"
	"strings"

	"example.com/rulebook/internal/schema"
)

// A Change is a row that two sheets do not share. Before is empty if it was added, and After if it was removed.
type Change struct{ Key, Before, After string }

// Changes yields the rows that differ, in the order of their keys. Either sheet may be nil, and their types may differ.
func Changes(before, after *Sheet) iter.Seq[Change] {
	return func(yield func(Change) bool) {
		old, new := newCursor(before), newCursor(after)
		sameType := before != nil && after != nil && schema.SameRecord(before.Row, after.Row) == nil
		for old.key != nil || new.key != nil {
			var c Change
			switch order := bytes.Compare(old.key, new.key); {
			case order == 0 && sameType && bytes.Equal(old.value, new.value):
				old.advance()
				new.advance()
			case order == 0:
				c.Key, c.Before = old.take()
				_, c.After = new.take()
			case new.key == nil || old.key != nil && order < 0:
				c.Key, c.Before = old.take()
			default:
				c.Key, c.After = new.take()
			}
			if c.Before != c.After && !yield(c) {
				return
			}
		}
	}
}

// A cursor is at a row of a sheet, or else its key is nil.
type cursor struct {
	key, value, rest []byte
	cells            *cells
}

func newCursor(s *Sheet) *cursor {
	if s == nil {
		return &cursor{}
	}
	c := &cursor{rest: s.rows, cells: newCells(s.Row)}
	c.advance()
	return c
}

func (c *cursor) advance() {
	c.key, c.rest = cutPiece(c.rest)
	c.value, c.rest = cutPiece(c.rest)
}

// take returns the row for people, such as {price: 12, place: "Leeds"}, and advances.
func (c *cursor) take() (key, row string) {
	texts := c.cells.appendTexts(nil, c.value)
	for i, f := range c.cells.row.Fields {
		if f.Type.Kind == schema.String {
			texts[i] = strconv.Quote(texts[i])
		}
		texts[i] = f.Name + ": " + texts[i]
	}
	key = string(c.key)
	c.advance()
	return key, "{" + strings.Join(texts, ", ") + "}"
}
