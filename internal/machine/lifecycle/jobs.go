package lifecycle

import (
	"bytes"
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/refusal"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/schema"
)

// A JobRun is a job that an operator has started. It is kept for ever, so that its id starts no other.
type JobRun struct {
	ID, Name  string
	Args      []byte // in the wire form, for the job in Version's description
	Table     uint8  // on whose rows it runs
	By        string
	Version   uint32 // that was active
	Index     uint64 // of the command that started it
	StartedAt int64
	Total     uint64 // entries at the start, with or without such a row
	Stopped   bool   // by a repair that lacks the job; the entries that it had yet to reach are skipped
	Retry     bool   // of the entries that the runs before it, with the same ID, have marked
	Mark      uint32 // for the entries where it fails: the position of the first such run, from 1; or 0 for none
	// These are 0 while it runs, and Catalog.Migration has its progress.
	EndedAt uint64 // an index
	Failed  uint64 // rows that were skipped because it failed for them
}

// MaxJobID is the length of the longest id of a job.
const MaxJobID = 128

func (r *Registry) lastJob() *JobRun { return &r.Jobs[len(r.Jobs)-1] }

// LatestRun returns the latest run of the job with an id, or nil.
func (r *Registry) LatestRun(id string) *JobRun {
	for i := range slices.Backward(r.Jobs) {
		if r.Jobs[i].ID == id {
			return &r.Jobs[i]
		}
	}
	return nil
}

// nextMark returns the mark of a job that starts now. It is 0 if entries cannot hold one.
func (c *Catalog) nextMark() uint32 {
	if !release.JobsMarkFailures.At(c.Level) || c.Stamp > MostStamp {
		return 0
	}
	return uint32(len(c.Jobs) + 1)
}

// sameJob reports whether some rules have a job with the table and the arguments that it had under others.
func sameJob(name string, old, d *schema.Description) bool {
	was, _ := old.Job(name)
	is, found := d.Job(name)
	return found && d.Jobs[is].Table == old.Jobs[was].Table && schema.SameRecord(old.Jobs[was].Args, d.Jobs[is].Args) == nil
}

// RunningJob returns the job of the running pass, which must be of that kind.
func (c *Catalog) RunningJob() *JobRun { return c.lastJob() }

// WithJob begins a pass that runs a job. To repeat the command of an earlier job succeeds, and changes nothing.
func (c *Catalog) WithJob(order command.Job, by string, turn Turn) (*Catalog, error) {
	if order.Name == "" && release.JobsMarkFailures.At(c.Level) {
		return c.withRetry(order.JobID, by, turn)
	}
	if i := slices.IndexFunc(c.Jobs, func(j JobRun) bool { return j.ID == order.JobID }); i >= 0 {
		return c, c.checkRepeat(order, &c.Jobs[i])
	}
	active := c.Active()
	position, found := active.Description.Job(order.Name)
	switch {
	case order.JobID == "" || len(order.JobID) > MaxJobID:
		return nil, refusal.New(protocol.BadArguments, "a job needs an id of 1 to %d bytes, so that it never runs twice", MaxJobID)
	case order.Replaces != 0 && order.Replaces != active.Number:
		return nil, refusal.New(protocol.WrongPredecessor,
			"the job was meant for version %d, and version %d has become active; nothing was started, so ask again", order.Replaces, active.Number)
	case !found:
		return nil, refusal.New(protocol.UnknownJob, "version %d has no job %.64q", active.Number, order.Name)
	case int64(len(order.Args)) > c.Limits.ArgsBytes:
		return nil, refusal.New(protocol.TooLarge, "the arguments have %d bytes, and the limit is %d", len(order.Args), c.Limits.ArgsBytes)
	}
	job := &active.Description.Jobs[position]
	args, err := job.Args.Canonical(nil, order.Args)
	if err != nil {
		return nil, refusal.New(protocol.BadArguments, "job %s, in version %d: %v", job.Name, active.Number, err)
	}
	return c.withRun(JobRun{ID: order.JobID, Name: job.Name, Args: args, Table: uint8(c.FindTable(job.Table)), Mark: c.nextMark()}, by, turn)
}

