package importer

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"example.com/rulebook/internal/machine/lifecycle"
)

// Two layouts of a table may have the same fields, and differ in a unit. So an export's lines name their layouts, which must be the rules'.
// Exports of release 1.4.0 and before name none, so a line that could be one of theirs needs the operator's word.
// CSV and flat lines were never exports: whoever wrote them did so for these rules.

// ErrLayout says that a row is in another layout than the rules have, or may be.
var ErrLayout = errors.New("the rules must have the file's layouts")

func otherLayout(t *lifecycle.Table, layout any) error {
	return fmt.Errorf("%w. It has layout %.20v of the table %s, and they have layout %d: import it under rules of its own layout, and then upgrade", ErrLayout, fmt.Sprint(layout), t.Name, t.Layout)
}

func checkGiven(c *lifecycle.Catalog, layouts map[string]uint32) error {
	for _, name := range slices.Sorted(maps.Keys(layouts)) {
		id := c.FindTable(name)
		if id < 0 {
			return fmt.Errorf("--layout names the table %.60q, which the rules lack", name)
		} else if t := &c.Tables[id]; t.Layout != layouts[name] {
			return otherLayout(t, layouts[name])
		}
	}
	return nil
}

// checkNamed takes a member of a line's "layouts".
func (p *parser) checkNamed(name string, value []byte) error {
	if strings.Contains(name, "@") {
		return p.nameOld(name, value)
	}
	id := p.FindTable(name)
	if id < 0 && slices.Contains(p.options.Discard, name) {
		return nil
	} else if id < 0 {
		return lacked("table", name, name)
	}
	if layout, err := strconv.ParseUint(string(value), 10, 32); err != nil || uint32(layout) != p.Tables[id].Layout {
		return otherLayout(&p.Tables[id], string(value))
	}
	p.named = append(p.named, uint8(id))
	return nil
}

// checkUnnamed refuses the latest line if one of its rows could be of another layout, earlier or later.
// The totals cannot tell, since both layouts may sum the same field.
func (p *parser) checkUnnamed(flat bool) error {
	if !p.mayBeExport || flat {
		return nil
	}
	for _, row := range p.entry.Rows {
		if t := &p.Tables[row.Table]; !slices.Contains(p.named, row.Table) && p.options.Layouts[t.Name] != t.Layout {
			return fmt.Errorf("%w, and this line does not name that of the table %s, as no export of release 1.4.0 or before does. If it is %d, as the rules' is, pass --layout %[2]s=%[3]d",
				ErrLayout, t.Name, t.Layout)
		}
	}
	return nil
}
