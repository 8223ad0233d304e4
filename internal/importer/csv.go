package importer

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/schema"
	"example.com/rulebook/internal/sheet"
	"example.com/rulebook/internal/text"
)

// A heading of CSV is a path in a line of an export, such as tables.plan.offer or timers.renew. That of a record's field needs no "record.".

// A place is somewhere in such a line.
type place struct {
	name     string
	parent   *place
	t        *schema.Type // nil above the rows, and for a timer
	optional bool         // a row or a timer, which is left out if all its cells are empty
	within   []*place
	heading  string // if it has a column
	column   int
}

func (p *place) add(name string, t *schema.Type, optional bool) *place {
	inner := &place{name: name, parent: p, t: t, optional: optional}
	p.within = append(p.within, inner)
	if t != nil && t.Kind == schema.Struct {
		for _, f := range t.Fields {
			inner.add(f.Name, f.Type, false)
		}
	}
	return inner
}

func placesOf(c *lifecycle.Catalog) *place {
	line := new(place)
	line.add("record", c.Tables[entry.Records].Row, true)
	tables, timers := line.add("tables", nil, true), line.add("timers", nil, true)
	for _, t := range c.Tables[1:] {
		if t.List {
			tables.add(t.Name, t.Row.Fields[0].Type, true)
		} else {
			tables.add(t.Name, t.Row, true)
		}
	}
	for _, t := range c.Timers {
		timers.add(t.Name, nil, true)
	}
	return line
}

// find returns the place that a heading names, or nil.
func (p *place) find(heading string) *place {
	path := strings.Split(heading, ".")
	if field := p.within[0].follow(path); field != nil {
		return field
	}
	if found := p.follow(path); found != nil && (found.t != nil || found.parent != p) {
		return found
	}
	return nil
}

func (p *place) follow(path []string) *place {
	for _, step := range path {
		i := slices.IndexFunc(p.within, func(inner *place) bool { return inner.name == step })
		if i < 0 {
			i = slices.IndexFunc(p.within, func(inner *place) bool { return sheet.SameName(step, inner.name) })
		}
		if i < 0 {
			return nil
		}
		p = p.within[i]
	}
	return p
}

// prune drops the places that have no column, and refuses two columns for one value.
func (p *place) prune() (err error) {
	p.within = slices.DeleteFunc(p.within, func(inner *place) bool {
		err = errors.Join(err, inner.prune())
		return inner.heading == "" && len(inner.within) == 0
	})
	if p.heading != "" && len(p.within) > 0 {
		return fmt.Errorf("the column %q holds a whole value, and others hold parts of it: keep only one form", p.heading)
	}
	return err
}

func (p *place) isEmptyIn(cells []string) bool {
	if p.heading != "" {
		return p.cellIn(cells) == ""
	}
	return !slices.ContainsFunc(p.within, func(inner *place) bool { return !inner.isEmptyIn(cells) })
}

func (p *place) cellIn(cells []string) string {
	if p.column < len(cells) {
		return cells[p.column]
	}
	return ""
}

// appendMembers goes on with an object whose brace is open.
func (p *place) appendMembers(dst []byte, cells []string) (_ []byte, err error) {
	for _, inner := range p.within {
		if inner.optional && inner.isEmptyIn(cells) {
			continue
		}
		if dst[len(dst)-1] != '{' {
			dst = append(dst, ',')
		}
		dst = append(schema.AppendString(dst, inner.name), ':')
		if inner.heading == "" {
			dst, err = inner.appendMembers(append(dst, '{'), cells)
		} else if dst, err = appendCell(dst, inner.cellIn(cells), inner.t); err != nil {
			err = fmt.Errorf("%s %w", inner.heading, err)
		}
		if err != nil {
			return nil, err
		}
	}
	return append(dst, '}'), nil
}

// appendCell's error goes on from the column's name.
func appendCell(dst []byte, cell string, t *schema.Type) ([]byte, error) {
	switch {
	case t == nil:
		return append(schema.AppendString(append(dst, `{"due":`...), cell), '}'), nil
	case t.Kind == schema.String || t.Kind == schema.Bytes:
		return schema.AppendString(dst, cell), nil
	case t.Kind <= schema.Float64:
		return sheet.AppendScalar(dst, cell, t)
	case cell == "" && t.Kind == schema.Slice:
		return append(dst, "[]"...), nil
	case !json.Valid([]byte(cell)):
		return nil, fmt.Errorf("is %.40q, and a list or a struct must be JSON", cell)
	}
	return append(dst, cell...), nil
}

type csvRows struct {
	*sheet.Stream
	line     *place
	key      int
	contents []sheet.Content // by column
}

func openCSV(in io.Reader, c *lifecycle.Catalog) (source, error) {
	line := placesOf(c)
	var fields []string
	for _, f := range line.within[0].within {
		fields = append(fields, f.name)
	}
	rows, err := sheet.NewStream(in, func(heading string) bool { return line.find(heading) != nil })
	if errors.Is(err, sheet.ErrNoHeader) {
		return nil, fmt.Errorf("it is not JSON lines, and %w. CSV needs a header with the key, and then any of %s", err, strings.Join(fields, ", "))
	} else if err != nil {
		return nil, err
	}
	headings, key := rows.Headings()
	contents := make([]sheet.Content, len(headings))
	for column, heading := range headings {
		switch p := line.find(heading); {
		case heading == "" || column == key && (p == nil || sheet.SameName(heading, "key")): // A field of that name is record.key.
		case p == nil:
			return nil, fmt.Errorf("the rules have no place for the column %.60q: rename it, or remove it. The record's fields are %s. The key's column is the first, or the one called key",
				heading, strings.Join(fields, ", "))
		case p.heading != "":
			return nil, fmt.Errorf("the columns %q and %q name one field: keep one of them", p.heading, heading)
		case column == key && (p.t == nil || p.t.Kind != schema.String):
			return nil, fmt.Errorf("the first column is %q, and it must be the key: put the key's column first, or call it key", heading)
		default:
			p.heading, p.column = heading, column
			contents[column] = sheet.Content{Type: p.t, Optional: !p.isWithin(line.within[0])}
		}
	}
	return &csvRows{rows, line, key, contents}, line.prune()
}

func (p *place) isWithin(outer *place) bool {
	return p == outer || p.parent != nil && p.parent.isWithin(outer)
}

func (c *csvRows) keyOf(r sheet.Row) string { return (&place{column: c.key}).cellIn(r.Cells) }

func (c *csvRows) translator() translator {
	checker := c.Checker(c.contents)
	return func(dst []byte, r *row) (_ []byte, err error) {
		if err := text.Check(append(dst, r.Text...)); err != nil {
			return nil, fmt.Errorf("it %w", err)
		}
		if r.doubts, err = checker.Check(r.Row); err != nil {
			return nil, err
		}
		return c.line.appendMembers(schema.AppendString(append(dst, `{"key":`...), r.Cells[c.key]), r.Cells)
	}
}
