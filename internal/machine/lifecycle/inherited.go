package lifecycle

import (
	"fmt"
	"slices"

	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/schema"
)

// An import may bring old rows that another cluster's migration kept. No version here has had their layout, so the registry holds their type.

// WithInherited adds a table for such rows to the catalog of a cluster that has run no command.
func (c *Catalog) WithInherited(old schema.Former) (*Catalog, error) {
	id := c.FindTable(old.Name)
	switch {
	case !release.OldRowsAreImported.At(c.Level):
		return nil, fmt.Errorf("that needs format level %d", release.OldRowsAreImported)
	case id < 0 || old.Layout == 0 || old.Layout >= c.Tables[id].Layout:
		return nil, fmt.Errorf("the rules need the table %.60q in a later layout", old.Name)
	case c.Tables[id].List && !old.Row.WrapsSlice():
		return nil, fmt.Errorf("%s is a list, and their type is not", old.Name)
	}
	next, r := *c, *c.Registry
	r.Tables = append(slices.Clip(r.Tables), Table{Name: old.Name, Layout: old.Layout, Row: old.Row, Kept: true, inherited: true})
	next.setRegistry(r)
	if err := next.Registry.check(); err != nil {
		return nil, err
	}
	return next.sealed(), next.checkFormers(c.Active().Description)
}

// checkFormers is schema.KeepsParts for inherited rows.
func (r *Registry) checkFormers(d *schema.Description) error {
	for _, f := range d.Formers {
		if id := r.findKept(f.Name, f.Layout); id >= 0 && r.Tables[id].inherited {
			if err := schema.SameRecord(r.Tables[id].Row, f.Row); err != nil {
				return fmt.Errorf("former table %s does not have the type that its rows had: %w", f, err)
			}
		}
	}
	return nil
}

// bindInherited gives each inherited table the owner of the present one, since that never changes.
func (r *Registry) bindInherited() {
	for i := range r.Tables {
		if t, id := &r.Tables[i], r.FindTable(r.Tables[i].Name); t.inherited && id >= 0 {
			t.List, t.Owner, t.declared = r.Tables[id].List, r.Tables[id].Owner, &schema.Table{Name: t.Name, Layout: t.Layout, Row: t.Row}
		}
	}
}

// decodeInherited reads the type that follows a kept table, unless a version has it.
func (c *Catalog) decodeInherited(d *codec.Decoder, t *Table) {
	declares := func(v Version) bool {
		position, found := v.Description.Table(t.Name)
		return found && v.Description.Tables[position].Layout == t.Layout
	}
	if t.Kept && release.OldRowsAreImported.At(c.Level) && !slices.ContainsFunc(c.Versions, declares) {
		row, err := schema.ParseRecord(d.String())
		t.Row, t.inherited = row, err == nil
		d.Require(t.inherited)
	}
}
