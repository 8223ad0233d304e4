package plan

import "testing"

func TestOnlyAFinalRewriteThatNothingTestedIsBlind(t *testing.T) {
	blind := Plan{Active: Rules{Layout: 1}, Next: Rules{Layout: 2}, Records: Records{Converts: true, Total: 9, Sampled: 9}}
	for name, c := range map[string]struct {
		change func(*Plan)
		want   bool
	}{
		"no calls and no totals":  {func(*Plan) {}, true},
		"a total over no records": {func(p *Plan) { p.Records.Totals = []Total{{Name: "money"}} }, true},
		"a total":                 {func(p *Plan) { p.Records.Totals = []Total{{Name: "money", Compared: 9}} }, false},
		"a call":                  {func(p *Plan) { p.Commands.Replayed = 1 }, false},
		"an empty cluster":        {func(p *Plan) { p.Records.Total, p.Records.Sampled = 0, 0 }, false},
		"the same layout":         {func(p *Plan) { p.Next.Layout, p.Records.Converts = 1, false }, false},
		"the old rows kept":       {func(p *Plan) { p.KeepOld = true }, false},
		"a repair":                {func(p *Plan) { p.Active.Layout, p.Repair = 2, true }, false},
	} {
		p := blind
		if c.change(&p); p.Blind() != c.want {
			t.Errorf("with %s, Blind is %v", name, !c.want)
		}
	}
}