// checkRepeat refuses a command that has the id of an earlier job, unless it asks for the same.
func (c *Catalog) checkRepeat(order command.Job, first *JobRun) error {
	d := c.Versions[first.Version-1].Description
	position, _ := d.Job(first.Name)
	args, err := d.Jobs[position].Args.Canonical(nil, order.Args)
	if err == nil && order.Name == first.Name && bytes.Equal(args, first.Args) {
		return nil
	}
	return refusal.New(protocol.IDReused,
		"the id %q was used at index %d, for job %s with other arguments; give each job an id of its own", first.ID, first.Index, first.Name)
}

// withRetry runs a job once more, on only the entries that it has marked as failed. That is a new step for each, under the active
// version and at its own time. Only an operator starts a retry, since the keys may have been mended by hand.
// It succeeds and changes nothing if a retry is running, or no key is left for one.
func (c *Catalog) withRetry(id, by string, turn Turn) (*Catalog, error) {
	last, active := c.LatestRun(id), c.Active()
	switch {
	case last == nil:
		return nil, refusal.New(protocol.UnknownJob, "no job has the id %.128q; `rulebook job` lists them", id)
	case last.EndedAt == 0 && !last.Retry:
		return nil, c.refuseBehindPass()
	case last.EndedAt == 0 || last.Failed == 0 && !(last.Retry && last.Stopped):
		return c, nil
	case last.Mark == 0:
		return nil, refusal.New(protocol.WrongLevel, "job %q did not mark the keys for which it failed, which needs format level %d; "+
			"the feed names them, so mend them with calls", last.ID, release.JobsMarkFailures)
	case !sameJob(last.Name, c.Versions[last.Version-1].Description, active.Description):
		return nil, refusal.New(protocol.UnknownJob,
			"version %d has no job %s with the table and the arguments of version %d; upgrade to rules that do", active.Number, last.Name, last.Version)
	}
	return c.withRun(JobRun{ID: id, Name: last.Name, Args: last.Args, Table: last.Table, Retry: true, Mark: last.Mark}, by, turn)
}

// withRun begins the pass of a run, and notes who started it, and when.
func (c *Catalog) withRun(run JobRun, by string, turn Turn) (*Catalog, error) {
	run.By, run.Version = codec.Clip(by, settings.NameBytes), c.Active().Number
	run.Index, run.StartedAt, run.Total = turn.Index, turn.Time, turn.Entries
	r := *c.Registry
	r.Jobs = append(slices.Clip(r.Jobs), run)
	return c.withPass(r, Migration{Kind: RunningJob}, turn)
}

// WithDrop begins a pass that removes the rows that an upgrade kept. To drop them again succeeds, and changes nothing.
func (c *Catalog) WithDrop(name string, turn Turn) (*Catalog, error) {
	id := slices.IndexFunc(c.Tables, func(t Table) bool { return t.Kept && t.String() == name })
	if id < 0 {
		return nil, refusal.New(protocol.UnknownTable,
			"no old rows are kept as %.80q; only those can be dropped, and `rulebook tables` lists them with names such as record@1", name)
	}
	if c.Tables[id].Dropped {
		return c, nil
	}
	r := *c.Registry
	r.Tables = slices.Clone(r.Tables)
	r.Tables[id].Dropped = true
	return c.withPass(r, Migration{Kind: Dropping, Dropped: uint8(id)}, turn)
}

// withPass begins a job or a drop, with the registry that it needs.
// It refuses one that would meet another pass, or would come between a schedule and its time.
func (c *Catalog) withPass(r Registry, g Migration, turn Turn) (*Catalog, error) {
	switch s := c.Schedule; {
	case c.Migration != nil:
		return nil, c.refuseBehindPass()
	case c.ScheduleConverts():
		return nil, refusal.ForNow(protocol.MigrationRunning,
			"%s %s is scheduled for %s, and changes a layout; try again once it has, or cancel it", s.Name, s.Label, rfc3339(s.At))
	case c.Holds(turn.Time):
		return nil, ErrHeld
	}
	next := *c
	r.Restamps++
	next.setRegistry(r)
	g.Version, g.began, g.From, g.To = c.Active().Number, c.Active().Number, c.Layout(), c.Layout()
	g.StartedAt, g.Total, g.Left = turn.Time, turn.Entries, turn.Entries
	next.Migration = &g
	if g.Left == 0 {
		return next.WithPassEnded(turn.Index), nil
	}
	return next.sealed(), nil
}
