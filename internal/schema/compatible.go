package schema

import (
	"errors"
	"fmt"
)

// SameRecord returns nil if bytes stored as the type old mean the same as the type new, and otherwise
// the first difference. Offsets do not matter. Names do, or two fields could swap places unseen.
func SameRecord(old, new *Type) error { return compare(old, new, false) }

// KeepsArguments returns nil if a command written for old cannot mean something else under new.
//
// A method that is in both keeps each shared argument's position, name and kind. Methods and trailing
// arguments may come and go, since a command that uses what is missing is refused whole. A read-only
// method stays so, since its commands carry no id and may be ordered twice.
func KeepsArguments(old, new *Description) error {
	for _, before := range old.Methods {
		after := new.Find(before.Name)
		if after == nil {
			continue
		}
		if before.ReadOnly && !after.ReadOnly {
			return fmt.Errorf("method %s was read-only and now writes: give the new method a new name", before.Name)
		}
		if err := compare(before.Args, after.Args, true); err != nil {
			return fmt.Errorf("method %s changes the meaning of an argument: %w; add arguments at the end, or add a method", before.Name, err)
		}
	}
	return nil
}

// compare returns the first difference between two types. With open, structs may gain and lose trailing fields.
func compare(old, new *Type, open bool) error {
	if old.Kind != new.Kind || old.Len != new.Len {
		return fmt.Errorf("was %s and is now %s", old, new)
	}
	if old.Kind.list() {
		return compare(old.Elem, new.Elem, open)
	}
	shared := min(len(old.Fields), len(new.Fields))
	for i, before := range old.Fields[:shared] {
		after := new.Fields[i]
		if before.Name != after.Name {
			return inField(before.Name, fmt.Errorf("was field %d, which is now %s", i+1, after.Name))
		}
		if err := compare(before.Type, after.Type, open); err != nil {
			return inField(before.Name, err)
		}
	}
	switch {
	case !open && len(old.Fields) > shared:
		return inField(old.Fields[shared].Name, errGone)
	case !open && len(new.Fields) > shared:
		return inField(new.Fields[shared].Name, errNew)
	}
	return nil
}

var (
	errGone = errors.New("is gone")
	errNew  = errors.New("is new")
)

// A TableError says why a table cannot take over the rows that are stored under its name.
type TableError struct {
	Fault  TableFault
	Detail string
}

func (e *TableError) Error() string { return e.Detail }

// A TableFault is a kind of TableError.
type TableFault uint8

// The faults.
const (
	WrongLayout       TableFault = iota // the layout falls, or rises by more than one
	RowChanged                          // the type or the parent changes within a layout
	MissingConversion                   // the layout rises, and no conversion takes the stored rows
)

// Follows judges a table against the same table in the latest version that had it, however long ago that was.
// It reports whether the stored rows need converting.
func (t *Table) Follows(stored *Table) (converts bool, err *TableError) {
	fault := func(f TableFault, format string, args ...any) (bool, *TableError) {
		return false, &TableError{f, "table " + t.Name + " " + fmt.Sprintf(format, args...)}
	}
	switch {
	case t.Parent != stored.Parent:
		return fault(RowChanged, "was %s and is now %s; give the new one another name", stored.role(), t.role())
	case t.Layout == stored.Layout:
		if err := SameRecord(stored.Row, t.Row); err != nil {
			return fault(RowChanged, "changes its row type within layout %d: %v; raise the layout and add a conversion", t.Layout, err)
		}
		return false, nil
	case t.Layout-1 != stored.Layout:
		return fault(WrongLayout, "has layout %d, and its rows have layout %d; an upgrade keeps the layout or raises it by one", t.Layout, stored.Layout)
	case t.Previous == nil:
		return fault(MissingConversion, "has layout %d, and no conversion from layout %d", t.Layout, stored.Layout)
	}
	if err := SameRecord(stored.Row, t.Previous); err != nil {
		return fault(MissingConversion, "has a conversion that does not take the rows of layout %d: %v", stored.Layout, err)
	}
	return true, nil
}

func (t *Table) role() string {
	if t.Parent == "" {
		return "a table"
	}
	return "a list under " + t.Parent
}

// KeepsParts returns nil if new agrees with an earlier version on the table that each timer belongs to, and on the
// type of each former table. The tables themselves are for [Table.Follows].
func KeepsParts(old, new *Description) error {
	for _, t := range new.Timers {
		if i, ok := old.Timer(t.Name); ok && old.Timers[i].Table != t.Table {
			return fmt.Errorf("timer %s belonged to table %s, and now belongs to %s; give the new timer another name", t.Name, old.Timers[i].Table, t.Table)
		}
	}
	for _, f := range new.Formers {
		if i, ok := old.Table(f.Name); ok && old.Tables[i].Layout == f.Layout {
			if err := SameRecord(old.Tables[i].Row, f.Row); err != nil {
				return fmt.Errorf("former table %s does not have the type that its rows had: %w", f, err)
			}
		}
	}
	return nil
}
