package machine

import (
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/schema"
)

// This file has what an activation makes of tables, timers and jobs. Each check refuses the command if it fails.

func (m *Machine) keepsLayouts(d *schema.Description) bool {
	return len(m.upgrades.registry.Converts(d)) == 0
}

// Repairable reports whether any step may be outstanding, whose code a repair would replace.
func (c *Catalog) Repairable() bool { return c.Migration != nil || len(c.Timers) > 0 }

var tableFaults = map[schema.TableFault]string{
	schema.WrongLayout: protocol.WrongLayout, schema.RowChanged: protocol.RecordChanged, schema.MissingConversion: protocol.MissingConversion,
}

// partsFit checks all that layoutFits leaves, which has judged the records.
func (m *Machine) partsFit(c *Command, d *schema.Description) bool {
	u := m.upgrades
	if d.HasParts() && !release.Entries.At(u.level) {
		m.refuse(protocol.WrongLevel, "the module needs format level %d, and the cluster is at level %d; raise it first with `rulebook level --raise %[1]d`", release.Entries, u.level)
		return false
	}
	for i := range d.Tables {
		if id := u.registry.findTable(d.Tables[i].Name); id >= 0 && !m.tableFollows(&d.Tables[i], u.registry.Tables[id].declared) {
			return false
		}
	}
	for _, v := range u.versions {
		if err := schema.KeepsParts(v.Description, d); err != nil {
			m.refuse(protocol.RecordChanged, "%v", err)
			return false
		}
	}
	return (!c.Repair || m.repairFits(c, d)) && m.registryHasRoom(c, d)
}

// keepsSheets refuses a module that would empty a sheet only because it was sent without rows.
func (m *Machine) keepsSheets(next *sandbox.Program) (bool, error) {
	for _, s := range next.Description().Sheets {
		if !next.Sheet(s.Name).Missing {
			continue
		}
		active, err := m.load(m.upgrades, m.upgrades.active().Number)
		if err != nil {
			return false, err
		}
		if active.Sheet(s.Name).Len() > 0 {
			m.refuse(protocol.SheetMissing, "the sheet %s has rows, and the module comes without any; upgrade with a command line that knows sheets, "+
				"which carries them over, or add them with `rulebook build --sheet %[1]s=FILE`", s.Name)
			return false, nil
		}
	}
	return true, nil
}

func (m *Machine) tableFollows(t, stored *schema.Table) bool {
	_, err := t.Follows(stored)
	if err != nil {
		m.refuse(tableFaults[err.Fault], "%v", err)
	}
	return err == nil
}

// repairFits checks that a repair can take over the running pass.
func (m *Machine) repairFits(c *Command, d *schema.Description) bool {
	r, g := m.upgrades.registry, m.upgrades.migration
	if ids := r.Converts(d); len(ids) > 0 {
		t := &r.Tables[ids[0]]
		m.refuse(protocol.WrongLayout, "a repair keeps layout %d of table %s, and the module raises it", t.Layout, t.Name)
		return false
	}
	if g == nil || c.sparesPass {
		return true
	}
	began := m.upgrades.versions[g.began-1].Description
	if g.Kind == RunningJob {
		return m.jobFits(r.lastJob().Name, began, d)
	}
	for _, id := range g.Tables {
		was, _ := began.Table(r.Tables[id].Name)
		old := began.Tables[was]
		old.Layout, old.Row = old.Layout-1, old.Previous
		is, found := d.Table(old.Name)
		if !found {
			m.refuse(protocol.MissingConversion, "the migration converts table %s, and the module lacks it", old.Name)
			return false
		}
		if !m.tableFollows(&d.Tables[is], &old) {
			return false
		}
	}
	return true
}

// jobFits checks that a repair takes the running job's arguments and table, unless it lacks the job, and so stops it.
func (m *Machine) jobFits(name string, began, d *schema.Description) bool {
	_, found := d.Job(name)
	fits := !found || sameJob(name, began, d)
	if !fits {
		m.refuse(protocol.ArgumentsChanged, "job %s is running, so a repair must keep its table and the type of its arguments, or leave the job out to stop it", name)
	}
	return fits
}

// sameJob reports whether some rules have a job with the table and the arguments that it had under others.
func sameJob(name string, old, d *schema.Description) bool {
	was, _ := old.Job(name)
	is, found := d.Job(name)
	return found && d.Jobs[is].Table == old.Jobs[was].Table && schema.SameRecord(old.Jobs[was].Args, d.Jobs[is].Args) == nil
}

func (m *Machine) registryHasRoom(c *Command, d *schema.Description) bool {
	u := *m.upgrades
	next := Version{Number: u.active().Number + 1, Repair: c.Repair, Description: d}
	m.planPass(&u, &next, c, 0)
	u.versions = append(slices.Clip(u.versions), next)
	u.setRegistry(*u.registry)
	err := u.registry.check()
	if err != nil {
		m.refuse(protocol.TooLarge, "%v", err)
	}
	return err == nil
}

// planPass begins the migration that a version needs, or hands the running pass to a repair, before the version is appended to u.
func (m *Machine) planPass(u *upgrades, next *Version, c *Command, last uint64) {
	r, d := *u.registry, next.Description
	var g migration
	switch tables := r.Converts(d); {
	case next.Repair && u.migration != nil:
		g = m.repairedPass(&r, next, c.sparesPass)
	case len(tables) == 0:
		return
	case m.table.Len() == 0:
		next.MigratedAt = last
		return
	default:
		total := m.table.Len()
		g.Migration = Migration{Version: next.Number, From: u.layout(), To: d.Layout, StartedAt: m.activationTime(next), Total: total, Left: total, Tables: tables}
		g.began = next.Number
		r.restamps += uint32(flag(g.From == g.To))
	}
	if g.KeepOld = c.KeepOld; c.KeepOld {
		for _, id := range g.Tables {
			position, _ := d.Table(r.Tables[id].Name)
			r.keep(r.Tables[id].Name, d.Tables[position].Layout-1, u.level)
		}
	}
	u.migration, u.registry = &g, &r
}

// repairedPass returns the running pass as a repair takes it over. Its sweep starts again, to retry the stuck entries.
// The new code sees the old time, like the entries that were passed before it. A pass that is spared keeps its code.
func (m *Machine) repairedPass(r *Registry, repair *Version, spared bool) migration {
	g := *m.upgrades.migration
	g.Left, g.Stuck, g.StuckKeys = m.unconverted(), 0, nil
	if g.cursor = ""; !release.RepairKeepsPause.At(m.upgrades.level) {
		g.enter(sweeping)
	} else if g.state == awaitsRepair {
		g.enter(awaitsOperator)
	}
	if spared || g.Kind == Dropping {
		return g
	}
	g.Version = repair.Number
	if g.Kind == RunningJob {
		if _, found := repair.Description.Job(r.lastJob().Name); !found {
			r.Jobs = slices.Clone(r.Jobs)
			r.lastJob().Stopped = true
		}
	}
	return g
}
