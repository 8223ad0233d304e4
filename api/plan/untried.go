package plan

import "slices"

// Untried is the code with which `rulebook upgrade --yes` stops at a plan that is Blind.
const Untried = "untried"

// Blind reports whether the upgrade would rewrite records, although nothing has put the result to a test:
// no call was replayed on a converted record, and no total was compared. That a conversion does not fail says nothing of what it writes.
//
// With no records, or if the operator has asked to keep the old ones, there is nothing to lose.
func (p *Plan) Blind() bool {
	final := p.Records.Converts && !p.Repair && (!p.KeepOld || p.KeptByDefault) && p.Records.Total > 0
	compared := slices.ContainsFunc(p.Records.Totals, func(t Total) bool { return t.Compared > 0 })
	return final && p.Commands.Replayed == 0 && !compared
}
