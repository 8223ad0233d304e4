package machine

import (
	"bytes"
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/release"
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
	mark      uint32 // for the entries where it fails: the position of the first such run, from 1; or 0 for none
	// These are 0 while it runs, and Catalog.Migration has its progress.
	EndedAt uint64 // an index
	Failed  uint64 // rows that were skipped because it failed for them
}

// MaxJobID is the length of the longest id of a job.
const MaxJobID = 128

func (r *Registry) lastJob() *JobRun { return &r.Jobs[len(r.Jobs)-1] }

// NeedsEntries reports whether a command is one that only level 4 has. It must not be ordered at a lower level, where
// the binaries of older releases would halt at it.
func (c *Command) NeedsEntries() bool { return c.KeepOld || c.Kind >= Wake && c.Kind <= ResumeTimers }

// levelAllows refuses a command that needs a higher level.
func (m *Machine) levelAllows(c *Command) bool {
	allowed := !c.NeedsEntries() || release.Entries.At(m.upgrades.level)
	if !allowed {
		m.refuse(protocol.WrongLevel, "jobs, timers and kept rows need format level %d, and the cluster is at level %d; raise it first with `rulebook level --raise %[1]d`", release.Entries, m.upgrades.level)
	}
	return allowed
}

// startJob begins a pass that runs a job. To repeat the command of an earlier job succeeds, and changes nothing.
func (m *Machine) startJob(c *Command) {
	u, r, active := m.upgrades, m.upgrades.registry, m.upgrades.active()
	if c.Name == "" && release.JobsMarkFailures.At(u.level) {
		m.retryJob(c)
		return
	}
	if i := slices.IndexFunc(r.Jobs, func(j JobRun) bool { return j.ID == c.JobID }); i >= 0 {
		m.repeatJob(c, &r.Jobs[i])
		return
	}
	position, found := active.Description.Job(c.Name)
	switch {
	case c.JobID == "" || len(c.JobID) > MaxJobID:
		m.refuse(protocol.BadArguments, "a job needs an id of 1 to %d bytes, so that it never runs twice", MaxJobID)
		return
	case c.Replaces != 0 && c.Replaces != active.Number:
		m.refuse(protocol.WrongPredecessor, "the job was meant for version %d, and version %d has become active; nothing was started, so ask again", c.Replaces, active.Number)
		return
	case !found:
		m.refuse(protocol.UnknownJob, "version %d has no job %.64q", active.Number, c.Name)
		return
	case int64(len(c.Args)) > u.limits.ArgsBytes:
		m.refuse(protocol.TooLarge, "the arguments have %d bytes, and the limit is %d", len(c.Args), u.limits.ArgsBytes)
		return
	}
	job := &active.Description.Jobs[position]
	args, err := job.Args.Canonical(nil, c.Args)
	if err != nil {
		m.refuse(protocol.BadArguments, "job %s, in version %d: %v", job.Name, active.Number, err)
		return
	}
	if m.passMayBegin() {
		m.beginJob(c, JobRun{Name: job.Name, Args: args, Table: uint8(r.findTable(job.Table)), mark: u.nextMark()})
	}
}

// beginJob begins the pass of a run, and notes who started it, and when.
func (m *Machine) beginJob(c *Command, run JobRun) {
	r := *m.upgrades.registry
	run.ID, run.By, run.Version = c.JobID, clip(c.By, byBytes), m.upgrades.active().Number
	run.Index, run.StartedAt, run.Total = m.index+1, m.time, m.table.Len()
	r.Jobs = append(slices.Clip(r.Jobs), run)
	m.beginPass(*m.upgrades, r, Migration{Kind: RunningJob})
}

// repeatJob refuses a command that has the id of an earlier job, unless it asks for the same.
func (m *Machine) repeatJob(c *Command, first *JobRun) {
	d := m.upgrades.versions[first.Version-1].Description
	position, _ := d.Job(first.Name)
	if args, err := d.Jobs[position].Args.Canonical(nil, c.Args); err != nil || c.Name != first.Name || !bytes.Equal(args, first.Args) {
		m.refuse(protocol.IDReused, "the id %q was used at index %d, for job %s with other arguments; give each job an id of its own", first.ID, first.Index, first.Name)
	}
}

// dropTable begins a pass that removes the rows that an upgrade kept. To drop them again succeeds, and changes nothing.
func (m *Machine) dropTable(name string) {
	r := *m.upgrades.registry
	id := slices.IndexFunc(r.Tables, func(t Table) bool { return t.Kept && t.String() == name })
	if id < 0 {
		m.refuse(protocol.UnknownTable, "no old rows are kept as %.80q; only those can be dropped, and `rulebook tables` lists them with names such as record@1", name)
		return
	}
	if r.Tables[id].Dropped || !m.passMayBegin() {
		return
	}
	r.Tables = slices.Clone(r.Tables)
	r.Tables[id].Dropped = true
	m.beginPass(*m.upgrades, r, Migration{Kind: Dropping, Dropped: uint8(id)})
}

// ScheduleConverts reports whether a change of layout is scheduled to replace the active version.
func (c *Catalog) ScheduleConverts() bool {
	s := c.Schedule
	return s.Pending() && (s.converts || s.Layout != c.upgrades.layout()) && s.Replaces == c.Active().Number
}

// passMayBegin refuses a job or a drop that would meet another pass, or would come between a schedule and its time.
func (m *Machine) passMayBegin() bool {
	switch s := m.upgrades.schedule; {
	case m.upgrades.migration != nil:
		m.refuseBehindPass()
	case m.Catalog().ScheduleConverts():
		m.refuseForNow(protocol.MigrationRunning, "%s %s is scheduled for %s, and changes a layout; try again once it has, or cancel it", s.Name, s.Label, rfc3339(s.At))
	case m.Catalog().Holds(m.time):
		m.receipt.refuseHeld()
	default:
		return true
	}
	return false
}

// beginPass publishes u with a registry and a pass that keeps the layouts.
func (m *Machine) beginPass(u upgrades, r Registry, g Migration) {
	r.restamps++
	u.setRegistry(r)
	g.Version, g.From, g.To = u.active().Number, u.layout(), u.layout()
	g.StartedAt, g.Total, g.Left = m.time, m.table.Len(), m.table.Len()
	u.migration = &migration{Migration: g, began: g.Version}
	if m.publish(u); g.Left == 0 {
		m.endMigration()
	}
}

// countJobFailures adds to the rows that the running job has skipped.
func (m *Machine) countJobFailures(n int32) {
	u, g := *m.upgrades, *m.upgrades.migration
	g.Failed += uint64(n)
	u.migration = &g
	m.publish(u)
}

// pauseTimers carries out PauseTimers and ResumeTimers.
func (m *Machine) pauseTimers(paused bool) {
	u, r := *m.upgrades, *m.upgrades.registry
	r.TimersPaused = paused
	u.setRegistry(r)
	m.publish(u)
}

// PauseBackground pauses the timers and the sweep, for a restore. Like Refound, it takes no index.
func (m *Machine) PauseBackground() {
	m.pauseTimers(release.Entries.At(m.upgrades.level))
	u := *m.upgrades
	u.pause(true)
	m.publish(u)
}
