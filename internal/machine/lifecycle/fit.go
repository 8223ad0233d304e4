package lifecycle

import (
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/refusal"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/schema"
)

// This file says whether some rules can follow the active ones. Each check returns a refusal, or nil.

// checkFit returns the first refusal, so the order of its checks is part of the results.
func (c *Catalog) checkFit(a *Activation, d *schema.Description, turn Turn) error {
	if name := c.Active().Description.Name; d.Name != name {
		return refusal.New(protocol.WrongRules, "the cluster runs the rules %q, and the module holds %q; check the folder and the address", name, d.Name)
	}
	if err := c.checkPassHasCode(); err != nil && !a.Repair {
		return err
	}
	if err := c.checkLayout(d, a.Repair); err != nil {
		return err
	}
	if err := c.checkParts(d); err != nil {
		return err
	}
	if err := c.checkRepair(a, d); err != nil {
		return err
	}
	if err := c.checkRegistryHasRoom(a, d, turn); err != nil {
		return err
	}
	return c.checkArguments(d)
}

func (c *Catalog) keepsLayouts(d *schema.Description) bool { return len(c.Converts(d)) == 0 }

// Repairable reports whether any step may be outstanding, whose code a repair would replace.
func (c *Catalog) Repairable() bool { return c.Migration != nil || len(c.Timers) > 0 }

func (c *Catalog) checkPassHasCode() error {
	switch {
	case !c.RepairNeeded:
		return nil
	case c.Migration.Kind == RunningJob:
		return refusal.New(protocol.RepairNeeded,
			"%s, so the job has no code; choose some by upgrading with a repair, and then resume the sweep", c.DroppedRepair())
	}
	return refusal.New(protocol.RepairNeeded,
		"%s, so the migration has no conversion; choose one by upgrading with a repair, and then resume the sweep", c.DroppedRepair())
}

// checkLayout judges the table "record".
func (c *Catalog) checkLayout(d *schema.Description, repair bool) error {
	active, g := c.Active().Description, c.Migration
	switch {
	case repair && !c.Repairable():
		return refusal.New(protocol.NothingToRepair, "no migration is running, so there is no conversion to repair; upgrade without a repair")
	case repair && d.Layout != active.Layout:
		return refusal.New(protocol.WrongLayout, "a repair keeps layout %d, and the module has layout %d", active.Layout, d.Layout)
	case d.Layout > active.Layout && d.Layout-1 == active.Layout:
		return checkConversion(d, active.Record)
	case d.Layout != active.Layout:
		return refusal.New(protocol.WrongLayout,
			"the records have layout %d and the module has layout %d; an upgrade keeps the layout or raises it by one", active.Layout, d.Layout)
	}
	if err := schema.SameRecord(active.Record, d.Record); err != nil {
		return refusal.New(protocol.RecordChanged, "the record type changes within layout %d: %v; raise the layout and add a conversion", d.Layout, err)
	}
	if repair && g != nil && g.From != g.To {
		return checkConversion(d, c.Versions[g.Version-1].Description.Previous)
	}
	return nil
}

func checkConversion(d *schema.Description, old *schema.Type) error {
	if d.Previous == nil {
		return refusal.New(protocol.MissingConversion, "the module has layout %d, and no conversion from layout %d", d.Layout, d.Layout-1)
	}
	if err := schema.SameRecord(old, d.Previous); err != nil {
		return refusal.New(protocol.MissingConversion, "the module's conversion does not take the records of layout %d: %v", d.Layout-1, err)
	}
	return nil
}

// checkParts judges the other tables, the timers and the jobs.
func (c *Catalog) checkParts(d *schema.Description) error {
	if d.HasParts() && !release.Entries.At(c.Level) {
		return refusal.New(protocol.WrongLevel,
			"the module needs format level %d, and the cluster is at level %d; raise it first with `rulebook level --raise %[1]d`", release.Entries, c.Level)
	}
	for i := range d.Tables {
		id := c.FindTable(d.Tables[i].Name)
		if id < 0 {
			continue
		}
		if err := checkTable(&d.Tables[i], c.Tables[id].declared); err != nil {
			return err
		}
	}
	for _, v := range c.Versions {
		if err := schema.KeepsParts(v.Description, d); err != nil {
			return refusal.New(protocol.RecordChanged, "%v", err)
		}
	}
	if err := c.checkFormers(d); err != nil {
		return refusal.New(protocol.RecordChanged, "%v", err)
	}
	return nil
}

