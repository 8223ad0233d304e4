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
	if row, found := e.Row(entry.Records); found {
		return rules.Shares(into, row)
	}
	return sandbox.Result{}, nil
}
