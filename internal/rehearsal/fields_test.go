package rehearsal

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/internal/schema"
)

// typeOf makes a struct of fields such as "name string". One of kind struct holds a city and a street.
func typeOf(fields ...string) *schema.Type {
	const place = `"struct", "size": 32, "fields": [{"name": "city", "type": {"kind": "string"}}, {"name": "street", "offset": 16, "type": {"kind": "string"}}]`
	for i, f := range fields {
		name, kind, _ := strings.Cut(f, " ")
		kind = strings.Replace(strconv.Quote(kind), `"struct"`, place, 1)
		fields[i] = fmt.Sprintf(`{"name": %q, "offset": %d, "type": {"kind": %s}}`, name, 32*i, kind)
	}
	const description = `{"name": "x", "layout": 1, "record": {"kind": "struct", "size": %d, "fields": [%s]},
		"methods": [{"name": "m", "args": {"kind": "struct"}, "reply": {"kind": "struct"}}]}`
	return must(schema.Parse(fmt.Appendf(nil, description, 32*len(fields), strings.Join(fields, ",")))).Record
}

func TestFieldsArePairedByName(t *testing.T) {
	old := typeOf("home struct", "units uint8", "note string", "fax string")
	next := typeOf("units int64", "home struct", "note string", "email string")
	c, long := newComparer(old, next), strings.Repeat("x", 300)
	tallies := make([]fieldTally, len(c.pairs))
	for i, r := range [][2]string{
		{`{"units": 5, "home": {"city": "Rome", "street": "Appia"}}`, `{"units": 5, "home": {"city": "Roma", "street": "Appia"}}`},
		{`{"home": {"city": "Oslo"}, "fax": "12"}`, `{}`},
		{`{"note": "` + long + `a"}`, `{"note": "` + long + `b"}`},
	} {
		before, after := must(old.FromJSON(nil, []byte(r[0]))), must(next.FromJSON(nil, []byte(r[1])))
		must(0, c.compare(fmt.Append(nil, i), must(old.Stored(before)), must(next.Stored(after)), tallies))
	}
	fields, _ := c.report(tallies)
	want := fmt.Sprintf(`[{home.city kept 2 1 [{1 "Oslo" ""} {0 "Rome" "Roma"}]} {note kept 1 0 [{2 ...%[1]sa" ...%[1]sb"}]} `+
		`{fax removed 1 0 [{1 "12" }]} {email added 0 0 []}]`, long[:50])
	if got := fmt.Sprint(fields); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
	judged := plan.Judge([]*plan.Plan{{Records: plan.Records{Fields: fields}, Commands: plan.Commands{Replayed: 1}}})
	if warnings := fmt.Sprint(judged.Warnings); judged.Outcome != plan.Warned || !strings.Contains(warnings, `"home.city"`) || !strings.Contains(warnings, `"fax"`) {
		t.Errorf("the outcome is %s, with the warnings %s", judged.Outcome, warnings)
	}
}
