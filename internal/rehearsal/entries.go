package rehearsal

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/schema"
)

// An entryComparer finds where two entries differ, but for the old rows that upgrades have kept.
// It names a field of the records such as balance, one of another table sim/account,
// a row that only one of them has table:sim, and a due time timer:renew.
type entryComparer struct {
	registry  *lifecycle.Registry
	tables    []*tableComparer
	timers    []*timerComparer
	pairs     []pair // of them all
	old, next entry.Entry
	atOnce    due // up to this, a timer counts as due at the conversion that lies between them; 0 if none does
}

type tableComparer struct {
	id        uint8
	old, next row
	first     int       // the position of the pair of whole rows
	fields    *comparer // whose pairs follow that; nil for a new table
}

type timerComparer struct {
	old, next due
	pair      int
}

// A row is a place that holds a whole one, or none.
type row struct {
	reader *schema.Record
	value  []byte
	found  bool
}

func (r *row) filled() int { return oneIf(r.found) }

func (r *row) JSON() []byte {
	if !r.found {
		return []byte("none")
	}
	text, _ := r.reader.AppendJSON(nil, r.value) // which is nil if it is malformed, as for a field
	return text
}

// A due is a place that holds a timer's time, or 0.
type due int64

func (d *due) filled() int { return oneIf(*d != 0) }

func (d *due) JSON() []byte {
	if *d == 0 {
		return []byte("none")
	}
	return time.Unix(0, int64(*d)).UTC().AppendFormat(nil, time.RFC3339Nano)
}

func oneIf(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

// passComparer compares an entry before and after the conversion or the job that is being rehearsed.
func (j *job) passComparer() *entryComparer {
	c := newEntryComparer(j.supposed, j.catalog.Registry, j.supposed.Stamp-1)
	if j.plan.Records.Converts && j.request.Job == "" {
		c.atOnce = due(j.activated + int64(time.Minute))
	}
	return c
}

// newEntryComparer is for old entries that have some stamp, and only the tables and timers that were known then.
func newEntryComparer(next *lifecycle.Catalog, known *lifecycle.Registry, stamp uint32) *entryComparer {
	c := &entryComparer{registry: next.Registry}
	for id, t := range next.Tables {
		switch {
		case t.Kept:
		case id < len(known.Tables):
			c.addTable(uint8(id), next.TableIn(stamp, uint8(id)).Row)
		default:
			c.addTable(uint8(id), nil)
		}
	}
	for id, timer := range next.Timers {
		t := &timerComparer{pair: len(c.pairs)}
		p := pair{name: "timer:" + timer.Name, next: &t.next}
		if id < len(known.Timers) {
			p.old = &t.old
		}
		c.timers, c.pairs = append(c.timers, t), append(c.pairs, p)
	}
	return c
}

// addTable takes the type of the old rows, which is nil if there can be none.
func (c *entryComparer) addTable(id uint8, old *schema.Type) {
	declared := &c.registry.Tables[id]
	t := &tableComparer{id: id, next: row{reader: schema.NewRecord(declared.Row)}, first: len(c.pairs)}
	c.tables, c.pairs = append(c.tables, t), append(c.pairs, pair{name: "table:" + declared.Name, next: &t.next})
	if old == nil {
		return
	}
	t.old.reader, t.fields = schema.NewRecord(old), newComparer(old, declared.Row)
	c.pairs[t.first].old = &t.old
	for _, p := range t.fields.pairs {
		if id != entry.Records {
			p.name = declared.Name + "/" + p.name
		}
		c.pairs = append(c.pairs, p)
	}
}

func (c *entryComparer) newTallies() []fieldTally { return make([]fieldTally, len(c.pairs)) }

func (c *entryComparer) report(tallies []fieldTally) (fields []plan.Field, more int) {
	return (&comparer{pairs: c.pairs}).report(tallies)
}

// compare adds one key's entries to the tallies.
func (c *entryComparer) compare(key []byte, old, next table.Record, tallies []fieldTally) (same bool, err error) {
	if err := cmp.Or(decode(c.registry, &c.old, old), decode(c.registry, &c.next, next)); err != nil {
		return false, err
	}
	same = true
	for _, t := range c.tables {
		alike, err := c.compareRows(t, key, tallies)
		if err != nil {
			return false, err
		}
		same = same && alike
	}
	for id, t := range c.timers {
		t.old, t.next = due(c.old.Timer(uint8(id)).Due), due(c.next.Timer(uint8(id)).Due)
		if t.old != t.next {
			same = false
			tallies[t.pair].count(key, &c.pairs[t.pair])
			tallies[t.pair].dueAtOnce += uint64(oneIf(t.next != 0 && t.next <= c.atOnce && (t.old == 0 || c.atOnce < t.old)))
		}
	}
	return same, nil
}

func (c *entryComparer) compareRows(t *tableComparer, key []byte, tallies []fieldTally) (same bool, err error) {
	t.old.value, t.old.found = c.old.Row(t.id)
	t.next.value, t.next.found = c.next.Row(t.id)
	switch {
	case t.old.found != t.next.found:
		tallies[t.first].count(key, &c.pairs[t.first])
		return false, nil
	case t.old.found:
		err = t.fields.compare(key, t.old.value, t.next.value, tallies[t.first+1:])
	}
	return bytes.Equal(t.old.value, t.next.value), err
}

// keptBytes returns what the later of the entries that were last compared takes for old rows which the earlier had not kept.
func (c *entryComparer) keptBytes() int64 {
	with := c.next.Size()
	c.next.Rows = slices.DeleteFunc(c.next.Rows, func(r entry.Row) bool {
		_, had := c.old.Row(r.Table)
		return c.registry.Tables[r.Table].Kept && !had
	})
	return int64(with - c.next.Size())
}

func decode(registry *lifecycle.Registry, into *entry.Entry, r table.Record) error {
	if !exists(r) {
		into.Reset()
	} else if err := registry.Decode(into, r); err != nil {
		return fmt.Errorf("the record %q: %w", r.Key, err)
	}
	return nil
}

// A matcher compares an entry as the active rules leave it with the same as the next rules do. It converts the first, if need be.
type matcher struct {
	*entryComparer
	runner  *runner
	upgrade *machine.Settler // nil if the layouts stay
}

func (j *job) newMatcher(p *runner, next *course) *matcher {
	m := &matcher{entryComparer: j.outcomeComparer(), runner: p}
	if j.changesLayouts() {
		m.upgrade = p.settler(next)
	}
	return m
}

func (j *job) outcomeComparer() *entryComparer {
	return newEntryComparer(j.supposed, j.supposed.Registry, j.supposed.Stamp)
}

// match adds to the tallies, or returns a mishap if the difference is not one of fields.
func (m *matcher) match(old, next table.Record, tallies []fieldTally) (same bool, mishap string, err error) {
	if exists(old) && exists(next) && m.upgrade != nil {
		converted, err := m.runner.settle(m.upgrade, old, passOnly)
		if err != nil {
			return false, "", err
		} else if stuck := converted.Stuck; stuck != nil {
			return false, "cannot be converted as the active rules leave it: " + trouble(stuck.Reason, stuck.Printed), nil
		}
		old = converted.Record
	}
	switch {
	case sameEntry(old, next):
		return true, "", nil
	case !exists(old):
		return false, "exists only under the next rules", nil
	case !exists(next):
		return false, "exists only under the active rules", nil
	}
	m.runner.fuel += comparingFuel * int64(len(old.Value)+len(next.Value))
	same, err = m.compare(old.Key, old, next, tallies)
	return same, "", err
}
