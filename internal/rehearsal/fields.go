package rehearsal

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/internal/schema"
)

const (
	mostFields     = 100  // in a plan
	mostLostFields = 2000 // since each must be named, those whose values are replaced are listed beyond that, without examples
	fieldExamples  = 2
	valueBytes     = 200 // of a value in an example
	// Comparing counts as this much fuel a byte, so that its time is not taken for the conversion's.
	comparingFuel = 10
)

// A comparer finds what a conversion does to each field of a record. It pairs the fields by name.
type comparer struct {
	old, next *schema.Record
	pairs     []pair
}

// A pair is one place in the old record and in the next: a field, or a column inside a list that both have.
type pair struct {
	name      string
	old, next place       // nil if that layout lacks it
	match     func() bool // if both have it
	list      *list       // if it is a list in both
}

// A place is a field, a column, a whole row or a due time.
type place interface {
	JSON() []byte
	// filled counts its values that are not zero.
	filled() int
}

type field struct{ *schema.Value }

func (f field) filled() int { return oneIf(!f.Empty()) }

type column struct{ *schema.Column }

func (c column) filled() int { return c.Filled }

// A list is a field whose columns are compared too. Their pairs follow its own.
type list struct {
	old, next               *schema.Value
	oldColumns, nextColumns []schema.Column
	pairs                   int
}

func newComparer(old, next *schema.Type) *comparer {
	c := &comparer{old: schema.NewRecord(old), next: schema.NewRecord(next)}
	for a, b := range byName(c.old.Values, c.next.Values, func(v *schema.Value) string { return v.Name }) {
		switch {
		case b == nil:
			c.pairs = append(c.pairs, pair{name: a.Name, old: field{a}})
		case a == nil:
			c.pairs = append(c.pairs, pair{name: b.Name, next: field{b}})
		default:
			l, inside := newList(a, b)
			c.pairs = append(c.pairs, pair{name: a.Name, old: field{a}, next: field{b}, match: schema.Matcher(a, b), list: l})
			c.pairs = append(c.pairs, inside...)
		}
	}
	return c
}

// newList returns nil unless both values are lists.
func newList(old, next *schema.Value) (l *list, inside []pair) {
	l = &list{old: old, next: next, oldColumns: old.Columns(), nextColumns: next.Columns()}
	if l.oldColumns == nil || l.nextColumns == nil {
		return nil, nil
	}
	for a, b := range byName(l.oldColumns, l.nextColumns, func(c *schema.Column) string { return c.Name }) {
		switch {
		case b == nil:
			inside = append(inside, pair{name: a.Name, old: column{a}})
		case a == nil:
			inside = append(inside, pair{name: b.Name, next: column{b}})
		default:
			inside = append(inside, pair{name: a.Name, old: column{a}, next: column{b}, match: func() bool { return a.Matches(b) }})
		}
	}
	l.pairs = len(inside)
	return l, inside
}

// byName yields each of the old with its namesake among the next, or nil, and then the rest of the next.
func byName[T any](old, next []T, name func(*T) string) iter.Seq2[*T, *T] {
	return func(yield func(*T, *T) bool) {
		unpaired := map[string]*T{}
		for i := range next {
			unpaired[name(&next[i])] = &next[i]
		}
		for i := range old {
			if !yield(&old[i], unpaired[name(&old[i])]) {
				return
			}
			delete(unpaired, name(&old[i]))
		}
		for i := range next {
			if unpaired[name(&next[i])] != nil && !yield(nil, &next[i]) {
				return
			}
		}
	}
}

// A fieldTally counts the records in which a field changes, apart from those in which it loses its value.
type fieldTally struct {
	emptied, altered changes
	filled           uint64 // those of the altered in which there was no such row or timer
	dueAtOnce        uint64 // and those in which a timer that was unset or still to come is now due
}

type changes struct {
	records  uint64
	examples []plan.Change
}

func (c *changes) add(more *changes) {
	c.records, c.examples = c.records+more.records, addExamples(c.examples, more.examples)
}

func addFields(sums, more []fieldTally) {
	for i := range more {
		sums[i].emptied.add(&more[i].emptied)
		sums[i].altered.add(&more[i].altered)
		sums[i].filled += more[i].filled
		sums[i].dueAtOnce += more[i].dueAtOnce
	}
}

func addExamples(list, more []plan.Change) []plan.Change {
	return append(list, more[:min(len(more), fieldExamples-len(list))]...)
}

// compare adds one record to the tallies, of which there is one for each pair.
func (c *comparer) compare(key, old, next []byte, tallies []fieldTally) error {
	if err := cmp.Or(c.old.Decode(old), c.next.Decode(next)); err != nil {
		return fmt.Errorf("the record %q: %w", key, err)
	}
	for i := 0; i < len(c.pairs); i++ {
		p := &c.pairs[i]
		differs := p.differs()
		if differs {
			tallies[i].count(key, p)
		}
		if l := p.list; l == nil {
			continue
		} else if !differs || l.next.Empty() { // There is no more to say of its columns.
			i += l.pairs
		} else if err := cmp.Or(l.old.Fill(l.oldColumns), l.next.Fill(l.nextColumns)); err != nil {
			return fmt.Errorf("the record %q: %w", key, err)
		}
	}
	return nil
}

func (p *pair) differs() bool {
	if filled(p.old)+filled(p.next) == 0 {
		return false
	}
	return p.match == nil || !p.match()
}

func (t *fieldTally) count(key []byte, p *pair) {
	switch p.old.(type) {
	case *row, *due: // A field's zero is a value like any other.
		t.filled += uint64(oneIf(filled(p.old) == 0))
	}
	like := &t.altered
	if p.next != nil && filled(p.next) < filled(p.old) {
		like = &t.emptied
	}
	if like.records++; len(like.examples) < fieldExamples {
		before, after := excerpts(textOf(p.old), textOf(p.next))
		like.examples = append(like.examples, plan.Change{Key: string(key), Before: before, After: after})
	}
}

func filled(p place) int {
	if p == nil {
		return 0
	}
	return p.filled()
}

func textOf(v place) []byte {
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

// onlyFilled names the rows and timers that differ only where there was none.
func onlyFilled(pairs []pair, tallies []fieldTally) (names []string) {
	for i, t := range tallies {
		if t.filled > 0 && t.filled == t.emptied.records+t.altered.records && len(names) < mostLostFields {
			names = append(names, pairs[i].name)
		}
	}
	return names
}

// dueAtOnce names the timers that a conversion brings forward to its own time.
func dueAtOnce(pairs []pair, tallies []fieldTally) (names []string) {
	for i, t := range tallies {
		if t.dueAtOnce > 0 {
			names = append(names, pairs[i].name)
		}
	}
	return names
}

// report lists the fields that differ, those that are emptied first. It counts those that it leaves out of a long list.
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
	for i := len(fields) - 1; i >= mostFields; i-- {
		if !fields[i].Alters() || i >= mostLostFields {
			fields, more = slices.Delete(fields, i, i+1), more+1
		} else {
			fields[i].Examples = []plan.Change{}
		}
	}
	return fields, more
}