var tableFaults = map[schema.TableFault]string{
	schema.WrongLayout: protocol.WrongLayout, schema.RowChanged: protocol.RecordChanged, schema.MissingConversion: protocol.MissingConversion,
}

func checkTable(t, stored *schema.Table) error {
	if _, err := t.Follows(stored); err != nil {
		return refusal.New(tableFaults[err.Fault], "%v", err)
	}
	return nil
}

// checkRepair checks that a repair can take over the running pass.
func (c *Catalog) checkRepair(a *Activation, d *schema.Description) error {
	if !a.Repair {
		return nil
	}
	if ids := c.Converts(d); len(ids) > 0 {
		t := &c.Tables[ids[0]]
		return refusal.New(protocol.WrongLayout, "a repair keeps layout %d of table %s, and the module raises it", t.Layout, t.Name)
	}
	g := c.Migration
	if g == nil || a.sparesPass {
		return nil
	}
	began := c.Versions[g.began-1].Description
	if g.Kind == RunningJob {
		return checkRepairOfJob(c.lastJob().Name, began, d)
	}
	for _, id := range g.Tables {
		was, _ := began.Table(c.Tables[id].Name)
		old := began.Tables[was]
		old.Layout, old.Row = old.Layout-1, old.Previous
		is, found := d.Table(old.Name)
		if !found {
			return refusal.New(protocol.MissingConversion, "the migration converts table %s, and the module lacks it", old.Name)
		}
		if err := checkTable(&d.Tables[is], &old); err != nil {
			return err
		}
	}
	return nil
}

// checkRepairOfJob checks that a repair takes the running job's arguments and table, unless it lacks the job, and so stops it.
func checkRepairOfJob(name string, began, d *schema.Description) error {
	if _, found := d.Job(name); !found || sameJob(name, began, d) {
		return nil
	}
	return refusal.New(protocol.ArgumentsChanged,
		"job %s is running, so a repair must keep its table and the type of its arguments, or leave the job out to stop it", name)
}

func (c *Catalog) checkRegistryHasRoom(a *Activation, d *schema.Description, turn Turn) error {
	next, v := *c, Version{Number: c.Active().Number + 1, Repair: a.Repair, Description: d}
	c.planPass(&next, &v, a, 0, turn)
	next.Versions = append(slices.Clip(c.Versions), v)
	next.setRegistry(*next.Registry)
	if err := next.Registry.check(); err != nil {
		return refusal.New(protocol.TooLarge, "%v", err)
	}
	return nil
}

// checkArguments looks at every earlier version, since a method may have been away for a while.
func (c *Catalog) checkArguments(d *schema.Description) error {
	checked := map[protocol.Hash]bool{}
	for _, v := range slices.Backward(c.Versions) {
		if checked[v.Module] {
			continue
		}
		checked[v.Module] = true
		if err := schema.KeepsArguments(v.Description, d); err != nil {
			return refusal.New(protocol.ArgumentsChanged, "a command written for version %d would change its meaning: %v", v.Number, err)
		}
	}
	return nil
}

// checkSheets refuses a module that would empty a sheet only because it was sent without rows. It may also meet the host's trouble.
func (c *Catalog) checkSheets(next *sandbox.Program, load LoadFunc) error {
	for _, s := range next.Description().Sheets {
		if !next.Sheet(s.Name).Missing {
			continue
		}
		active, err := c.Program(c.Active().Number, load)
		if err != nil {
			return err
		}
		if active.Sheet(s.Name).Len() > 0 {
			return refusal.New(protocol.SheetMissing, "the sheet %s has rows, and the module comes without any; "+
				"upgrade with a command line that knows sheets, which carries them over, or add them with `rulebook build --sheet %[1]s=FILE`", s.Name)
		}
	}
	return nil
}
