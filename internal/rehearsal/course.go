package rehearsal

import (
	"bytes"
	"cmp"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/sandbox"
)

// A course is one way in which the cluster may go on: under the active rules, or after what is being rehearsed.
// The machine's own code runs its calls and steps, on copies of the entries.
type course struct {
	*lifecycle.Catalog
	loader lifecycle.Loader
	rules  *sandbox.Program // of its active version, in either engine
}

// Load implements machine.Loader.
func (c *course) Load(h protocol.Hash, wasm []byte) (*sandbox.Program, error) {
	if h == c.Active().Module {
		return c.rules, nil
	}
	return c.loader.Load(h, wasm)
}

func (j *job) course(rules *sandbox.Program, next bool) *course {
	if next {
		return &course{j.supposed, j.host.Loader, rules}
	}
	return &course{j.catalog, j.host.Loader, rules}
}

// settler returns one that lasts until close.
func (p *runner) settler(c *course) *machine.Settler {
	s := machine.NewSettler(c.Catalog, c)
	p.settlers = append(p.settlers, s)
	return s
}

// passOnly is a time to settle to that runs a course's conversion or job, and none of its active version's timers.
const passOnly = 0

// settle gives a Record that is the caller's to keep, and has no key if the steps have deleted the entry.
func (p *runner) settle(s *machine.Settler, r table.Record, time int64) (machine.Settled, error) {
	settled, err := s.Settle(r, time)
	if err != nil {
		return settled, err
	}
	if p.fuel += settled.Fuel; settled.Entry.Empty() {
		settled.Record = table.Record{}
	} else if !sameEntry(r, settled.Record) {
		settled.Record.Value = bytes.Clone(settled.Record.Value)
	} else {
		settled.Record = r
	}
	return settled, nil
}

// catchUp settles an entry, even if the cluster would take many commands for that.
func (p *runner) catchUp(s *machine.Settler, r table.Record, time int64) (machine.Settled, error) {
	for {
		settled, err := p.settle(s, r, time)
		if err = cmp.Or(err, p.pace()); err != nil || !settled.CatchingUp {
			return settled, err
		}
		r = settled.Record
	}
}

// catchUpToPass runs all the timers that come before the running pass.
func (p *runner) catchUpToPass(s *machine.Settler, r table.Record) (table.Record, error) {
	for {
		later, fuel, err := s.SettleUpToPass(r)
		p.fuel += fuel
		if err = cmp.Or(err, p.pace()); err != nil || !exists(later) || sameEntry(r, later) {
			return later, err
		}
		r = later
	}
}

// unfinished reports whether an entry still has steps outstanding, so that a call on it would be refused.
func unfinished(s *machine.Settled) bool { return s.Stuck != nil || s.CatchingUp }

// exists tells a stored entry, which may have no bytes, from none at all.
func exists(r table.Record) bool { return r.Key != nil }

func sameEntry(a, b table.Record) bool {
	return exists(a) == exists(b) && a.Layout == b.Layout && bytes.Equal(a.Value, b.Value)
}
