package rehearsal

import (
	"cmp"
	"math/big"
	"slices"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/sandbox"
)

// totalsOf returns the totals that entries have shares of as some version leaves them, by whether the next rules declare them too.
// They are that version's, and those of any table that it lacks and the next rules bring back.
func (j *job) totalsOf(version uint32) (shared, dropped []string) {
	next := j.next.Description()
	all := slices.Clone(j.catalog.Versions[version-1].Description.Totals)
	for _, t := range next.Tables {
		declarers := j.catalog.Declarers(t.Name, version)
		if len(declarers) == 0 {
			continue
		}
		d := declarers[0].Description
		if position, _ := d.Table(t.Name); d.Tables[position].Counted {
			all = append(all, d.Totals...)
		}
	}
	dropped = []string{}
	for i, name := range all {
		switch {
		case slices.Contains(all[:i], name):
		case slices.Contains(next.Totals, name):
			shared = append(shared, name)
		default:
			dropped = append(dropped, name)
		}
	}
	return shared, dropped
}

// A counter gives a stored entry's shares of some totals.
type counter struct {
	*machine.Counter
	registry *lifecycle.Registry
	entry    entry.Entry
}

// newCounters returns one for the entries as some version leaves them, and one for those of the next course. They last as long as the runner.
// The second omits the tables that this very upgrade leaves out, so that money cannot go out of the rules' reach unnoticed.
func (j *job) newCounters(p *runner, version uint32, next *course) (totals []string, before, after counter) {
	totals, _ = j.totalsOf(version)
	before = counter{Counter: machine.NewCounter(next.Catalog, j.host.Loader, version, totals), registry: next.Registry}
	after = counter{Counter: machine.NewCounter(next.Catalog, next, next.Active().Number, totals), registry: next.Registry}
	for _, t := range j.catalog.Active().Description.Tables {
		if _, stays := j.next.Description().Table(t.Name); !stays {
			after.Omit(t.Name)
		}
	}
	p.counters = append(p.counters, before.Counter, after.Counter)
	return totals, before, after
}

// count fills in a counter's shares, which are zero if it fails.
func (p *runner) count(c *counter, r table.Record) (result sandbox.Result, err error) {
	if err := decode(c.registry, &c.entry, r); err != nil {
		return result, err
	}
	result, err = c.Count(&c.entry)
	p.fuel += result.Fuel
	return result, err
}

// movement returns how far some changes move each total, and how far they would if all went one way. An entry that cannot be counted has no share.
func (p *runner) movement(c *counter, changes []change) (net, gross []big.Int, err error) {
	net, gross = make([]big.Int, len(c.Shares)), make([]big.Int, len(c.Shares))
	moved := make([]big.Int, len(c.Shares))
	tally := func(r table.Record, op func(z, x, y *big.Int) *big.Int) error {
		if !exists(r) || len(moved) == 0 {
			return nil
		}
		if _, err := p.count(c, r); err != nil {
			return err
		}
		for i, share := range c.Shares {
			op(&moved[i], &moved[i], big.NewInt(share))
		}
		return nil
	}
	for _, change := range changes {
		if err := cmp.Or(tally(change.after, (*big.Int).Add), tally(change.before, (*big.Int).Sub)); err != nil {
			return nil, nil, err
		}
		for i := range moved {
			net[i].Add(&net[i], &moved[i])
			gross[i].Add(&gross[i], moved[i].Abs(&moved[i]))
			moved[i].SetInt64(0)
		}
	}
	return net, gross, nil
}

func flowOf(total string, old, next *big.Int) plan.Flow {
	flow := plan.Flow{Name: total, Old: old, New: next}
	if old.Cmp(next) != 0 {
		flow.Differ = 1
	}
	return flow
}
