package schema

import (
	"bytes"
	"errors"
	"slices"
	"strings"
)

// ErrRequired is in the error for JSON that lacks a required argument.
var ErrRequired = errors.New("is required, and is missing or null")

// requiredMark begins the last line of the doc of a method or a job that requires arguments. Their paths follow, such as amount or lines/price.
//
// They have no key of their own, since programs of every earlier release refuse a description with a key that they do not know.
// No result depends on them: only those who turn JSON into a command look.
const requiredMark = "\nrulebook:required "

// takeRequired marks the fields that a doc requires, and returns the rest of it. A line that names anything else is only text.
func (t *Type) takeRequired(doc string) string {
	at := strings.LastIndex(doc, requiredMark)
	if at < 0 {
		return doc
	}
	var paths [][]*Field
	for path := range strings.SplitSeq(doc[at+len(requiredMark):], " ") {
		paths = append(paths, t.follow(path))
	}
	if slices.ContainsFunc(paths, func(path []*Field) bool { return path == nil }) {
		return doc
	}
	for _, path := range paths {
		within := t
		for _, f := range path {
			within.requires, within = true, f.Type.item()
		}
		path[len(path)-1].Required = true
	}
	return doc[:at]
}

// follow returns the fields along a path, or nil if there is no such path.
func (t *Type) follow(path string) (fields []*Field) {
	for name := range strings.SplitSeq(path, "/") {
		i := t.field(name)
		if i < 0 {
			return nil
		}
		fields, t = append(fields, &t.Fields[i]), t.Fields[i].Type.item()
	}
	return fields
}

// RequiredPaths lists a struct's required fields for people, such as amount and lines[].price.
func (t *Type) RequiredPaths() (paths []string) {
	for _, f := range t.Fields {
		if f.Required {
			paths = append(paths, f.Name)
		}
		prefix := f.Name + "."
		if f.Type.Kind.list() {
			prefix = f.Name + "[]."
		}
		for _, inner := range f.Type.item().RequiredPaths() {
			paths = append(paths, prefix+inner)
		}
	}
	return paths
}

// CheckRequired returns an error with ErrRequired, if a JSON object lacks a required field or has null for it.
// A struct or a list that is left out requires nothing. The text must be well formed or empty, but need not fit the type.
func (t *Type) CheckRequired(object []byte) error {
	if !t.requires {
		return nil
	}
	values := make([][]byte, len(t.Fields))
	if object = bytes.TrimSpace(object); bytes.HasPrefix(object, []byte("{")) {
		for quoted, value := range Members(object) {
			name, _ := Unquote(quoted) // What is not text names no field.
			if i := t.field(string(name)); i >= 0 && !isNull(value) {
				values[i] = value
			}
		}
	}
	for i, value := range values {
		if err := t.Fields[i].checkRequired(value); err != nil {
			return inField(t.Fields[i].Name, err)
		}
	}
	return nil
}

func (f *Field) checkRequired(value []byte) error {
	switch {
	case value == nil && f.Required:
		return ErrRequired
	case value == nil:
		return nil
	case value[0] != '[':
		return f.Type.CheckRequired(value)
	}
	item, rest := cutValue(value[1:])
	for i := 0; len(item) > 0; i++ {
		if f.Required && isNull(item) {
			return inElement(i, ErrRequired)
		}
		if err := f.Type.item().CheckRequired(item); err != nil {
			return inElement(i, err)
		}
		item, rest = cutValue(rest)
	}
	return nil
}
