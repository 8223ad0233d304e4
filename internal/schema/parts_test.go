package schema

import (
	"fmt"
	"strings"
	"testing"
)

// withParts parses a description with more keys, in which A, B and LIST stand for types.
func withParts(parts string) (*Description, error) {
	one := func(name, of string) string {
		return fmt.Sprintf(`{"kind": "struct", "size": 24, "fields": [{"name": %q, "type": %s}]}`, name, of)
	}
	types := strings.NewReplacer("A", one("a", `{"kind": "int64"}`), "B", one("b", `{"kind": "int64"}`),
		"LIST", one("rows", `{"kind": "slice", "elem": {"kind": "int64"}}`))
	return Parse([]byte(types.Replace(`{"name": "n", "layout": 2, "record": A, "methods": [{"name": "m", "args": A, "reply": A}], ` + parts + "}")))
}

func mustHaveParts(t *testing.T, parts string) *Description {
	t.Helper()
	d, err := withParts(parts)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func TestWrongPartsAreRefused(t *testing.T) {
	const sim, list = `{"name": "sim", "layout": 1, "row": A}`, `{"name": "l", "layout": 1, "row": LIST, "parent": "record"}`
	for parts, want := range map[string]string{
		`"tables": [` + sim + "," + sim + "]":                                  `two tables are named "sim"`,
		`"tables": [` + strings.Repeat(sim+",", 31) + sim + "]":                "the rules add 32 tables, and the limit is 31",
		`"tables": [{"name": "record", "layout": 1, "row": A}]`:                `the name "record" belongs to the table of records`,
		`"tables": [{"name": "a@1", "layout": 1, "row": A}]`:                   `table "a@1": the name`,
		`"tables": [{"name": "t", "row": A}]`:                                  `table "t": the layout is 0`,
		`"tables": [{"name": "t", "layout": 1}]`:                               `table "t": its row: must be a struct`,
		`"tables": [{"name": "t", "layout": 1, "row": A, "previous": A}]`:      `table "t": layout 1 has nothing to convert from`,
		`"tables": [{"name": "t", "layout": 1, "row": A, "parent": "record"}]`: `table "t": it is a list, so its row must be`,
		`"tables": [{"name": "t", "layout": 1, "row": LIST, "parent": "t"}]`:   `table "t": it belongs to "t", which is a list`,
		`"formers": [{"name": "record", "layout": 2, "row": A}]`:               `former table "record@2": the table has layout 2`,
		`"timers": [{"name": "t", "table": "sim"}]`:                            `timer "t": it belongs to the table "sim", which the rules do not have`,
		`"tables": [` + list + `], "timers": [{"name": "t", "table": "l"}]`:    `timer "t": it belongs to "l", which is a list`,
		`"jobs": [{"name": "j", "table": "record"}]`:                           `job "j": its arguments: must be a struct`,
		`"events": [{"name": "e", "value": A}, {"name": "e", "value": B}]`:     `two events are named "e"`,
		`"sheets": [{"name": "s", "row": LIST}]`:                               `sheet "s": its field rows is []int64, and a cell holds only`,
	} {
		if _, err := withParts(parts); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

// Release 1.2.0 refuses these keys, so a module of host level 1 that had one would halt it.
func TestEvenAnEmptyListOfPartsIsMentioned(t *testing.T) {
	for parts, want := range map[string]bool{`"totals": []`: false, `"tables": []`: true, `"Sheets": null`: true} {
		if d := mustHaveParts(t, parts); d.MentionsParts() != want || d.HasParts() {
			t.Errorf("%s: mentions %v, has %v", parts, d.MentionsParts(), d.HasParts())
		}
	}
}

func TestATableFollowsItsStoredRows(t *testing.T) {
	table := func(rest string) *Table { return &mustHaveParts(t, `"tables": [{"name": "t", `+rest+"}]").Tables[1] }
	stored := table(`"layout": 2, "row": LIST`)
	for next, want := range map[string]string{
		`"layout": 2, "row": LIST, "previous": B`:      "false <nil>",
		`"layout": 3, "row": B, "previous": LIST`:      "true <nil>",
		`"layout": 2, "row": B`:                        "false table t changes its row type within layout 2",
		`"layout": 2, "row": LIST, "parent": "record"`: "false table t was a table and is now a list under record",
		`"layout": 1, "row": LIST`:                     "false table t has layout 1, and its rows have layout 2",
		`"layout": 4, "row": B, "previous": LIST`:      "false table t has layout 4, and its rows have layout 2",
		`"layout": 3, "row": B`:                        "false table t has layout 3, and no conversion from layout 2",
		`"layout": 3, "row": B, "previous": A`:         "false table t has a conversion that does not take the rows of layout 2",
	} {
		if got := fmt.Sprintln(table(next).Follows(stored)); !strings.HasPrefix(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestATimerKeepsItsTableAndAFormerTableItsType(t *testing.T) {
	old := mustHaveParts(t, `"tables": [{"name": "t", "layout": 1, "row": A}], "timers": [{"name": "x", "table": "t"}]`)
	for parts, want := range map[string]string{
		`"formers": [{"name": "t", "layout": 1, "row": A}], "timers": [{"name": "y", "table": "record"}]`: "<nil>",
		`"formers": [{"name": "t", "layout": 1, "row": B}]`:                                               "former table t@1 does not have the type that its rows had",
		`"timers": [{"name": "x", "table": "record"}]`:                                                    "timer x belonged to table t",
	} {
		if got := fmt.Sprint(KeepsParts(old, mustHaveParts(t, parts))); !strings.HasPrefix(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
