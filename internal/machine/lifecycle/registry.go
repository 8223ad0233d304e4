package lifecycle

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/schema"
)

// A Registry says what the entries hold, and which steps are outstanding for them. It is immutable.
// Only the id of a dropped table is ever used again, so rows outlast the versions that lack their table.
type Registry struct {
	Tables       []Table  // by id; the first holds the records
	Timers       []Timer  // by id
	Jobs         []JobRun // oldest first; only the last can be running
	TimersPaused bool     // wakes are refused; calls still run the timers of the keys that they touch
	// Stamp is that of an entry which has been through every pass. While one runs, the rest have the stamp before.
	// It starts as the records' layout, and stays so while every pass converts the records.
	Stamp uint32
	// Converted is the latest version that changed a table's layout, or 0.
	Converted uint32
	// Restamps counts the passes that have left the records' layout as it was.
	Restamps uint32

	starts  []int64 // for each version, the first due time that it owns; 0 for one from below level 4
	movedTo uint32  // the latest repair from before the raise to level 5
	repair  uint32  // the latest version that is a repair; it runs the timers that were outstanding then

	marks           bool       // some job may have marked entries
	repairDropped   bool       // see held.go
	oldLayoutRepair uint32     // the latest repair before Converted
	oldHoldEnded    bool       // that one was rolled back, and a repair has come since Converted
	bindings        []*Binding // of each version
	sum             table.Sum
}

// A Table is one that some version has had, in its latest layout, or else the old rows of one that an upgrade kept.
type Table struct {
	Name    string
	Layout  uint32
	Row     *schema.Type
	List    bool
	Owner   uint8 // the table whose row it is deleted with, or else its own id
	Kept    bool
	Dropped bool // its rows are gone, or the running pass is removing them

	declared  *schema.Table // by the latest version that had it in this layout
	inherited bool          // see inherited.go
}

// String returns the name that operators know it by, such as sim, or record@1 if it is Kept.
func (t *Table) String() string {
	if t.Kept {
		return schema.Former{Name: t.Name, Layout: t.Layout}.String()
	}
	return t.Name
}

// A Timer is one that some version has had.
type Timer struct {
	Name  string
	Owner uint8 // the table whose row it is deleted with
}

// A Binding has the id for each position in one description.
type Binding struct {
	Tables, Timers []uint8
	Formers        []int // -1 for one that was never kept
}

// MostIDs is how many tables, and how many timers, a cluster can ever have.
const MostIDs = math.MaxUint8

// MostStamp leaves room for any number of passes below entry.Headed.
const MostStamp = 1 << 30

// Plain reports whether no entry can have a header. Then a layout may be any number.
func (r *Registry) Plain() bool { return r.onlyRecords() && !r.marks }

func (r *Registry) onlyRecords() bool { return len(r.Tables) == 1 && len(r.Timers) == 0 }

// check says why entries could not be stored under r.
func (r *Registry) check() error {
	switch {
	case len(r.Tables) > MostIDs || len(r.Timers) > MostIDs:
		return fmt.Errorf("the cluster would have had %d tables, kept ones included, and %d timers, and the limit for each is %d", len(r.Tables), len(r.Timers), MostIDs)
	case !r.Plain() && r.Stamp > MostStamp:
		return fmt.Errorf("the records have layout %d, and tables, timers, jobs and kept rows need one of at most %d", r.Tables[entry.Records].Layout, MostStamp)
	}
	return nil
}

// FindTable returns a table's id, or -1.
func (r *Registry) FindTable(name string) int {
	return slices.IndexFunc(r.Tables, func(t Table) bool { return !t.Kept && t.Name == name })
}

// findKept returns the id under which a table's rows of some layout are kept, or -1.
func (r *Registry) findKept(name string, layout uint32) int {
	return slices.IndexFunc(r.Tables, func(t Table) bool { return t.Kept && t.Layout == layout && t.Name == name })
}

// HasTable reports whether a version declares a table.
func (r *Registry) HasTable(version uint32, id uint8) bool {
	return slices.Contains(r.bindings[version-1].Tables, id)
}

// HasTimer reports whether a version declares a timer.
func (r *Registry) HasTimer(version uint32, id uint8) bool {
	return slices.Contains(r.bindings[version-1].Timers, id)
}

// Converts returns the ids of the tables whose layouts some rules would change.
func (r *Registry) Converts(d *schema.Description) (ids []uint8) {
	for _, t := range d.Tables {
		if id := r.FindTable(t.Name); id >= 0 && r.Tables[id].Layout != t.Layout {
			ids = append(ids, uint8(id))
		}
	}
	return ids
}

// keep adds a table for the rows of another in some layout, unless there is one. No drop may be running.
// Dropped tables are remembered, so that a drop can be repeated, until half of the ids are taken.
func (r *Registry) keep(name string, layout uint32, level int) {
	if r.findKept(name, layout) >= 0 {
		return
	}
	kept := Table{Name: name, Layout: layout, Kept: true}
	r.Tables = slices.Clone(r.Tables)
	if id := slices.IndexFunc(r.Tables, func(t Table) bool { return t.Dropped }); id >= 0 && len(r.Tables) >= MostIDs/2 && release.DroppedTablesAreReused.At(level) {
		r.Tables[id] = kept
	} else {
		r.Tables = append(r.Tables, kept)
	}
}

