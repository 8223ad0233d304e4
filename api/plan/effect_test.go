package plan

import (
	"math/big"
	"testing"
)

func TestEachMethodsEffectIsLimitedAlone(t *testing.T) {
	huge := new(big.Int).Lsh(big.NewInt(1), 2000)
	flow := func(old, next int64, differ int) Flow {
		return Flow{Name: "money", Old: big.NewInt(old), New: big.NewInt(next), Differ: differ}
	}
	gross := func(f Flow, moved int64) Flow {
		f.Gross = big.NewInt(moved)
		return f
	}
	for name, c := range map[string]struct {
		flow    Flow
		percent float64
		blocks  bool
	}{
		"ten times dearer":                {flow(-100, -1000, 20), UsualMaxEffect, true},
		"doubled":                         {flow(-100, -200, 20), UsualMaxEffect, true},
		"a lost digit":                    {flow(-1000, -100, 20), UsualMaxEffect, true},
		"the wrong sign":                  {flow(-100, 100, 20), UsualMaxEffect, true},
		"halved":                          {flow(-100, -50, 20), UsualMaxEffect, false},
		"just at the limit":               {flow(-100, -175, 20), UsualMaxEffect, false},
		"a handful of calls":              {flow(-100, -1000, 19), UsualMaxEffect, false},
		"a handful, with a higher limit":  {flow(-100, -1000, 19), 200, false},
		"one call, with a lower limit":    {flow(-100, -111, 1), 10, true},
		"meant":                           {flow(-100, -1000, 20), 900, false},
		"no change allowed, and none":     {flow(0, 0, 20), 0, false},
		"it was free":                     {flow(0, -1, 20), 1e9, true},
		"a fee, where payments cancel":    {gross(flow(1, -100, 20), 10_000), UsualMaxEffect, false},
		"a fee that takes all of them":    {gross(flow(1, -9000, 20), 10_000), UsualMaxEffect, true},
		"beyond what any float can count": {Flow{Old: huge, New: new(big.Int).Lsh(huge, 1), Differ: 20}, UsualMaxEffect, true},
	} {
		p := Plan{Commands: Commands{Replayed: 1000, Methods: []Method{
			{Name: "charge", Totals: []Flow{c.flow}}, {Name: "topup", Totals: []Flow{flow(1e9, 1e9, 0)}},
		}}}
		if p.LimitEffect(c.percent); (p.Outcome == Blocked) != c.blocks || len(p.Blocks) > 1 {
			t.Errorf("%s: the plan is %s: %v", name, p.Outcome, p.Blocks)
		}
	}
}
