package importer

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/schema"
	"example.com/rulebook/internal/sheet"
	"example.com/rulebook/internal/text"
)

// A parser turns lines of an export into stored entries, on one goroutine.
type parser struct {
	*lifecycle.Catalog
	readers     []*schema.Record // by table
	missing     map[*schema.Field]uint64
	oldRows     map[string]uint64
	options     *Options
	heirlooms   *heirlooms
	known       map[string]heirloom // of those
	mayBeExport bool                // the file is JSON lines
	timerOrder  string              // the latest that a line gave, and that the rules keep

	// These are of the latest line.
	entry                 entry.Entry
	lacking               map[*schema.Field]uint64
	named                 []uint8       // the tables whose layouts it names
	listed                []entry.Timer // in its order
	discarded             bool          // some of it
	json, values, encoded []byte
}

func newParser(h *heirlooms, o *Options, mayBeExport bool) *parser {
	p := &parser{
		options: o, heirlooms: h, known: map[string]heirloom{}, mayBeExport: mayBeExport,
		lacking: map[*schema.Field]uint64{}, missing: map[*schema.Field]uint64{}, oldRows: map[string]uint64{},
	}
	p.use(h.latest())
	return p
}

// use takes a catalog that may have more tables than the last.
func (p *parser) use(c *lifecycle.Catalog) {
	p.Catalog = c
	for _, t := range c.Tables[len(p.readers):] {
		p.readers = append(p.readers, schema.NewRecord(t.Row))
	}
}

func (p *parser) parseAll(rows []row, asJSON translator, keyOf func(sheet.Row) string) {
	for i := range rows {
		r := &rows[i]
		line, err := asJSON(p.json[:0], r)
		if r.flaw = err; err == nil {
			p.json = line
			r.record, r.flaw = p.parse(line)
		}
		if r.flaw != nil {
			r.badKey = keyOf(r.Row)
		}
	}
}

func (p *parser) parse(object []byte) (r table.Record, err error) {
	if !json.Valid(object) {
		return r, fmt.Errorf("it is not JSON on one line: %w", text.Syntax(object))
	}
	l, err := cutLine(object)
	if err != nil {
		return r, err
	}
	p.entry.Reset()
	clear(p.lacking)
	p.values, p.named, p.listed, p.discarded = p.values[:0], p.named[:0], p.listed[:0], false
	if err := eachOf("layouts", l.layouts, p.checkNamed); err != nil {
		return r, err
	}
	if err := p.addRow(schema.RecordTable, l.record); err != nil {
		return r, err
	}
	if err := eachOf("tables", l.tables, p.addRow); err != nil {
		return r, err
	}
	if err := eachOf("timers", l.timers, p.addTimer); err != nil {
		return r, err
	}
	if err := p.checkTimerOrder(&l); err != nil {
		return r, err
	}
	if err := p.checkOwners(); err != nil {
		return r, err
	}
	if err := machine.Storable(p.Catalog, l.key, &p.entry); err != nil {
		return r, err
	}
	if err := p.checkUnnamed(l.flat); err != nil {
		return r, err
	}
	for f, n := range p.lacking {
		p.missing[f] += n
	}
	layout, value := p.entry.Encode(p.Stamp, &p.encoded)
	both := slices.Concat(l.key, value)
	return table.Record{Key: both[:len(l.key)], Layout: layout, Value: both[len(l.key):]}, nil
}

// A line is one of an export, taken apart. All but its key is JSON, or nil.
type line struct {
	key, record, tables, timers, layouts, timerOrder []byte
	flat                                             bool // the record's fields were beside the key
}

// cutLine also takes a flat object, which has the record's fields beside its key.
func cutLine(object []byte) (l line, err error) {
	if object[0] != '{' {
		return l, errors.New("it is not a JSON object")
	}
	var key, exactKey, flat, provisional, stuck []byte
	for name, value := range schema.Members(object) {
		var part *[]byte
		switch string(name) {
		case `"key"`:
			part = &key
		case `"key_base64"`:
			part = &exactKey
		case `"record"`:
			part = &l.record
		case `"tables"`:
			part = &l.tables
		case `"timers"`:
			part = &l.timers
		case `"layouts"`:
			part = &l.layouts
		case `"provisional"`:
			part = &provisional
		case `"stuck"`:
			part = &stuck
		case `"timer_order"`:
			part = &l.timerOrder
		default:
			flat = fmt.Appendf(flat, ",%s:%s", name, value)
			continue
		}
		if *part != nil {
			return l, fmt.Errorf("%s is given twice", name)
		}
		*part = value
	}
	if l.record == nil { // An export always has that, so these are a record's fields.
		flat = appendMember(appendMember(appendMember(flat, "provisional", provisional), "stuck", stuck), "timer_order", l.timerOrder)
		l.timerOrder = nil
	} else if stuck != nil {
		return l, errors.New("it could not be converted when it was exported: repair it in that cluster, and export again")
	}
	if flat != nil && l.record != nil {
		return l, fmt.Errorf(`it has fields both in "record" and beside it: %.60s`, flat[1:])
	} else if flat != nil {
		l.record, l.flat = append(flat, '}'), true
		l.record[0] = '{'
	}
	l.key, err = parseKey(key, exactKey)
	return l, err
}

func appendMember(members []byte, name string, value []byte) []byte {
	if value == nil {
		return members
	}
	return fmt.Appendf(members, ",%q:%s", name, value)
}

