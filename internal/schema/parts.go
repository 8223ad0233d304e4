package schema

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// Limits on the parts of host level 2.
const (
	MaxTables = 32 // with the records and the lists; there may be as many former tables
	MaxTimers = 32

	maxJobs   = 64
	maxEvents = 64
	maxSheets = 16
)

// RecordTable names the table that holds the records of host level 1. It is always Description.Tables[0].
const RecordTable = "record"

// Parts are what rules have beside their methods. A module refers to each by its position here.
type Parts struct {
	Tables  []Table  `json:"tables,omitempty"` // Parse puts RecordTable before those that the module lists
	Formers []Former `json:"formers,omitempty"`
	Timers  []Timer  `json:"timers,omitempty"`
	Jobs    []Job    `json:"jobs,omitempty"`
	Events  []Event  `json:"events,omitempty"`
	Sheets  []Sheet  `json:"sheets,omitempty"`
}

// A Table has at most one row for each key.
type Table struct {
	Name     string `json:"name"`
	Layout   uint32 `json:"layout"`
	Row      *Type  `json:"row"`                // of a list, a struct whose only field is a slice
	Previous *Type  `json:"previous,omitempty"` // what the table's conversion reads; nil if there is none
	Parent   string `json:"parent,omitempty"`   // set for a list: the table whose row it is deleted with
	Counted  bool   `json:"counted,omitempty"`  // its rows have shares of the totals
}

// A Former is a table as it was in an earlier layout, whose rows an upgrade kept. Rules only read it.
type Former struct {
	Name   string `json:"name"`
	Layout uint32 `json:"layout"`
	Row    *Type  `json:"row"`
}

// A Timer is a step that runs on one entry, at a time that the rules have set.
type Timer struct {
	Name  string `json:"name"`
	Table string `json:"table"` // whose row it is deleted with; never a list
}

// A Job is a step that an operator runs once on every row of a table.
type Job struct {
	Name  string `json:"name"`
	Doc   string `json:"doc"`
	Table string `json:"table"` // never a list
	Args  *Type  `json:"args"`
}

// An Event is a notice that commits with the writes of a call or a step.
type Event struct {
	Name  string `json:"name"`
	Value *Type  `json:"value"`
}

// A Sheet is a table of constants. Its rows lie in the module, beside the code.
type Sheet struct {
	Name string `json:"name"`
	Row  *Type  `json:"row"` // of bools, numbers and strings
}

type anyPart interface {
	key() string
	prepare(*Parts) error
}

func (t Table) key() string  { return t.Name }
func (f Former) key() string { return f.String() }
func (t Timer) key() string  { return t.Name }
func (j Job) key() string    { return j.Name }
func (e Event) key() string  { return e.Name }
func (s Sheet) key() string  { return s.Name }

// String returns the name that operators know it by, such as record@1.
func (f Former) String() string { return fmt.Sprintf("%s@%d", f.Name, f.Layout) }

// Table returns the position of the table or list with this name.
func (p *Parts) Table(name string) (index int, ok bool) { return find(p.Tables, name) }

// Timer returns the position of the timer with this name.
func (p *Parts) Timer(name string) (index int, ok bool) { return find(p.Timers, name) }

// Job returns the position of the job with this name.
func (p *Parts) Job(name string) (index int, ok bool) { return find(p.Jobs, name) }

// Event returns the position of the event with this name.
func (p *Parts) Event(name string) (index int, ok bool) { return find(p.Events, name) }

// Sheet returns the position of the sheet with this name.
func (p *Parts) Sheet(name string) (index int, ok bool) { return find(p.Sheets, name) }

func find[P anyPart](parts []P, key string) (index int, ok bool) {
	index = slices.IndexFunc(parts, func(p P) bool { return p.key() == key })
	return index, index >= 0
}

// HasParts reports whether there is anything beyond the table of records.
func (p *Parts) HasParts() bool {
	return len(p.Tables) > 1 || len(p.Formers)+len(p.Timers)+len(p.Jobs)+len(p.Events)+len(p.Sheets) > 0
}

// MentionsParts reports whether the text has any key that host level 1 refuses, even with an empty list.
func (d *Description) MentionsParts() bool {
	var keys struct{ Tables, Formers, Timers, Jobs, Events, Sheets json.RawMessage }
	_ = json.Unmarshal(d.encoded, &keys) // It has been parsed before.
	return len(slices.Concat(keys.Tables, keys.Formers, keys.Timers, keys.Jobs, keys.Events, keys.Sheets)) > 0
}

