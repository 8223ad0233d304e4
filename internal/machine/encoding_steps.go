package machine

import (
	"bytes"
	"slices"

	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/release"
)

// These encode what level 4 adds to the state for entries and their steps.

// encodeRegistry is for a snapshot. The digest takes the registry's sum, since a sweep step should not hash every job.
func (u *upgrades) encodeRegistry(e *encoder) {
	if release.Entries.At(u.level) {
		u.registry.encode(e, u.level)
	}
}

func (r *Registry) encode(e *encoder, level int) {
	e.count(len(r.Tables))
	for _, t := range r.Tables {
		e.string(t.Name)
		e.uint32(t.Layout)
		e.flag(t.Kept)
		e.flag(t.Dropped)
	}
	e.count(len(r.starts))
	for _, start := range r.starts {
		e.int64(start)
	}
	e.count(len(r.Jobs))
	for i := range r.Jobs {
		r.Jobs[i].encode(e, level)
	}
	e.flag(r.TimersPaused)
	e.uint32(r.restamps)
	e.uint32(r.repair)
	if release.StepsKeepTheirPlaces.At(level) {
		e.uint32(r.movedTo)
	}
}

// decodeRegistry needs the versions.
func (u *upgrades) decodeRegistry(d *decoder) {
	var r Registry
	if release.Entries.At(u.level) {
		for range d.count() {
			r.Tables = append(r.Tables, Table{Name: d.string(), Layout: d.uint32(), Kept: d.flag(), Dropped: d.flag()})
		}
		for range d.count() {
			r.starts = append(r.starts, d.int64())
		}
		for range d.count() {
			r.Jobs = append(r.Jobs, decodeJob(d, u.level))
		}
		r.TimersPaused, r.restamps, r.repair = d.flag(), d.uint32(), d.uint32()
		if release.StepsKeepTheirPlaces.At(u.level) {
			r.movedTo = d.uint32()
		}
		d.require(r.movedTo <= r.repair)
		d.require(len(r.starts) == len(u.versions) && int(r.repair) <= len(u.versions) && len(r.Tables) <= mostIDs)
	}
	if !d.bad {
		u.setRegistry(r)
		d.require(!slices.ContainsFunc(u.registry.Tables, func(t Table) bool { return t.declared == nil }))
	}
}

func (j *JobRun) encode(e *encoder, level int) {
	e.string(j.ID)
	e.string(j.Name)
	e.string(string(j.Args))
	*e = append(*e, j.Table)
	e.string(j.By)
	e.uint32(j.Version)
	e.uint64(j.Index)
	e.int64(j.StartedAt)
	e.uint64(j.Total)
	e.flag(j.Stopped)
	e.uint64(j.EndedAt)
	e.uint64(j.Failed)
	if release.JobsMarkFailures.At(level) {
		e.flag(j.Retry)
		e.uint32(j.mark)
	}
}

func decodeJob(d *decoder, level int) JobRun {
	j := JobRun{
		ID: d.string(), Name: d.string(), Args: bytes.Clone(d.bytes()), Table: d.byte(), By: d.string(), Version: d.uint32(),
		Index: d.uint64(), StartedAt: d.int64(), Total: d.uint64(), Stopped: d.flag(), EndedAt: d.uint64(), Failed: d.uint64(),
	}
	if release.JobsMarkFailures.At(level) {
		j.Retry, j.mark = d.flag(), d.uint32()
	}
	return j
}

// encodeSteps follows the migration and the schedule.
func (u *upgrades) encodeSteps(e *encoder) {
	if !release.Entries.At(u.level) {
		return
	}
	e.sum(u.registry.sum)
	if g := u.migration; g != nil {
		*e = append(*e, byte(g.Kind), g.Dropped)
		e.uint32(g.began)
		e.string(string(g.Tables))
		e.flag(g.KeepOld)
		e.uint64(g.Failed)
	}
	if s := u.schedule; s != nil {
		e.flag(s.KeepOld)
		e.flag(s.converts)
		e.flag(s.late)
		if release.RepairsSpareLaterPasses.At(u.level) {
			e.uint32(s.pass)
		}
	}
}

func (u *upgrades) decodeSteps(d *decoder) {
	g, r := u.migration, u.registry
	if !release.Entries.At(u.level) {
		if g != nil {
			g.began, g.Tables = r.Converted, []uint8{entry.Records}
			d.require(g.began > 1)
		}
		return
	}
	d.require(d.sum() == r.sum)
	if g != nil {
		g.Kind, g.Dropped, g.began, g.Tables = PassKind(d.byte()), d.byte(), d.uint32(), bytes.Clone(d.bytes())
		g.KeepOld, g.Failed = d.flag(), d.uint64()
		d.require(g.Kind <= Dropping && g.began > 0 && g.began <= g.Version)
		d.require(!slices.ContainsFunc(g.Tables, func(id uint8) bool { return int(id) >= len(r.Tables) }))
		if !d.bad {
			g.findKept(r)
		}
	}
	if s := u.schedule; s != nil {
		s.KeepOld, s.converts, s.late = d.flag(), d.flag(), d.flag()
		if release.RepairsSpareLaterPasses.At(u.level) {
			s.pass = d.uint32()
			d.require(s.pass <= r.Stamp)
		}
	}
}
