package rehearsal

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/schema"
)

// cast is the programs of one rehearsal, and what it has found so far.
type cast struct {
	*Seat
	request Request
	catalog *machine.Catalog

	active, next *sandbox.Program
	running      *sandbox.Program // the running migration's conversion, or nil
	before       *sandbox.Program // whose totals are the ones to keep
	interpreted  *sandbox.Program // next in the other engine, or nil

	fields  *comparer // nil unless the records are converted
	plan    plan.Plan
	digest  *xxh3.Hasher
	checked plan.Interpreted
}

func newCast(s *Seat, r Request) (*cast, error) {
	c := &cast{Seat: s, request: r, catalog: s.scene.Catalog(), digest: xxh3.New()}
	receipt, err := s.scene.Try(s.host.Loader, machine.Command{Kind: machine.Activate, Module: r.Module, Replaces: r.Replaces, Repair: r.Repair})
	if err != nil {
		return nil, err
	}
	g := c.catalog.Migration
	if c.plan.Waits = receipt.Reason == protocol.MigrationRunning && !g.Swept; receipt.Outcome != machine.OK && !c.plan.Waits {
		return nil, &Refused{receipt}
	}
	load := func(h protocol.Hash) *sandbox.Program {
		program, failure := s.host.Loader.Load(h, s.scene.Module(h))
		err = errors.Join(err, failure)
		return program
	}
	c.active, c.next = load(c.catalog.Active().Module), load(r.Module)
	if c.before = c.active; g != nil {
		c.running = load(c.catalog.Versions[g.Version-1].Module)
	}
	if r.Repair {
		starter := slices.IndexFunc(c.catalog.Versions, func(v machine.Version) bool { return v.Description.Layout == g.To })
		c.before = load(c.catalog.Versions[starter-1].Module)
	}
	if r.Interpret && err == nil {
		c.interpreted, err = sandbox.Load(s.scene.Module(r.Module), sandbox.Options{Interpreter: true, Workers: 1})
	}
	return c, err
}

func (c *cast) close() {
	if c.interpreted != nil {
		c.interpreted.Close()
	}
}

// perform replays first, since scanning the records lets go of them.
func (c *cast) perform() (*plan.Plan, error) {
	p, active := &c.plan, c.catalog.Active()
	p.Active = rulesOf(active.Number, active.Module, active.Description)
	p.Next = rulesOf(active.Number+1, c.request.Module, c.next.Description())
	p.Repair, p.Index, p.Time = c.request.Repair, c.scene.Index(), time.Unix(0, c.scene.Time()).UTC()
	fmt.Fprintln(c.digest, p.Index, c.request.Since)
	if err := c.replay(); err != nil {
		return nil, err
	}
	if err := c.scan(); err != nil {
		return nil, err
	}
	p.Replicas = []plan.Replica{{Name: c.host.Name, Digest: c.digest.Sum128().Bytes()}}
	if c.interpreted != nil {
		p.Replicas[0].Interpreted = &c.checked
	}
	return p, nil
}

// busyFor returns the seconds for which a task would hold up the machine, given those that it took here.
// Its workers share that part, and validating the result is left to one: see journal/using-every-core.md.
func (c *cast) busyFor(seconds float64) float64 {
	const storing = 2e-6
	return seconds/float64(c.host.Workers) + storing
}

func rulesOf(version uint32, module protocol.Hash, d *schema.Description) plan.Rules {
	return plan.Rules{Version: version, Name: d.Name, Label: d.Label, Layout: d.Layout, Module: module}
}

// conversions returns those that rules would run, as if they were activated at the given time.
func (c *cast) conversions(rules *sandbox.Program, next bool, activated int64) (list []conversion) {
	if g := c.catalog.Migration; g != nil && next && c.request.Repair {
		list = append(list, conversion{program: rules, from: g.From, activated: g.StartedAt})
	} else if g != nil {
		list = append(list, conversion{program: c.running, from: g.From, activated: g.StartedAt})
	}
	if layout := c.active.Description().Layout; rules.Description().Layout > layout {
		list = append(list, conversion{program: rules, from: layout, activated: activated})
	}
	return list
}
