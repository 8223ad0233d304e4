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
