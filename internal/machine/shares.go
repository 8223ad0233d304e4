package machine

import (
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/schema"
)

// Shares fills in an entry's share of each total that some rules declare, given an instance of those. They are zero unless the result is OK.
// Only rehearsals and exports count totals.
func (r *Registry) Shares(into []int64, rules *sandbox.Instance, d *schema.Description, e *entry.Entry) (sandbox.Result, error) {
	clear(into)
	var fuel int64
	for _, row := range e.Rows {
		position, declared := d.Table(r.Tables[row.Table].Name)
		if !declared || r.Tables[row.Table].Kept {
			continue
		}
		result, err := rules.AddShares(into, position, row.Value)
		if err != nil || result.Outcome != sandbox.OK {
			clear(into)
			return result, err
		}
		fuel += result.Fuel
	}
	return sandbox.Result{Fuel: fuel}, nil
}
