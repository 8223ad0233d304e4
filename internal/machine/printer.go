package machine

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/schema"
)

// A Printer writes entries as JSON, on one goroutine. It orders tables by name, since their ids depend on the cluster's past.
// Timers keep the order of their ids, in which they run when they are due together. An import relies on that.
type Printer struct {
	catalog *lifecycle.Catalog
	readers map[*schema.Type]*schema.Record
	names   []string // of the tables
	layouts []string // what AppendLayouts says of each
	rows    []entry.Row
}

// NewPrinter returns one for the entries of a catalog.
func NewPrinter(c *lifecycle.Catalog) *Printer {
	p := &Printer{catalog: c, readers: map[*schema.Type]*schema.Record{}, layouts: make([]string, len(c.Tables))}
	for i := range c.Tables {
		p.names = append(p.names, c.Tables[i].String())
	}
	return p
}

// inOrder returns an entry's rows, with any record first.
func (p *Printer) inOrder(e *entry.Entry) []entry.Row {
	p.rows = append(p.rows[:0], e.Rows...)
	others := p.rows
	if len(others) > 0 && others[0].Table == entry.Records {
		others = others[1:]
	}
	slices.SortFunc(others, func(a, b entry.Row) int { return strings.Compare(p.names[a.Table], p.names[b.Table]) })
	return p.rows
}

// AppendLayouts adds "layouts", with that of each row of an entry in the active ones. The fields alone do not tell, since a new layout
// may change nothing but a unit. An old row has its layout in its name, and gets its type instead, which the rules that import it may not know.
func (p *Printer) AppendLayouts(dst []byte, e *entry.Entry) []byte {
	dst = append(dst, `,"layouts":{`...)
	for _, row := range p.inOrder(e) {
		t, layout := &p.catalog.Tables[row.Table], &p.layouts[row.Table]
		if *layout == "" && t.Kept {
			*layout = fmt.Sprintf("%q:%q,", t, t.Row)
		} else if *layout == "" {
			*layout = fmt.Sprintf("%q:%d,", t, t.Layout)
		}
		dst = append(dst, *layout...)
	}
	return append(bytes.TrimSuffix(dst, []byte(",")), '}')
}

// AppendEntry takes an entry and its layout number, and appends to an object that has some field already.
// It adds "record", which is null if the entry has no such row, and "tables" and "timers" unless they would be empty.
func (p *Printer) AppendEntry(dst []byte, e *entry.Entry, layout uint32) (_ []byte, err error) {
	dst, others := append(dst, `,"record":`...), p.inOrder(e)
	if _, found := e.Row(entry.Records); !found {
		dst = append(dst, "null"...)
	} else if dst, err = p.appendRow(dst, others[0], layout); err != nil {
		return nil, err
	} else {
		others = others[1:]
	}
	if dst, err = p.appendTables(dst, others, layout); err != nil {
		return nil, err
	}
	return p.appendTimers(dst, e.Timers), nil
}

func (p *Printer) appendTables(dst []byte, rows []entry.Row, layout uint32) (_ []byte, err error) {
	if len(rows) == 0 {
		return dst, nil
	}
	before := `,"tables":{`
	for _, row := range rows {
		dst = schema.AppendString(append(dst, before...), p.names[row.Table])
		if dst, err = p.appendRow(append(dst, ':'), row, layout); err != nil {
			return nil, err
		}
		before = ","
	}
	return append(dst, '}'), nil
}

// appendRow gives a list as an array, without the struct in which that is stored.
func (p *Printer) appendRow(dst []byte, row entry.Row, layout uint32) (_ []byte, err error) {
	t, start := p.catalog.TableIn(layout, row.Table), len(dst)
	if p.readers[t.Row] == nil {
		p.readers[t.Row] = schema.NewRecord(t.Row)
	}
	if dst, err = p.readers[t.Row].AppendJSON(dst, row.Value); err != nil || !t.List {
		return dst, err
	}
	_, array, _ := bytes.Cut(dst[start:len(dst)-1], []byte(":"))
	return append(dst[:start], array...), nil
}

func (p *Printer) appendTimers(dst []byte, timers []entry.Timer) []byte {
	if len(timers) == 0 {
		return dst
	}
	before := `,"timers":{`
	for _, t := range timers {
		dst = schema.AppendString(append(dst, before...), p.catalog.Timers[t.ID].Name)
		dst = append(time.Unix(0, t.Due).UTC().AppendFormat(append(dst, `:{"due":"`...), time.RFC3339Nano), '"')
		if t.Failed {
			dst = fmt.Appendf(dst, `,"failed_under":%d`, t.After)
		}
		dst, before = append(dst, '}'), ","
	}
	return append(dst, '}')
}
