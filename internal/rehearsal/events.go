package rehearsal

import (
	"bytes"
	"cmp"
	"slices"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/schema"
)

// An emitted is an event, in a form that can be compared with one of another version.
type emitted struct{ name, key, json string }

// appendEmitted takes the description of the version that emitted them.
func (p *runner) appendEmitted(list []emitted, events entry.Events, d *schema.Description) []emitted {
	for e := range events.All() {
		declared := &d.Events[e.Position]
		text, _ := declared.Value.ToJSON(nil, e.Value) // The host has encoded it.
		list = append(list, emitted{declared.Name, string(e.Key), string(text)})
		p.fuel += comparingFuel * int64(len(text))
	}
	return list
}

// An eventTally has an item for each name, in their order.
type eventTally []plan.Event

func (t *eventTally) named(name string) *plan.Event {
	i, found := slices.BinarySearchFunc(*t, name, func(e plan.Event, name string) int { return cmp.Compare(e.Name, name) })
	if !found {
		*t = slices.Insert(*t, i, plan.Event{Name: name, Examples: []plan.Change{}})
	}
	return &(*t)[i]
}

// compare counts what one call, or one key's timers, emit under the two versions.
func (t *eventTally) compare(old, next []emitted) {
	for _, e := range old {
		t.named(e.name).Old++
	}
	for _, e := range next {
		t.named(e.name).New++
	}
	if slices.Equal(old, next) {
		return
	}
	for i := range *t {
		tally := &(*t)[i]
		if example, differ := firstDifference(only(old, tally.Name), only(next, tally.Name)); differ {
			tally.Differ++
			tally.Examples = addExamples(tally.Examples, []plan.Change{example})
		}
	}
}

func only(events []emitted, name string) []emitted {
	return slices.DeleteFunc(slices.Clone(events), func(e emitted) bool { return e.name != name })
}

func firstDifference(old, next []emitted) (example plan.Change, differ bool) {
	none := emitted{json: "none"}
	old, next = append(old, none), append(next, none)
	for i := range min(len(old), len(next)) {
		a, b := old[i], next[i]
		if a == b {
			continue
		}
		after := bytes.NewBufferString(b.json)
		if a != none && b != none && a.key != b.key {
			after.WriteString(" on the key " + b.key)
		}
		example.Key = cmp.Or(a.key, b.key)
		example.Before, example.After = excerpts([]byte(a.json), after.Bytes())
		return example, true
	}
	return example, false
}

func (t *eventTally) add(more eventTally) {
	for _, e := range more {
		sum := t.named(e.Name)
		sum.Old, sum.New, sum.Differ = sum.Old+e.Old, sum.New+e.New, sum.Differ+e.Differ
		sum.Examples = addExamples(sum.Examples, e.Examples)
	}
}
