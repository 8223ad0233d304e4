package machine

import (
	"bytes"
	"fmt"
	"time"

	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/schema"
)

// A Printer writes entries as JSON, on one goroutine.
type Printer struct {
	catalog *lifecycle.Catalog
	readers map[*schema.Type]*schema.Record
}

// NewPrinter returns one for the entries of a catalog.
func NewPrinter(c *lifecycle.Catalog) *Printer { return &Printer{c, map[*schema.Type]*schema.Record{}} }

// AppendEntry takes an entry and its layout number, and appends to an object that has some field already.
// It adds "record", which is null if the entry has no such row, and "tables" and "timers" unless they would be empty.
func (p *Printer) AppendEntry(dst []byte, e *entry.Entry, layout uint32) (_ []byte, err error) {
	dst, others := append(dst, `,"record":`...), e.Rows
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
		dst = schema.AppendString(append(dst, before...), p.catalog.Tables[row.Table].String())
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
