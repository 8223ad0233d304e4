package rehearsal

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/schema"
)

// job is the programs of one rehearsal, and what it has found so far.
type job struct {
	*Participant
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

func newJob(p *Participant, r Request) (*job, error) {
	j := &job{Participant: p, request: r, catalog: p.scene.Catalog(), digest: xxh3.New()}
	activate := machine.Command{Kind: machine.Activate, Module: r.Module, Replaces: r.Replaces, Repair: r.Repair}
	if r.Scheduled {
		activate.At = math.MaxInt64
	}
	receipt, err := p.scene.Try(p.host.Loader, activate)
	if err != nil {
		return nil, err
	}
	if endsByItself := receipt.Reason == protocol.MigrationRunning && j.catalog.Sweeping(); receipt.Outcome != machine.OK && !endsByItself {
		return nil, &Refused{receipt}
	}
	load := func(h protocol.Hash) *sandbox.Program {
		program, failure := p.host.Loader.Load(h, p.scene.Module(h))
		err = errors.Join(err, failure)
		return program
	}
	j.active, j.next = load(j.catalog.Active().Module), load(r.Module)
	g := j.catalog.Migration
	if j.before = j.active; g != nil {
		j.running = load(j.catalog.Versions[g.Version-1].Module)
	}
	if r.Repair {
		starter := slices.IndexFunc(j.catalog.Versions, func(v machine.Version) bool { return v.Description.Layout == g.To })
		j.before = load(j.catalog.Versions[starter-1].Module)
	}
	if r.Interpret && err == nil {
		j.interpreted, err = sandbox.Load(p.scene.Module(r.Module), sandbox.Options{Interpreter: true, Screened: true, Workers: 1})
	}
	return j, err
}

func (j *job) close() {
	if j.interpreted != nil {
		j.interpreted.Close()
	}
}

// perform replays first, since scanning the records lets go of them.
func (j *job) perform() (*plan.Plan, error) {
	p, active := &j.plan, j.catalog.Active()
	p.Active = rulesOf(active.Number, active.Module, active.Description)
	p.Next = rulesOf(active.Number+1, j.request.Module, j.next.Description())
	p.Waits = j.catalog.Migration != nil && p.Next.Layout != p.Active.Layout
	if err := schema.KeepsArguments(j.next.Description(), active.Description); err != nil && p.Next.Layout == p.Active.Layout {
		p.NoWayBack = err.Error()
	}
	if s := j.catalog.Schedule; !j.request.Scheduled && s.Pending() && s.Replaces == active.Number && s.Module != j.request.Module {
		p.Voids = &plan.Schedule{Name: s.Name, Label: s.Label, At: time.Unix(0, s.At).UTC()}
	}
	p.Repair, p.Index, p.Time = j.request.Repair, j.scene.Index(), time.Unix(0, j.scene.Time()).UTC()
	fmt.Fprintln(j.digest, p.Index, j.request.Since)
	if err := j.replay(); err != nil {
		return nil, err
	}
	if err := j.scan(); err != nil {
		return nil, err
	}
	p.Replicas = []plan.Replica{{Name: j.host.Name, Digest: j.digest.Sum128().Bytes(), WritesDigest: j.writesDigest()}}
	if j.interpreted != nil {
		p.Replicas[0].Interpreted = &j.checked
	}
	return p, nil
}

// busyFor returns the seconds for which a task would hold up the machine, given those that it took here.
// Its workers share that part, and validating the result is left to one: see journal/using-every-core.md.
func (j *job) busyFor(seconds float64) float64 {
	const storing = 2e-6
	return seconds/float64(j.host.Workers) + storing
}

func rulesOf(version uint32, module protocol.Hash, d *schema.Description) plan.Rules {
	return plan.Rules{Version: version, Name: d.Name, Label: d.Label, Layout: d.Layout, Module: module}
}

// conversions returns those that rules would run, as if they were activated at the given time.
func (j *job) conversions(rules *sandbox.Program, next bool, activated int64) (list []conversion) {
	if g := j.catalog.Migration; g != nil && next && j.request.Repair {
		list = append(list, conversion{program: rules, from: g.From, activated: g.StartedAt})
	} else if g != nil {
		list = append(list, conversion{program: j.running, from: g.From, activated: g.StartedAt})
	}
	if layout := j.active.Description().Layout; rules.Description().Layout > layout {
		list = append(list, conversion{program: rules, from: layout, activated: activated})
	}
	return list
}
