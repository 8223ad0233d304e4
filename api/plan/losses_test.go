package plan

import (
	"fmt"
	"testing"
)

func TestARewriteKeepsWhatItDestroysOrHasItNamed(t *testing.T) {
	emptied := func(name string) Field { return Field{Name: name, Kind: Kept, Changed: 1, Emptied: 1} }
	garbled, added, removed := Field{Name: "region", Kind: Kept, Changed: 1}, Field{Name: "new", Kind: Added, Changed: 1}, Field{Name: "old", Kind: Removed, Changed: 1}
	usual := Safeguards{KeepIfRoom: true}
	for name, c := range map[string]struct {
		field Field
		room  bool
		Safeguards
		want string
	}{
		"emptied":                  {emptied("used"), true, usual, "kept"},
		"garbled":                  {garbled, true, usual, "kept"},
		"garbled, with no room":    {garbled, false, usual, "final field_lost"},
		"garbled, and named":       {garbled, false, Safeguards{KeepIfRoom: true, Discard: []string{"region"}}, "final"},
		"garbled, and not to keep": {garbled, false, Safeguards{}, "final"},
		"garbled in another table": {Field{Name: "wallet/saved", Kind: Kept, Changed: 1}, true, usual, "kept field_lost"},
		"filled, with no room":     {Field{Name: "blank", Kind: Kept, Changed: 1}, false, usual, "final"},
		"only added":               {added, true, usual, "kept"},
		"only added, with no room": {added, false, usual, "final"},
		"emptied, with no room":    {emptied("used"), false, usual, "final field_lost"},
		"removed, with no room":    {removed, false, usual, "final field_lost"},
		"emptied, and not to keep": {emptied("used"), true, Safeguards{}, "final field_lost"},
		"named":                    {emptied("used"), false, Safeguards{Discard: []string{"used"}}, "final"},
		"another one named":        {emptied("used"), false, Safeguards{Discard: []string{"use"}}, "final field_lost"},
		"of a converted table":     {emptied("sim/account"), true, usual, "kept"},
		"of a table that stays":    {emptied("wallet/saved"), true, usual, "kept field_lost"},
		"a row of such a table":    {emptied("table:wallet"), true, usual, "kept field_lost"},
		"a timer that is moved":    {Field{Name: "timer:renew", Kind: Kept, Changed: 1}, true, usual, "kept"},
		"a timer":                  {emptied("timer:renew"), true, usual, "kept field_lost"},
	} {
		p := Plan{Records: Records{Converts: true, Total: 9, Sampled: 9, Tables: []string{"record", "sim"}, RoomToKeep: c.room, Fields: []Field{c.field, added}}}
		p.Records.OnlyFilled = []string{"blank"}
		p.Guard(c.Safeguards)
		got := map[bool]string{true: "kept", false: "final"}[p.KeepOld]
		if p.Outcome == Blocked {
			got = fmt.Sprint(got, " ", p.Blocks[0].Code)
		}
		if got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

// A long plan leaves out the fields that were added.
func TestATimerThatIsDueAtOnceBlocksThoughItIsNotListed(t *testing.T) {
	for _, discard := range [][]string{nil, {"timer:expire"}} {
		p := Plan{KeepOld: true, Records: Records{Converts: true, DueAtOnce: []string{"timer:expire"}}}
		if p.Guard(Safeguards{Discard: discard}); (p.Outcome == Blocked) != (discard == nil) {
			t.Errorf("discarding %v, the plan is %v", discard, p.Outcome)
		}
	}
}

func TestNoOldRowKeepsATimer(t *testing.T) {
	p := Plan{KeepOld: true, Records: Records{Converts: true, Fields: []Field{{Name: "timer:renew", Kind: Kept, Changed: 1, Emptied: 1}}}}
	if p.Guard(Safeguards{}); p.Outcome != Blocked {
		t.Errorf("the plan is %v", p.Outcome)
	}
}

func TestARepairThatMayShedOldRowsMustNameWhatItEmpties(t *testing.T) {
	for _, sheds := range []bool{false, true} {
		p := Plan{Repair: true, Records: Records{KeptBytes: 1, MayShed: sheds, Fields: []Field{{Name: "plan", Kind: Kept, Changed: 2, Emptied: 2}}}}
		if p.Guard(Safeguards{KeepIfRoom: true}); (p.Outcome == Blocked) != sheds {
			t.Errorf("the plan is %v, and it may shed: %v", p.Outcome, sheds)
		}
	}
}

// The field may get its first value after the rehearsal.
func TestARemovedFieldMustBeKeptOrNamedThoughItHasNoValueYet(t *testing.T) {
	for name, c := range map[string]struct {
		records Records
		said    Safeguards
		blocked bool
	}{
		"all seen": {blocked: true},
		"a sample": {records: Records{Sampled: 1, Total: 2}, blocked: true},
		"named":    {said: Safeguards{Discard: []string{"bonus"}}},
		"kept":     {records: Records{RoomToKeep: true}, said: Safeguards{KeepIfRoom: true}},
	} {
		p := Plan{Records: c.records}
		p.Records.Fields = []Field{{Name: "bonus", Kind: Removed}}
		if p.Guard(c.said); (p.Outcome == Blocked) != c.blocked {
			t.Errorf("%s: the plan is %v", name, p.Outcome)
		}
	}
}
