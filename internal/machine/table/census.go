package table

import (
	"slices"

	"example.com/rulebook/internal/machine/entry"
)

// A Census counts what is inside the records that have a header: see package entry. It is for operators,
// and no result may depend on it, since it leaves out the writes that are pending.
type Census struct {
	Headed  int64
	Tables  []TableCount // by id
	Timers  []int64      // that are set, by id
	Waiting []WaitCount  // of those; none is zero
}

// A TableCount counts the rows of one table.
type TableCount struct{ Rows, Bytes int64 }

// A Wait says which timer waits for a later version, and why: see entry.Timer.
type Wait struct {
	ID     uint8
	After  uint32
	Failed bool
}

// A WaitCount counts the timers that wait alike.
type WaitCount struct {
	Wait
	Timers int64
}

// Census returns a new one, of the committed records.
func (t *Table) Census() Census {
	var all Census
	all.add(&t.writer.census)
	for i := range t.writers {
		all.add(&t.writers[i].census)
	}
	return all
}

// count counts an entry in (+1) or out (-1).
func (c *Census) count(e *entry.Entry, sign int64) {
	c.Headed += sign
	for _, r := range e.Rows {
		c.addRows(int(r.Table), TableCount{sign, sign * int64(len(r.Value))})
	}
	for _, t := range e.Timers {
		*element(&c.Timers, int(t.ID)) += sign
		if t.After != 0 {
			c.addWaiting(WaitCount{Wait{t.ID, t.After, t.Failed}, sign})
		}
	}
}

func (c *Census) add(more *Census) {
	c.Headed += more.Headed
	for id, rows := range more.Tables {
		c.addRows(id, rows)
	}
	for id, timers := range more.Timers {
		*element(&c.Timers, id) += timers
	}
	for _, w := range more.Waiting {
		c.addWaiting(w)
	}
}

func (c *Census) addRows(id int, more TableCount) {
	table := element(&c.Tables, id)
	table.Rows += more.Rows
	table.Bytes += more.Bytes
}

func (c *Census) addWaiting(more WaitCount) {
	i := slices.IndexFunc(c.Waiting, func(w WaitCount) bool { return w.Wait == more.Wait })
	if i < 0 {
		c.Waiting = append(c.Waiting, more)
	} else if c.Waiting[i].Timers += more.Timers; c.Waiting[i].Timers == 0 {
		c.Waiting = slices.Delete(c.Waiting, i, i+1)
	}
}

// element lengthens a slice until it has a position. It takes whole cache lines, since each writer has slices of its own.
func element[T any](s *[]T, i int) *T {
	for len(*s) <= i {
		*s = append(slices.Grow(*s, 16), *new(T))
	}
	return &(*s)[i]
}
