package schema

import "fmt"

// LostArgument returns the first argument that a method's callers can send to the type old, and not to new. KeepsArguments has checked the rest.
func LostArgument(old, new *Type) error {
	if old.Kind.list() {
		return LostArgument(old.Elem, new.Elem)
	}
	for i, before := range old.Fields {
		if i >= len(new.Fields) {
			return inField(before.Name, errGone)
		}
		if err := LostArgument(before.Type, new.Fields[i].Type); err != nil {
			return inField(before.Name, err)
		}
	}
	return nil
}

// KeepsReply returns nil if a caller that reads replies of the type old can read those of new, and otherwise the first obstacle.
// Go and JSON find a field by its name, and Protobuf by its position. An integer may change its width, but not whether it has a sign.
func KeepsReply(old, new *Type) error {
	alike := old.Kind == new.Kind || old.Kind.signed() && new.Kind.signed() || old.Kind.unsigned() && new.Kind.unsigned()
	if !alike || old.Len != new.Len {
		return fmt.Errorf("was %s and is now %s", old, new)
	}
	if old.Kind.list() {
		return KeepsReply(old.Elem, new.Elem)
	}
	for i, before := range old.Fields {
		var err error
		switch at := new.field(before.Name); {
		case at < 0:
			err = errGone
		case at != i:
			err = fmt.Errorf("was field %d and is now field %d", i+1, at+1)
		default:
			err = KeepsReply(before.Type, new.Fields[i].Type)
		}
		if err != nil {
			return inField(before.Name, err)
		}
	}
	return nil
}