// parseKey takes a string, or a number in digits.
func parseKey(key, exact []byte) ([]byte, error) {
	switch {
	case exact != nil:
		parsed, err := base64.StdEncoding.AppendDecode(nil, bytes.Trim(exact, `"`))
		if err != nil || exact[0] != '"' {
			return nil, errors.New(`"key_base64" must be a string of base64`)
		}
		return parsed, nil
	case key == nil:
		return nil, errors.New(`it has no "key"`)
	case len(bytes.TrimLeft(key, "0123456789")) == 0:
		return key, nil
	case key[0] != '"':
		return nil, errors.New(`"key" must be a string`)
	}
	parsed, err := schema.Unquote(key)
	if err != nil {
		return nil, fmt.Errorf(`"key" %w`, err)
	}
	return parsed, nil
}

func isAbsent(value []byte) bool { return value == nil || value[0] == 'n' }

func eachOf(what string, object []byte, add func(name string, value []byte) error) error {
	if isAbsent(object) {
		return nil
	}
	if object[0] != '{' {
		return fmt.Errorf("%q must be an object", what)
	}
	for name, value := range schema.Members(object) {
		if err := add(string(name[1:len(name)-1]), value); err != nil {
			return err
		}
	}
	return nil
}

func (p *parser) addRow(name string, value []byte) (err error) {
	id := p.FindTable(name)
	switch old, known := p.known[name]; {
	case isAbsent(value):
		return nil
	case known && slices.Contains(p.named, old.id):
		id = int(old.id)
	case id < 0 && p.discards(name):
		return nil
	case id < 0 && p.isOld(name):
		return oldRowsError(name, errNoType)
	case id < 0:
		return lacked("table", name, name)
	}
	if _, given := p.entry.Row(uint8(id)); given {
		return fmt.Errorf("the table %s is given twice", name)
	}
	if t := &p.Tables[id]; t.List {
		value = fmt.Appendf(nil, `{%q:%s}`, t.Row.Fields[0].Name, value)
	}
	values, err := p.readers[id].FromJSON(p.values, value, wireSlack*int(p.Limits.RecordBytes), p.lacking)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	p.entry.PutRow(uint8(id), values[len(p.values):])
	p.values = values
	return nil
}

// wireSlack is how much larger than its stored form a row may be on the way there.
const wireSlack = 32

// addTimer takes one that had failed as merely overdue, since the version that it names is another cluster's.
func (p *parser) addTimer(name string, value []byte) error {
	id := p.findTimer(name)
	if id < 0 && p.discards("timers."+name) {
		return nil
	} else if id < 0 {
		return lacked("timer", name, "timers."+name)
	}
	var timer struct{ Due string }
	err := json.Unmarshal(value, &timer)
	switch due := parseDue(timer.Due); {
	case isAbsent(value):
		return nil
	case err != nil || due <= 0:
		return fmt.Errorf(`the timer %s is %.60s, and must be due from 1970 to 2262, with its time zone, in the form {"due":"2027-03-01T00:00:00Z"}`, name, value)
	case p.entry.Timer(uint8(id)).Due != 0:
		return fmt.Errorf("the timer %s is given twice", name)
	default:
		p.listed = append(p.listed, entry.Timer{ID: uint8(id), Due: due})
		p.entry.SetTimer(p.listed[len(p.listed)-1])
		return nil
	}
}

// parseDue takes RFC 3339, and the spellings of it that databases write. It returns 0 for any other text, or a time out of range.
func parseDue(text string) int64 {
	text = strings.Replace(text, " ", "T", 1)
	for _, zone := range []string{"Z07:00", "Z0700", "Z07"} {
		if due, err := time.Parse("2006-01-02T15:04:05"+zone, text); err == nil && due.Equal(time.Unix(0, due.UnixNano())) {
			return due.UnixNano()
		}
	}
	return 0
}

// checkOwners refuses a list or a timer without the row that it belongs to.
func (p *parser) checkOwners() error {
	need := func(what string, owner uint8) error {
		if _, found := p.entry.Row(owner); !found {
			return fmt.Errorf("%s needs a row of the table %s", what, p.Tables[owner].Name)
		}
		return nil
	}
	for _, row := range p.entry.Rows {
		if err := need(p.Tables[row.Table].Name, p.Tables[row.Table].Owner); err != nil && !p.Tables[row.Table].Kept {
			return err
		}
	}
	for _, t := range p.entry.Timers {
		if err := need(p.Timers[t.ID].Name, p.Timers[t.ID].Owner); err != nil {
			return err
		}
	}
	if p.entry.Empty() && p.discarded {
		return errAllDiscarded
	} else if p.entry.Empty() {
		return errors.New("it has a key, and nothing to store under it")
	}
	return nil
}

func (p *parser) addTo(s *Summary) {
	for name, n := range p.oldRows {
		s.OldRows[name] += n
	}
	for _, t := range p.Tables {
		p.addMissing(s, t.String(), t.Row)
	}
}

func (p *parser) addMissing(s *Summary, path string, t *schema.Type) {
	for t.Elem != nil {
		t = t.Elem
	}
	for i := range t.Fields {
		f := &t.Fields[i]
		if n := p.missing[f]; n > 0 {
			s.Missing[path+"."+f.Name] += n
			delete(p.missing, f)
		}
		p.addMissing(s, path+"."+f.Name, f.Type)
	}
}
