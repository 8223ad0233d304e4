package rehearsal

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/schema"
)

// job is the programs of one rehearsal, and what it has found so far.
type job struct {
	*Participant
	request Request
	command command.Body // the activation, or the start of a job
	catalog *lifecycle.Catalog
	// supposed is the catalog that would follow if the command were logged at the time activated.
	supposed  *lifecycle.Catalog
	activated int64

	active, next *sandbox.Program
	before       uint32           // the version whose totals are the ones to keep
	interpreted  *sandbox.Program // next in the other engine, or nil

	// These are nil unless the sample goes through a pass, and unless it is forecast.
	fields, outcomes *entryComparer
	plan             plan.Plan
	digest           *xxh3.Hasher
	checked          plan.Interpreted
}

func newJob(p *Participant, r Request) (j *job, err error) {
	j = &job{Participant: p, request: r, catalog: p.scene.Catalog().Unscheduled(), digest: xxh3.New()}
	j.command = command.Activate{
		Module: r.Module, Replaces: r.Replaces, Repair: r.Repair, KeepOld: r.KeepOld, Probation: r.Probation, Rises: r.Rises, VoidsSchedule: true,
	}
	if r.Job != "" {
		j.request = Request{Module: j.catalog.Active().Module, Job: r.Job, JobArgs: r.JobArgs}
		if j.command, err = j.jobCommand(); err != nil {
			return nil, err
		}
	}
	if err := j.check(j.command); err != nil {
		return nil, err
	}
	return j, j.loadPrograms()
}

// check fails if the cluster would refuse a command, for longer than the running pass takes.
func (j *job) check(body command.Body) error {
	if activate, ok := body.(command.Activate); ok && j.request.Scheduled {
		activate.At = math.MaxInt64
		body = activate
	}
	receipt, err := j.scene.Try(j.host.Loader, body)
	if err != nil {
		return err
	}
	if endsByItself := receipt.Reason == protocol.MigrationRunning && j.catalog.Sweeping(); receipt.Outcome != machine.OK && !endsByItself {
		return &Refused{receipt}
	}
	return nil
}

func (j *job) loadPrograms() (err error) {
	load := func(h protocol.Hash) *sandbox.Program {
		program, failure := j.host.Loader.Load(h, j.catalog.ModuleWithHash(h))
		err = errors.Join(err, failure)
		return program
	}
	j.active, j.next = load(j.catalog.Active().Module), load(j.request.Module)
	if j.before = j.catalog.Active().Number; j.repairsConversion() {
		j.before = j.catalog.Converted - 1
	}
	if j.request.Interpret && err == nil {
		j.interpreted, err = sandbox.Load(j.catalog.ModuleWithHash(j.request.Module), sandbox.Options{Interpreter: true, Screened: true, Workers: 1})
	}
	return err
}

// suppose has all that follows take the command to be logged at some time.
func (j *job) suppose(time int64) (err error) {
	j.activated = time
	j.supposed, err = j.catalog.Suppose(j.command, j.catalog.ModuleWithHash(j.request.Module), j.next.Description(), time)
	return err
}

// changesCode cannot tell which methods another module changes, so any may be.
func (j *job) changesCode() bool { return j.request.Module != j.catalog.Active().Module }

func (j *job) changesLayouts() bool { return len(j.catalog.Converts(j.next.Description())) > 0 }

func (j *job) repairsConversion() bool {
	g := j.catalog.Migration
	return j.request.Repair && g != nil && g.Kind == lifecycle.Converting
}

// stoppedJob returns the name of the running job, if a repair would stop it.
func (j *job) stoppedJob() string {
	if g := j.catalog.Migration; !j.request.Repair || g == nil || g.Kind != lifecycle.RunningJob {
		return ""
	}
	name := j.catalog.Jobs[len(j.catalog.Jobs)-1].Name
	if _, kept := j.next.Description().Job(name); kept {
		return ""
	}
	return name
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
	p.Waits = j.catalog.Migration != nil && j.changesLayouts()
	if err := schema.KeepsArguments(j.next.Description(), active.Description); err != nil && !j.changesLayouts() {
		p.NoWayBack = err.Error()
	}
	if s := j.scene.Catalog().Schedule; !j.request.Scheduled && s.Pending() && s.Replaces == active.Number && s.Module != j.request.Module {
		p.Voids = &plan.Schedule{Name: s.Name, Label: s.Label, At: time.Unix(0, s.At).UTC()}
	}
	p.Sheets, p.Signatures = compareSheets(j.active, j.next), compareSignatures(active.Description, j.next.Description())
	p.Repair, p.KeepOld, p.Stops = j.request.Repair, j.request.KeepOld, j.stoppedJob()
	p.Index, p.Time = j.scene.Index(), time.Unix(0, j.scene.Time()).UTC()
	fmt.Fprintln(j.digest, p.Index, j.request.Since)
	if err := j.replay(); err != nil {
		return nil, err
	}
	couldKeep := j.couldKeep()
	sum, err := j.scan()
	if err != nil {
		return nil, err
	}
	p.Records.RoomToKeep = p.Records.Converts && couldKeep && j.roomToKeep(sum)
	p.Records.MayShed = p.Records.KeptBytes > 0 && sum.unkept > 0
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