// HasTablesToSpare reports whether at most half of all ids for tables are in use.
func (r *Registry) HasTablesToSpare() bool {
	return len(slices.DeleteFunc(slices.Clone(r.Tables), func(t Table) bool { return t.Dropped })) <= MostIDs/2
}

// owner returns the version that was, or is to be, active when a timer is due.
func (r *Registry) owner(due int64) uint32 {
	n := len(r.starts)
	if r.starts[n-1] > due {
		n = sort.Search(n, func(i int) bool { return r.starts[i] > due })
	}
	return uint32(n)
}

// setRegistry completes r from the versions, and makes it the catalog's. All but what encodeRegistry writes is derived here,
// so below level 4, which stores no registry, a restored machine has the same one as a machine that never stopped.
func (c *Catalog) setRegistry(r Registry) {
	r.Tables, r.Timers, r.Converted, r.bindings = slices.Clone(r.Tables), nil, 0, nil
	for i := range r.Tables {
		r.Tables[i].declared = nil
	}
	for i := range c.Versions {
		r.bindings = append(r.bindings, r.bind(&c.Versions[i]))
	}
	r.bindInherited()
	c.findRepairs(&r)
	r.marks = slices.ContainsFunc(r.Jobs, func(j JobRun) bool { return j.Mark != 0 })
	r.starts = append(make([]int64, len(c.Versions)-len(r.starts)), r.starts...)
	r.Stamp = c.Layout() + r.Restamps
	var e codec.Encoder
	r.encode(&e, c.Level)
	r.sum = table.Hash(e, 0)
	c.Registry = &r
}

// bind registers what a version declares.
func (r *Registry) bind(v *Version) *Binding {
	d, b := v.Description, new(Binding)
	for _, t := range d.Tables {
		if r.FindTable(t.Name) < 0 {
			r.Tables = append(r.Tables, Table{Name: t.Name})
		}
		b.Tables = append(b.Tables, uint8(r.FindTable(t.Name)))
	}
	for i, id := range b.Tables {
		t := &d.Tables[i]
		if before := r.Tables[id].declared; before != nil && before.Layout != t.Layout {
			r.Converted = v.Number
		}
		next := Table{Name: t.Name, Layout: t.Layout, Row: t.Row, Owner: id, declared: t}
		if t.Parent != "" {
			next.List, next.Owner = true, uint8(r.FindTable(t.Parent))
		}
		r.Tables[id] = next
		if kept := r.findKept(t.Name, t.Layout); kept >= 0 {
			next.Kept, next.Dropped = true, r.Tables[kept].Dropped
			r.Tables[kept] = next
		}
	}
	for _, t := range d.Timers {
		timer := Timer{t.Name, uint8(r.FindTable(t.Table))}
		if !slices.Contains(r.Timers, timer) {
			r.Timers = append(r.Timers, timer)
		}
		b.Timers = append(b.Timers, uint8(slices.Index(r.Timers, timer)))
	}
	for _, f := range d.Formers {
		b.Formers = append(b.Formers, r.findKept(f.Name, f.Layout))
	}
	return b
}

// enroll brings the registry up to date with a version that has just been appended, and owns the timers due from start on.
func (c *Catalog) enroll(start int64) {
	r, v := *c.Registry, c.Active()
	if release.Entries.At(c.Level) {
		r.starts = append(slices.Clip(r.starts), start)
		if v.Repair {
			r.repair = v.Number
		}
	}
	c.setRegistry(r)
}

// Decode sets e to a stored entry, whose memory its rows share.
func (r *Registry) Decode(e *entry.Entry, stored table.Record) error {
	return r.DecodeValue(e, stored.Layout, stored.Value)
}

// DecodeValue is Decode for the parts of a record.
func (r *Registry) DecodeValue(e *entry.Entry, layout uint32, value []byte) error {
	if r.Plain() {
		e.SetPlain(value)
		return nil
	}
	if err := e.Decode(layout, value); err != nil {
		return err
	}
	if slices.ContainsFunc(e.Rows, func(row entry.Row) bool { return int(row.Table) >= len(r.Tables) }) ||
		slices.ContainsFunc(e.Timers, func(t entry.Timer) bool { return int(t.ID) >= len(r.Timers) }) {
		return entry.ErrDamaged
	}
	return nil
}

// TableIn returns a table as it is in a stored entry, given that entry's layout number. It differs from Tables[id]
// if the running migration has yet to convert the entry.
func (c *Catalog) TableIn(layout uint32, id uint8) Table {
	t := c.Tables[id]
	if !c.AwaitsPass(layout) || !slices.Contains(c.Migration.Tables, id) {
		return t
	}
	d := c.Versions[c.Converted-1].Description
	position, _ := d.Table(t.Name)
	t.Layout, t.Row = t.Layout-1, d.Tables[position].Previous
	return t
}

// Binding returns the ids of what a version declares.
func (r *Registry) Binding(version uint32) *Binding { return r.bindings[version-1] }

// Start returns the first due time that a version owns.
func (r *Registry) Start(version uint32) int64 { return r.starts[version-1] }
