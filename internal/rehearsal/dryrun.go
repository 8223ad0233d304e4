package rehearsal

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/table"
)

// DryRun is Run for a request that names a job. It is a scan whose pass is that job, in place of a conversion.
func (p *Participant) DryRun(r Request) (account *plan.Job, err error) {
	return runJob(p, r, (*job).dryRun)
}

// jobCommand leaves it to the machine to refuse a job that the rules lack.
func (j *job) jobCommand() (c command.Job, err error) {
	c = command.Job{Name: j.request.Job, JobID: fmt.Sprintf("dry run %x", j.cue)}
	rules := j.catalog.Active().Description
	position, known := rules.Job(c.Name)
	if !known {
		return c, nil
	}
	args := rules.Jobs[position].Args
	if c.Args, err = args.FromJSON(nil, []byte(cmp.Or(j.request.JobArgs, "{}"))); err != nil {
		detail := fmt.Sprintf("the arguments do not fit %s, which takes %v: %v", c.Name, args, err)
		return c, &Refused{machine.Receipt{Index: j.scene.Index(), Outcome: machine.Refused, Reason: protocol.BadArguments, Detail: detail}}
	}
	return c, nil
}

func (j *job) dryRun() (*plan.Job, error) {
	sum, err := j.scan()
	if err != nil {
		return nil, err
	}
	active, records := j.catalog.Active(), &j.plan.Records
	found := &plan.Job{
		Name: j.request.Job, Rules: rulesOf(active.Number, active.Module, active.Description), Index: j.scene.Index(), Time: time.Unix(0, j.scene.Time()).UTC(),
		Keys: records.Total, Sampled: sum.sampled, SampledShare: 1,
		Rows: sum.job.rows, Changed: sum.job.changed, Failed: sum.job.failed, FailedExamples: append([]plan.Mishap{}, sum.job.examples...),
		Fields: records.Fields, MoreFields: records.MoreFields, Totals: records.Totals, Events: records.Events,
		Digest: j.digest.Sum128().Bytes(), Replicas: []string{j.host.Name},
	}
	if found.Keys > 0 {
		found.SampledShare = float64(found.Sampled) / float64(found.Keys)
	}
	return found, nil
}

// A jobTally counts the rows that a job has run on.
type jobTally struct {
	rows, changed, failed uint64
	examples              []plan.Mishap
}

func (t *jobTally) count(before table.Record, after *machine.Settled) {
	if t.rows++; len(after.Failures) == 0 && (!exists(after.Record) || !bytes.Equal(before.Value, after.Record.Value)) {
		t.changed++
	}
	for _, f := range after.Failures {
		t.failed++
		t.examples = addMishaps(t.examples, plan.Mishap{Key: string(before.Key), What: trouble(f.Reason, f.Printed)})
	}
}

func (t *jobTally) add(u *jobTally) {
	t.rows, t.changed, t.failed = t.rows+u.rows, t.changed+u.changed, t.failed+u.failed
	t.examples = addMishaps(t.examples, u.examples...)
}
