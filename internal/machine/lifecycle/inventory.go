package lifecycle

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/entry"
)

// This file describes the tables, timers and jobs for operators.

// DescribeTables counts the rows of each table that the catalog has.
func (c *Catalog) DescribeTables(contents *Contents) []status.Table {
	var tables []status.Table
	for id, t := range c.Tables {
		if t.Dropped && !c.drops(id) {
			continue
		}
		described := status.Table{Name: t.String(), Layout: t.Layout, State: c.stateOf(&t)}
		if t.List {
			described.Parent = c.Tables[t.Owner].Name
		}
		if id < len(contents.Tables) {
			described.Rows, described.Bytes = uint64(contents.Tables[id].Rows), uint64(contents.Tables[id].Bytes)
		}
		tables = append(tables, described)
	}
	records := &tables[entry.Records]
	records.Rows += contents.Records - uint64(contents.Headed)
	records.Bytes = contents.Bytes
	for _, other := range tables[1:] {
		records.Bytes -= other.Bytes
	}
	return tables
}

func (c *Catalog) drops(id int) bool {
	return c.Migration != nil && c.Migration.Kind == Dropping && int(c.Migration.Dropped) == id
}

func (c *Catalog) stateOf(t *Table) status.TableState {
	switch _, declared := c.Active().Description.Table(t.Name); {
	case t.Dropped:
		return status.Dropping
	case t.Kept:
		return status.Kept
	case !declared:
		return status.Undeclared
	}
	return status.InUse
}

// DescribeTimers counts the timers of each name, and says how late they are at some time. It returns nil if the rules have never had one.
func (c *Catalog) DescribeTimers(contents *Contents, now int64) *status.Timers {
	if len(c.Timers) == 0 && !c.TimersPaused {
		return nil
	}
	all := &status.Timers{Paused: c.TimersPaused, LagSeconds: time.Duration(now - min(contents.Earliest, now)).Seconds(), Timers: []status.Timer{}}
	all.Modules = c.timerModules(contents.Oldest)
	all.RepairNeeded = c.anyTimerHeld(contents)
	for id := range c.Timers {
		all.Timers = append(all.Timers, c.countTimers(uint8(id), contents))
	}
	return all
}

// timerModules counts the modules that have timers, from some version on.
func (c *Catalog) timerModules(oldest uint32) int {
	modules := map[protocol.Hash]bool{}
	for i := max(int(oldest), 1) - 1; i < len(c.Versions); i++ {
		if v := &c.Versions[i]; len(v.Description.Timers) > 0 {
			modules[v.Module] = true
		}
	}
	return len(modules)
}

func (c *Catalog) countTimers(id uint8, contents *Contents) status.Timer {
	_, declared := c.Active().Description.Timer(c.Timers[id].Name)
	sum := status.Timer{Name: c.Timers[id].Name, Undeclared: !declared}
	if int(id) < len(contents.Timers) {
		sum.Set = uint64(contents.Timers[id])
	}
	for _, w := range contents.Waiting {
		switch {
		case w.ID != id:
		case w.Failed:
			sum.Failed += uint64(w.Timers)
		case !c.WillRetry(id, w.After):
			sum.Waiting += uint64(w.Timers)
		}
	}
	return sum
}

// DescribePass says what the running pass does. It is empty if that only converts the records.
func (c *Catalog) DescribePass() string {
	g := c.Migration
	switch {
	case g.Kind == RunningJob:
		return "running the job " + c.lastJob().Name
	case g.Kind == Dropping:
		return "dropping " + c.Tables[g.Dropped].String()
	case slices.Equal(g.Tables, []uint8{entry.Records}):
		return ""
	}
	var tables []string
	for _, id := range g.Tables {
		tables = append(tables, fmt.Sprintf("%s to layout %d", c.Tables[id].Name, c.Tables[id].Layout))
	}
	return "migrating " + strings.Join(tables, ", ")
}

// DescribeJob says how far one of the catalog's Jobs has got.
func (c *Catalog) DescribeJob(j *JobRun) status.Job {
	d := c.Versions[j.Version-1].Description
	position, _ := d.Job(j.Name)
	args, _ := d.Jobs[position].Args.ToJSON(nil, j.Args) // WithJob has checked them
	job := status.Job{
		ID: j.ID, Name: j.Name, Args: args, By: j.By, Version: j.Version, Index: j.Index, StartedAt: time.Unix(0, j.StartedAt).UTC(),
		State: status.JobDone, Stopped: j.Stopped, Retry: j.Retry, Total: j.Total, Done: j.Total, Failed: j.Failed,
	}
	job.FirstStopped = j.Retry && int(j.Mark-1) < len(c.Jobs) && c.Jobs[j.Mark-1].Stopped
	if g := c.Migration; j.EndedAt == 0 {
		job.State, job.Done, job.Failed = status.JobRunning, g.Total-g.Left, g.Failed
		if !c.Sweeping() {
			job.State = status.JobPaused
		}
	}
	return job
}
