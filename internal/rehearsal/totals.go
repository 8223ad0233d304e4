package rehearsal

import (
	"cmp"
	"math/big"
	"slices"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/schema"
)

func sharedTotals(old, next *schema.Description) []string {
	return slices.DeleteFunc(slices.Clone(old.Totals), func(name string) bool { return !slices.Contains(next.Totals, name) })
}

// A counter asks one version for an entry's shares of its totals.
type counter struct {
	program  *sandbox.Program
	registry *machine.Registry
	instance *sandbox.Instance // once it has been needed
	entry    entry.Entry
	shares   []int64
}

func (j *job) newCounter(rules *sandbox.Program) counter {
	return counter{program: rules, registry: j.supposed.Registry, shares: make([]int64, len(rules.Description().Totals))}
}

// count fills in a counter's shares, which are zero if it fails.
func (p *runner) count(c *counter, r table.Record) (result sandbox.Result, err error) {
	if c.instance == nil {
		if c.instance, err = p.start(c.program); err != nil {
			return result, err
		}
	}
	if err := decode(c.registry, &c.entry, r); err != nil {
		return result, err
	}
	result, err = c.registry.Shares(c.shares, c.instance, c.program.Description(), &c.entry)
	p.fuel += result.Fuel
	return result, err
}

func (c *counter) share(total string) int64 {
	return c.shares[slices.Index(c.program.Description().Totals, total)]
}

// movement returns how far some changes move each of some totals. An entry that cannot be counted has no share.
func (p *runner) movement(c *counter, totals []string, changes []change) ([]big.Int, error) {
	moved := make([]big.Int, len(totals))
	tally := func(r table.Record, op func(z, x, y *big.Int) *big.Int) error {
		if !exists(r) || len(totals) == 0 {
			return nil
		}
		if _, err := p.count(c, r); err != nil {
			return err
		}
		for i, name := range totals {
			op(&moved[i], &moved[i], big.NewInt(c.share(name)))
		}
		return nil
	}
	for _, change := range changes {
		if err := cmp.Or(tally(change.after, (*big.Int).Add), tally(change.before, (*big.Int).Sub)); err != nil {
			return nil, err
		}
	}
	return moved, nil
}

func flowOf(total string, old, next *big.Int) plan.Flow {
	flow := plan.Flow{Name: total, Old: old, New: next}
	if old.Cmp(next) != 0 {
		flow.Differ = 1
	}
	return flow
}
