package plan

import (
	"math/big"

	"example.com/rulebook/internal/words"
)

// EffectTooLarge is the code of the block for a price that is far off.
const EffectTooLarge = "effect_too_large"

const (
	// UsualMaxEffect is the percentage by which a method's effect on a total may change, unless the operator gives another.
	// It stops a price that is doubled, or that has lost a digit. See journal/limiting-a-price-change.md.
	UsualMaxEffect = 75
	// So many calls must move a total by another amount before the usual limit holds. Fewer may differ by chance, as when a bundle runs out sooner.
	enoughDiffering = 20
)

// LimitEffect blocks the plan if some method's effect on a total would change by over a percentage. It takes each method alone,
// since in the sum the top-ups hide a wrong price. A limit below the usual one holds however few calls differ.
//
// A call that the active rules fail has no price to compare. The rest are judged twice: all together, which shows goods that are
// given away, and only those that are ok under both versions, since a buyer who can no longer pay offsets one who pays double.
func (p *Plan) LimitEffect(percent float64) {
	for _, m := range p.Commands.Methods {
		for _, f := range m.Totals {
			calls, ran := "its "+words.Counted(m.Calls, "call"), f.Whole().plus(f.Failed, -1)
			if f.Failed != nil {
				calls = "its calls that did not fail"
			}
			if !p.limitFlow(m.Name, f.Name, calls, ran, percent) {
				p.limitFlow(m.Name, f.Name, "its calls that are ok under both versions", ran.plus(f.Stopped, -1), percent)
			}
		}
	}
	p.Outcome = p.outcome()
}

func (p *Plan) limitFlow(method, total, calls string, f *FlowPart, percent float64) (blocked bool) {
	if f.Differ < enoughDiffering && percent >= UsualMaxEffect {
		return false
	}
	const moves = "%s would move the total %q by %s, where %s moved it by %s. "
	change, finite := f.percent()
	switch {
	case !finite:
		p.block(EffectTooLarge, moves+"No --max-effect allows that", method, total, words.Signed(f.New), calls, words.Signed(f.Old))
	case change > percent:
		p.block(EffectTooLarge, moves+"That is a change of %.1f%%, and --max-effect allows %v%%",
			method, total, words.Signed(f.New), calls, words.Signed(f.Old), change, percent)
	}
	return !finite || change > percent
}

// percent returns the flow's change, as a percentage of all that the calls moved. It is not finite if they moved nothing, and now would.
func (f *FlowPart) percent() (_ float64, finite bool) {
	change, base := new(big.Int).Sub(f.New, f.Old), f.Old
	if f.Gross != nil && f.Gross.CmpAbs(base) > 0 {
		base = f.Gross
	}
	if base.Sign() == 0 {
		return 0, change.Sign() == 0
	}
	share := new(big.Rat).SetFrac(change.Mul(change, big.NewInt(100)), base)
	percent, _ := share.Abs(share).Float64()
	return percent, true
}
