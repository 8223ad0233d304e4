package machine

import (
	"fmt"
	"slices"

	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/sandbox"
)

// A Counter gives an entry's shares of some totals, on one goroutine. No command counts totals.
//
// Rows outlast the versions that lack their table, and so do their shares. A row's share of a total
// comes from the latest version that declares both the total and the table, in the layout that the row has.
type Counter struct {
	Shares []int64 // of the latest entry, for each total

	catalog *lifecycle.Catalog
	loader  lifecycle.Loader
	version uint32
	sources [][]shareSource // by table
	rules   []countingRules // by version
}

// A shareSource is a version that counts one table's rows.
type shareSource struct {
	*countingRules
	position int          // of the table, in that version
	totals   []totalPlace // those that it gives
}

// A totalPlace is a total's position in a Counter, and in a version.
type totalPlace struct{ ours, theirs int }

type countingRules struct {
	*lifecycle.Version
	instance *sandbox.Instance // once a row has needed it
	shares   []int64
}

// NewCounter returns one for entries as some version leaves them. It lasts until Close.
func NewCounter(c *lifecycle.Catalog, loader lifecycle.Loader, version uint32, totals []string) *Counter {
	n := &Counter{Shares: make([]int64, len(totals)), catalog: c, loader: loader, version: version, sources: make([][]shareSource, len(c.Tables)), rules: make([]countingRules, len(c.Versions))}
	for id, t := range c.Tables {
		if !t.Kept {
			n.sources[id] = n.findSources(t.Name, version, slices.Clone(totals))
		}
	}
	return n
}

func (n *Counter) findSources(table string, upTo uint32, wanted []string) (sources []shareSource) {
	for _, v := range n.catalog.Declarers(table, upTo) {
		d := v.Description
		var s shareSource
		for ours, name := range wanted {
			if theirs := slices.Index(d.Totals, name); theirs >= 0 {
				s.totals, wanted[ours] = append(s.totals, totalPlace{ours, theirs}), ""
			}
		}
		if s.position, _ = d.Table(table); s.totals == nil || !d.Tables[s.position].Counted {
			continue
		}
		s.countingRules = &n.rules[v.Number-1]
		s.Version, s.shares = v, make([]int64, len(d.Totals))
		sources = append(sources, s)
	}
	return sources
}

// Omit leaves a table's rows out of every total.
func (n *Counter) Omit(table string) { n.sources[n.catalog.FindTable(table)] = nil }

// Count fills in Shares. They are zero unless the result is OK.
// A row has no share if only an earlier version could give it, and that fails. Its flaw must not hide the rest of the entry for good.
func (n *Counter) Count(e *entry.Entry) (sandbox.Result, error) {
	clear(n.Shares)
	var fuel int64
	for _, row := range e.Rows {
		for _, s := range n.sources[row.Table] {
			result, err := n.add(s, row.Value)
			if err != nil || result.Outcome != sandbox.OK && s.Number == n.version {
				clear(n.Shares)
				return result, err
			}
			fuel += result.Fuel
		}
	}
	return sandbox.Result{Fuel: fuel}, nil
}

func (n *Counter) add(s shareSource, row []byte) (sandbox.Result, error) {
	if err := n.start(s.countingRules); err != nil {
		return sandbox.Result{}, fmt.Errorf("this host cannot run version %d: %w", s.Number, err)
	}
	clear(s.shares)
	for _, t := range s.totals {
		s.shares[t.theirs] = n.Shares[t.ours]
	}
	result, err := s.instance.AddShares(s.shares, s.position, row)
	if err != nil || result.Outcome != sandbox.OK {
		return result, err
	}
	for _, t := range s.totals {
		n.Shares[t.ours] = s.shares[t.theirs]
	}
	return result, nil
}

func (n *Counter) start(r *countingRules) error {
	if r.instance != nil {
		return nil
	}
	program, err := n.loader.Load(r.Module, n.catalog.Module(r.Number))
	if err == nil {
		r.instance, err = program.InstanceAt(n.catalog.Level)
	}
	return err
}

// Close ends the instances that it has started.
func (n *Counter) Close() {
	for _, r := range n.rules {
		if r.instance != nil {
			r.instance.Close()
		}
	}
}
