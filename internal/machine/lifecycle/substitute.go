package lifecycle

import (
	"fmt"
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/schema"
)

// Substitute returns the catalog as it would be if a version had had another module, so that calls and steps can be tried on copies of entries.
// Every number, time, pass and id stays as it is. The error says why the module could not have run on the same entries and commands.
func (c *Catalog) Substitute(number uint32, wasm []byte, d *schema.Description) (*Catalog, error) {
	binding, err := c.bindSubstitute(number, d)
	if err == nil {
		err = c.checkSubstitutePass(number, d)
	}
	if err != nil {
		return nil, fmt.Errorf("these rules cannot stand in for version %d: %w", number, err)
	}
	next, r := *c, *c.Registry
	r.bindings = slices.Clone(r.bindings)
	r.bindings[number-1], next.Registry = binding, &r
	versions, modules := slices.Clone(c.Versions), slices.Clone(c.modules)
	v := &versions[number-1]
	v.Module, v.Size, v.Description = protocol.HashOf(wasm), uint32(len(wasm)), d
	modules[number-1] = module{newCode(wasm), newBlob(d.Bytes())}
	next.setVersions(versions, modules)
	return next.sealed(), nil
}

// bindSubstitute finds the ids of what a description declares. It may lack tables and timers, but can add none.
func (c *Catalog) bindSubstitute(number uint32, d *schema.Description) (*Binding, error) {
	was, b := c.Versions[number-1].Description, new(Binding)
	if d.Name != was.Name {
		return nil, fmt.Errorf("they are %q, and the cluster ran %q", d.Name, was.Name)
	}
	for _, t := range d.Tables {
		declarers := c.Declarers(t.Name, number)
		if len(declarers) == 0 {
			return nil, fmt.Errorf("they have the table %s, which the cluster had not had by then", t.Name)
		}
		position, _ := declarers[0].Description.Table(t.Name)
		stored := &declarers[0].Description.Tables[position]
		if t.Layout != stored.Layout {
			return nil, fmt.Errorf("they have layout %d of the table %s, and the cluster had layout %d", t.Layout, t.Name, stored.Layout)
		}
		if t.Parent != stored.Parent || schema.SameRecord(stored.Row, t.Row) != nil {
			return nil, fmt.Errorf("their table %s has another type in layout %d", t.Name, t.Layout)
		}
		b.Tables = append(b.Tables, uint8(c.FindTable(t.Name)))
	}
	for _, t := range d.Timers {
		id := slices.Index(c.Timers, Timer{t.Name, uint8(c.FindTable(t.Table))})
		if id < 0 {
			return nil, fmt.Errorf("they have the timer %s, which the cluster had not had by then", t.Name)
		}
		b.Timers = append(b.Timers, uint8(id))
	}
	for _, f := range d.Formers {
		id := c.findKept(f.Name, f.Layout)
		if id >= 0 && schema.SameRecord(c.Tables[id].Row, f.Row) != nil {
			return nil, fmt.Errorf("they read the kept rows %v as another type", f)
		}
		b.Formers = append(b.Formers, id)
	}
	return b, schema.KeepsArguments(was, d)
}

// checkSubstitutePass checks that a description has the code of the running pass, if that is the version's.
func (c *Catalog) checkSubstitutePass(number uint32, d *schema.Description) error {
	g, was := c.Migration, c.Versions[number-1].Description
	if g == nil || g.Version != number {
		return nil
	}
	if g.Kind == RunningJob && !c.lastJob().Stopped && !sameJob(c.lastJob().Name, was, d) {
		return fmt.Errorf("that version ran the job %s, which they lack, or have with other arguments", c.lastJob().Name)
	}
	for _, id := range g.Tables {
		name := c.Tables[id].Name
		theirs, _ := was.Table(name)
		ours, found := d.Table(name)
		if !found || d.Tables[ours].Previous == nil || schema.SameRecord(was.Tables[theirs].Previous, d.Tables[ours].Previous) != nil {
			return fmt.Errorf("that version converted the table %s, and they have no conversion from the same rows", name)
		}
	}
	return nil
}
