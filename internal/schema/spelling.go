package schema

import (
	"bytes"
	"slices"
	"strconv"
)

// AppendPlainly appends a well-formed JSON value in a form that all its spellings share, and no other value of the type has.
// Zero appends nothing. Files of calls are known by this form, so it must never change.
//
// It goes by the fields' names, so an upgrade that adds, reorders or widens them does not change it. The type only tells
// a quoted number from a string, and an array from a slice. It may be nil, and the value need not fit it.
func (t *Type) AppendPlainly(dst, value []byte) []byte {
	if t == nil {
		t = unknownType
	}
	switch value[0] {
	case 'n', 'f':
		return dst
	case 't':
		return append(dst, 't')
	case '{':
		return t.appendPlainObject(dst, value)
	case '[':
		return t.appendPlainList(dst, value)
	case '"':
		text, err := Unquote(value)
		if err != nil {
			return append(dst, value...)
		}
		if !t.Kind.scalar() {
			return appendSized(dst, text)
		}
		value = text
	}
	return appendSized(dst, plainNumber(string(value)))
}

var unknownType = &Type{Kind: String}

func appendSized[T string | []byte](dst []byte, text T) []byte {
	if len(text) == 0 {
		return dst
	}
	return append(append(strconv.AppendInt(dst, int64(len(text)), 10), ':'), text...)
}

func plainNumber(text string) string {
	if n, err := strconv.ParseInt(text, 10, 64); err == nil {
		text = strconv.FormatInt(n, 10)
	} else if n, err := strconv.ParseUint(text, 10, 64); err == nil {
		text = strconv.FormatUint(n, 10)
	} else if x, err := strconv.ParseFloat(text, 64); err == nil {
		text = strconv.FormatFloat(x, 'f', -1, 64)
	}
	if text == "0" || text == "-0" {
		return ""
	}
	return text
}

func (t *Type) appendPlainObject(dst, object []byte) []byte {
	type member struct{ name, value []byte }
	members := make([]member, 0, 8)
	for quoted, value := range Members(object) {
		name, _ := Unquote(quoted) // What is not text names no field.
		members = append(members, member{name, value})
	}
	slices.SortStableFunc(members, func(a, b member) int { return bytes.Compare(a.name, b.name) })
	start := len(dst)
	dst = append(dst, '{')
	for _, m := range members {
		var of *Type
		if i := t.field(string(m.name)); i >= 0 {
			of = t.Fields[i].Type
		}
		named := appendSized(dst, m.name)
		if whole := of.AppendPlainly(named, m.value); len(whole) > len(named) {
			dst = whole
		}
	}
	return closeUnlessEmpty(dst, start, '}')
}

// appendPlainList leaves out the zeros that end an array, since that has them anyway.
func (t *Type) appendPlainList(dst, list []byte) []byte {
	start := len(dst)
	dst = append(dst, '[')
	end := len(dst)
	for item, rest := cutValue(list[1:]); len(item) > 0; item, rest = cutValue(rest) {
		before := len(dst)
		dst = append(t.Elem.AppendPlainly(dst, item), ',')
		if t.Kind != Array || len(dst) > before+1 {
			end = len(dst)
		}
	}
	return closeUnlessEmpty(dst[:end], start, ']')
}

func closeUnlessEmpty(dst []byte, start int, bracket byte) []byte {
	if len(dst) == start+1 {
		return dst[:start]
	}
	return append(dst, bracket)
}
