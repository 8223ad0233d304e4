package lifecycle

import (
	"bytes"
	"slices"

	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/release"
)

// These encode what level 4 adds to the state for entries and their steps.

// encodeRegistry is for a snapshot. The digest takes the registry's sum, since a sweep step should not hash every job.
func (c *Catalog) encodeRegistry(e *codec.Encoder) {
	if release.Entries.At(c.Level) {
		c.Registry.encode(e, c.Level)
	}
}

func (r *Registry) encode(e *codec.Encoder, level int) {
	e.Count(len(r.Tables))
	for _, t := range r.Tables {
		e.String(t.Name)
		e.Uint32(t.Layout)
		e.Flag(t.Kept)
		if e.Flag(t.Dropped); t.inherited {
			e.String(t.Row.String())
		}
	}
	e.Count(len(r.starts))
	for _, start := range r.starts {
		e.Int64(start)
	}
	e.Count(len(r.Jobs))
	for i := range r.Jobs {
		r.Jobs[i].encode(e, level)
	}
	e.Flag(r.TimersPaused)
	e.Uint32(r.Restamps)
	e.Uint32(r.repair)
	if release.StepsKeepTheirPlaces.At(level) {
		e.Uint32(r.movedTo)
	}
}

// decodeRegistry needs the versions.
func (c *Catalog) decodeRegistry(d *codec.Decoder) {
	var r Registry
	if release.Entries.At(c.Level) {
		for range d.Count() {
			t := Table{Name: d.String(), Layout: d.Uint32(), Kept: d.Flag(), Dropped: d.Flag()}
			c.decodeInherited(d, &t)
			r.Tables = append(r.Tables, t)
		}
		for range d.Count() {
			r.starts = append(r.starts, d.Int64())
		}
		for range d.Count() {
			r.Jobs = append(r.Jobs, decodeJob(d, c.Level))
		}
		r.TimersPaused, r.Restamps, r.repair = d.Flag(), d.Uint32(), d.Uint32()
		if release.StepsKeepTheirPlaces.At(c.Level) {
			r.movedTo = d.Uint32()
		}
		d.Require(r.movedTo <= r.repair)
		d.Require(len(r.starts) == len(c.Versions) && int(r.repair) <= len(c.Versions) && len(r.Tables) <= MostIDs)
	}
	if !d.Bad {
		c.setRegistry(r)
		d.Require(!slices.ContainsFunc(c.Tables, func(t Table) bool { return t.declared == nil }))
	}
}

func (j *JobRun) encode(e *codec.Encoder, level int) {
	e.String(j.ID)
	e.String(j.Name)
	e.String(string(j.Args))
	*e = append(*e, j.Table)
	e.String(j.By)
	e.Uint32(j.Version)
	e.Uint64(j.Index)
	e.Int64(j.StartedAt)
	e.Uint64(j.Total)
	e.Flag(j.Stopped)
	e.Uint64(j.EndedAt)
	e.Uint64(j.Failed)
	if release.JobsMarkFailures.At(level) {
		e.Flag(j.Retry)
		e.Uint32(j.Mark)
	}
}

func decodeJob(d *codec.Decoder, level int) JobRun {
	j := JobRun{
		ID: d.String(), Name: d.String(), Args: bytes.Clone(d.Bytes()), Table: d.Byte(), By: d.String(), Version: d.Uint32(),
		Index: d.Uint64(), StartedAt: d.Int64(), Total: d.Uint64(), Stopped: d.Flag(), EndedAt: d.Uint64(), Failed: d.Uint64(),
	}
	if release.JobsMarkFailures.At(level) {
		j.Retry, j.Mark = d.Flag(), d.Uint32()
	}
	return j
}

// encodeSteps follows the migration and the schedule.
func (c *Catalog) encodeSteps(e *codec.Encoder) {
	if !release.Entries.At(c.Level) {
		return
	}
	e.Sum(c.Registry.sum)
	if g := c.Migration; g != nil {
		*e = append(*e, byte(g.Kind), g.Dropped)
		e.Uint32(g.began)
		e.String(string(g.Tables))
		e.Flag(g.KeepOld)
		e.Uint64(g.Failed)
	}
	if s := c.Schedule; s != nil {
		e.Flag(s.KeepOld)
		e.Flag(s.converts)
		e.Flag(s.late)
		if release.RepairsSpareLaterPasses.At(c.Level) {
			e.Uint32(s.pass)
		}
	}
}

func (c *Catalog) decodeSteps(d *codec.Decoder) {
	g, r := c.Migration, c.Registry
	if !release.Entries.At(c.Level) {
		if g != nil {
			g.began, g.Tables = r.Converted, []uint8{entry.Records}
			d.Require(g.began > 1)
		}
		return
	}
	d.Require(d.Sum() == r.sum)
	if g != nil {
		g.Kind, g.Dropped, g.began, g.Tables = PassKind(d.Byte()), d.Byte(), d.Uint32(), bytes.Clone(d.Bytes())
		g.KeepOld, g.Failed = d.Flag(), d.Uint64()
		d.Require(g.Kind <= Dropping && g.began > 0 && g.began <= g.Version)
		d.Require(!slices.ContainsFunc(g.Tables, func(id uint8) bool { return int(id) >= len(r.Tables) }))
		if !d.Bad {
			g.findKept(r)
		}
	}
	if s := c.Schedule; s != nil {
		s.KeepOld, s.converts, s.late = d.Flag(), d.Flag(), d.Flag()
		if release.RepairsSpareLaterPasses.At(c.Level) {
			s.pass = d.Uint32()
			d.Require(s.pass <= r.Stamp)
		}
	}
}