// prepare needs a table of records that has been prepared.
func (p *Parts) prepare(records Table) error {
	if _, taken := p.Table(RecordTable); taken {
		return fmt.Errorf("the name %q belongs to the table of records: give the other table another", RecordTable)
	}
	p.Tables = slices.Insert(p.Tables, 0, records)
	for _, err := range []error{
		prepareAll(p, p.Tables[1:], "table", MaxTables-1),
		prepareAll(p, p.Formers, "former table", MaxTables),
		prepareAll(p, p.Timers, "timer", MaxTimers),
		prepareAll(p, p.Jobs, "job", maxJobs),
		prepareAll(p, p.Events, "event", maxEvents),
		prepareAll(p, p.Sheets, "sheet", maxSheets),
	} {
		if err != nil {
			return err
		}
	}
	return nil
}

func prepareAll[P anyPart](all *Parts, parts []P, what string, most int) error {
	if len(parts) > most {
		return fmt.Errorf("the rules add %d %ss, and the limit is %d", len(parts), what, most)
	}
	for i, p := range parts {
		if err := p.prepare(all); err != nil {
			return fmt.Errorf("%s %.80q: %w", what, p.key(), err)
		}
		if first, _ := find(parts, p.key()); first != i {
			return fmt.Errorf("two %ss are named %q", what, p.key())
		}
	}
	return nil
}

func (t Table) prepare(all *Parts) error {
	if err := prepareStored(t.Name, t.Layout, t.Row); err != nil {
		return err
	}
	if t.Previous != nil {
		if t.Layout == 1 {
			return errNothingToConvert
		}
		if err := t.Previous.prepareRecord(); err != nil {
			return fmt.Errorf("its previous row: %w", err)
		}
	}
	if t.Parent == "" {
		return nil
	}
	if !t.Row.WrapsSlice() || t.Previous != nil && !t.Previous.WrapsSlice() {
		return errors.New("it is a list, so its row must be a struct whose only field is a slice")
	}
	return all.checkOwner(t.Parent)
}

// WrapsSlice reports whether a struct could be the row of a list.
func (t *Type) WrapsSlice() bool { return len(t.Fields) == 1 && t.Fields[0].Type.Kind == Slice }

func (f Former) prepare(all *Parts) error {
	if i, ok := all.Table(f.Name); ok && f.Layout >= all.Tables[i].Layout {
		return fmt.Errorf("the table has layout %d, and a former one must have an earlier layout", all.Tables[i].Layout)
	}
	return prepareStored(f.Name, f.Layout, f.Row)
}

func prepareStored(name string, layout uint32, row *Type) error {
	switch {
	case !validName(name):
		return badName("the name", name)
	case layout == 0:
		return errNoLayout
	}
	if err := row.prepareRecord(); err != nil {
		return fmt.Errorf("its row: %w", err)
	}
	return nil
}

// checkOwner checks the table that a list, a timer or a job belongs to.
func (p *Parts) checkOwner(name string) error {
	i, ok := p.Table(name)
	switch {
	case !ok:
		return fmt.Errorf("it belongs to the table %.80q, which the rules do not have", name)
	case p.Tables[i].Parent != "":
		return fmt.Errorf("it belongs to %.80q, which is a list and must be a table", name)
	}
	return nil
}

func (t Timer) prepare(all *Parts) error {
	if !validName(t.Name) {
		return badName("the name", t.Name)
	}
	return all.checkOwner(t.Table)
}

func (j Job) prepare(all *Parts) error {
	switch {
	case !validName(j.Name):
		return badName("the name", j.Name)
	case len(j.Doc) > maxDoc:
		return fmt.Errorf("its doc takes %d bytes, and the limit is %d", len(j.Doc), maxDoc)
	}
	if err := j.Args.prepareMessage(); err != nil {
		return fmt.Errorf("its arguments: %w", err)
	}
	return all.checkOwner(j.Table)
}

func (e Event) prepare(*Parts) error {
	if !validName(e.Name) {
		return badName("the name", e.Name)
	}
	if err := e.Value.prepareMessage(); err != nil {
		return fmt.Errorf("its value: %w", err)
	}
	return nil
}

func (s Sheet) prepare(*Parts) error {
	if err := prepareStored(s.Name, 1, s.Row); err != nil {
		return err
	}
	for _, f := range s.Row.Fields {
		if !f.Type.Kind.scalar() && f.Type.Kind != String {
			return fmt.Errorf("its field %s is %s, and a cell holds only a bool, a number or a string", f.Name, f.Type)
		}
	}
	return nil
}
