package rehearsal

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/internal/schema"
)

const (
	mostFields    = 100 // in a plan
	fieldExamples = 2
	valueBytes    = 200 // of a value in an example
	// Comparing counts as this much fuel a byte, so that its time is not taken for the conversion's.
	comparingFuel = 10
)

// A comparer finds what a conversion does to each field of a record. It pairs the fields by name.
type comparer struct {
	old, next *schema.Record
	pairs     []pair
}

// A pair is one field in the old record and in the next. Either is nil if that layout lacks it.
type pair struct {
	name      string
	old, next *schema.Value
	match     func() bool // if both have it
}

func newComparer(old, next *schema.Type) *comparer {
	c := &comparer{old: schema.NewRecord(old), next: schema.NewRecord(next)}
	position := map[string]int{}
	for i := range c.old.Values {
		v := &c.old.Values[i]
		position[v.Name], c.pairs = i, append(c.pairs, pair{name: v.Name, old: v})
	}
	for i := range c.next.Values {
		v := &c.next.Values[i]
		if at, kept := position[v.Name]; kept {
			c.pairs[at].next, c.pairs[at].match = v, schema.Matcher(c.pairs[at].old, v)
		} else {
			c.pairs = append(c.pairs, pair{name: v.Name, next: v})
		}
	}
	return c
}

// A fieldTally counts the records in which a field changes, apart from those in which it loses its value.
type fieldTally struct{ emptied, altered changes }

type changes struct {
	records  uint64
	examples []plan.Change
}

func (c *changes) add(more *changes) {
	c.records, c.examples = c.records+more.records, addExamples(c.examples, more.examples)
}

func addExamples(list, more []plan.Change) []plan.Change {
	return append(list, more[:min(len(more), fieldExamples-len(list))]...)
}

// compare adds one record to the tallies, of which there is one for each pair.
func (c *comparer) compare(key, old, next []byte, tallies []fieldTally) error {
	if err := cmp.Or(c.old.Decode(old), c.next.Decode(next)); err != nil {
		return fmt.Errorf("the record %q: %w", key, err)
	}
	for i, p := range c.pairs {
		if empty(p.old) && empty(p.next) || p.match != nil && p.match() {
			continue
		}
		like := &tallies[i].altered
		if p.next != nil && p.next.Empty() {
			like = &tallies[i].emptied
		}
		if like.records++; len(like.examples) < fieldExamples {
			before, after := excerpts(textOf(p.old), textOf(p.next))
			like.examples = append(like.examples, plan.Change{Key: string(key), Before: before, After: after})
		}
	}
	return nil
}

func empty(v *schema.Value) bool { return v == nil || v.Empty() }

func textOf(v *schema.Value) []byte {
	if v == nil {
		return nil
	}
	return v.JSON()
}

// excerpts shortens two values around the place where they first differ.
func excerpts(a, b []byte) (string, string) {
	same := 0
	for same < min(len(a), len(b)) && a[same] == b[same] {
		same++
	}
	start := 0
	if same > valueBytes*3/4 {
		start = same - valueBytes/4
	}
	return excerpt(a, start), excerpt(b, start)
}

func excerpt(value []byte, start int) string {
	end := min(len(value), start+valueBytes)
	text := strings.ToValidUTF8(string(value[start:end]), "")
	if start > 0 {
		text = "..." + text
	}
	if end < len(value) {
		text += "..."
	}
	return text
}

// report lists the fields that differ, those that are emptied first. It leaves out any beyond mostFields, and counts them.
func (c *comparer) report(tallies []fieldTally) (fields []plan.Field, more int) {
	fields = []plan.Field{}
	for i, t := range tallies {
		p := c.pairs[i]
		f := plan.Field{Name: p.name, Kind: plan.Kept, Changed: t.emptied.records + t.altered.records, Emptied: t.emptied.records}
		f.Examples = addExamples(addExamples([]plan.Change{}, t.emptied.examples), t.altered.examples)
		switch {
		case p.old == nil:
			f.Kind = plan.Added
		case p.next == nil:
			f.Kind = plan.Removed
		case f.Changed == 0:
			continue
		}
		fields = append(fields, f)
	}
	slices.SortStableFunc(fields, func(a, b plan.Field) int { return cmp.Compare(b.Emptied, a.Emptied) })
	shown := min(len(fields), mostFields)
	return fields[:shown], len(fields) - shown
}
