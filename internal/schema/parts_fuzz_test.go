package schema

import (
	"testing"

	"example.com/rulebook/internal/proof/fuzzing"
)

// FuzzParts parses a description with any parts, written as for withParts. One that is accepted may follow itself,
// names only tables that it has, and has types that can be used on hostile bytes.
func FuzzParts(f *testing.F) {
	const every = `"tables":[{"name":"t","layout":2,"row":A,"previous":B,"counted":true},{"name":"l","layout":1,"row":LIST,"parent":"t"}],` +
		`"formers":[{"name":"t","layout":1,"row":B}],"timers":[{"name":"w","table":"t"}],"jobs":[{"name":"j","doc":"","table":"t","args":A}],` +
		`"events":[{"name":"e","value":LIST}],"totals":["n"],` +
		`"sheets":[{"name":"s","row":{"kind":"struct","size":24,"fields":[{"name":"a","offset":8,"type":{"kind":"string"}}]}}]`
	sound, err := withParts(every)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(every, []byte("\x0a\x01a"))
	f.Add(`"tables":[{"name":"t","layout":1,"row":null},null],"events":[{}]`, []byte{8, 1})
	f.Fuzz(func(t *testing.T, parts string, value []byte) {
		fuzzing.LimitMemory(t, 64<<20+4000*len(parts))
		d, err := withParts(parts)
		if err != nil {
			return
		}
		if err := KeepsParts(d, d); err != nil || d.HasParts() && !d.MentionsParts() {
			t.Fatalf("it mentions parts: %v. It may follow itself: %v", d.MentionsParts(), err)
		}
		_, _ = KeepsParts(sound, d), KeepsParts(d, sound) // Either may refuse, and neither may panic.
		rows, messages, owners := typesAndOwners(&d.Parts)
		for _, name := range owners {
			if i, found := d.Table(name); !found || d.Tables[i].Parent != "" {
				t.Fatalf("a part belongs to %q, which is no table", name)
			}
		}
		for _, of := range append(messages, rows...) {
			checkWire(t, of, value)
		}
		for _, of := range rows {
			checkPacked(t, of, value)
		}
	})
}

func typesAndOwners(p *Parts) (rows, messages []*Type, owners []string) {
	for _, table := range p.Tables {
		if rows = append(rows, table.Row); table.Previous != nil {
			rows = append(rows, table.Previous)
		}
		if table.Parent != "" {
			owners = append(owners, table.Parent)
		}
	}
	for _, former := range p.Formers {
		rows = append(rows, former.Row)
	}
	for _, timer := range p.Timers {
		owners = append(owners, timer.Table)
	}
	for _, job := range p.Jobs {
		messages, owners = append(messages, job.Args), append(owners, job.Table)
	}
	for _, event := range p.Events {
		messages = append(messages, event.Value)
	}
	for _, sheet := range p.Sheets {
		rows = append(rows, sheet.Row)
	}
	return rows, messages, owners
}
