package sdk

import (
	"reflect"
	"slices"
	"strconv"

	"example.com/rulebook/internal/schema/snake"
)

// A describer writes a module's description as JSON. It reports only the mistakes that need Go's
// words to explain; the host checks everything else.
type describer struct {
	text    []byte
	open    []reflect.Type // the structs being described, outermost first
	mistake string

	path     string // to the struct being described, such as "lines/"
	required string // the paths of the latest message's required fields, each after a space
}

// describe returns the module's description, all but its parts and its closing brace, or sets m.mistake.
func (m *module) describe() string {
	d := describer{mistake: m.mistake}
	d.quote(`{"name":`, m.name)
	d.quote(`,"label":`, m.label)
	d.number(`,"layout":`, uintptr(m.layout))
	d.message(`,"record":`, m.record, "the record")
	if m.previous != nil {
		d.message(`,"previous":`, m.previous, "the previous record")
	}
	d.write(`,"totals":[`)
	for _, t := range m.totals {
		d.comma()
		d.quote("", t.name)
	}
	d.write(`],"methods":[`)
	for _, method := range m.methods {
		if method.run == nil {
			d.refuse("method \"" + method.name + "\" has no function: make it with sdk.Write or sdk.Read")
			break
		}
		d.comma()
		d.quote(`{"name":`, method.name)
		d.write(`,"read_only":` + strconv.FormatBool(method.readOnly))
		d.message(`,"args":`, method.args, "the arguments of "+method.name)
		d.doc(method.doc)
		d.message(`,"reply":`, method.reply, "the reply of "+method.name)
		d.write("}")
	}
	d.write("]")
	m.mistake = d.mistake
	return string(d.text)
}

// message describes a type that stands alone, and so must be a struct.
func (d *describer) message(prefix string, t reflect.Type, what string) {
	if t.Kind() != reflect.Struct {
		d.refuse(what + " must be a struct, not " + t.String())
		return
	}
	d.required = ""
	d.write(prefix)
	d.value(t, what)
}

func (d *describer) value(t reflect.Type, where string) {
	switch kind := t.Kind(); {
	case kind == reflect.Int || kind == reflect.Uint:
		d.quote(`{"kind":`, kind.String()+"64")
	case kind >= reflect.Bool && kind <= reflect.Uint64, kind == reflect.Float64, kind == reflect.String:
		d.quote(`{"kind":`, kind.String())
	case kind == reflect.Slice && t.Elem().Kind() == reflect.Uint8:
		d.write(`{"kind":"bytes"`)
	case kind == reflect.Slice:
		d.write(`{"kind":"slice","elem":`)
		d.within(t, where, func() { d.value(t.Elem(), where) })
	case kind == reflect.Array:
		d.number(`{"kind":"array","len":`, uintptr(t.Len()))
		d.write(`,"elem":`)
		d.value(t.Elem(), where)
	case kind == reflect.Struct && t.PkgPath() == "time":
		d.refuse(where + " is a " + t.String() + ", which cannot be stored: use an int64 of Unix nanoseconds")
	case kind == reflect.Map:
		d.refuse(where + " has the type " + t.String() + ", which cannot be stored: use a slice of structs, or a record for each entry")
	case kind == reflect.Struct:
		d.number(`{"kind":"struct","size":`, t.Size())
		d.write(`,"fields":[`)
		d.within(t, where, func() { d.fields(t, 0, where) })
		d.write("]")
	default:
		d.refuse(where + " has the type " + t.String() + ", which cannot be stored: " +
			"use bools, integers, float64, strings, []byte, structs, slices and arrays")
	}
	d.write("}")
}

// within describes the inside of t, unless t is inside itself.
func (d *describer) within(t reflect.Type, where string, inside func()) {
	if slices.Contains(d.open, t) {
		d.refuse(where + " makes " + t.String() + " contain itself: refer to other records by key instead")
		return
	}
	d.open = append(d.open, t)
	inside()
	d.open = d.open[:len(d.open)-1]
}

func (d *describer) fields(t reflect.Type, base uintptr, outer string) {
	for i := range t.NumField() {
		f := t.Field(i)
		name, where := beforeComma(f.Tag.Get("json")), "field "+f.Name
		if t.Name() != "" {
			where += " of " + t.String()
		}
		required := d.isRequired(&f, where)
		embedded := f.Anonymous && name == "" && f.Type.Kind() == reflect.Struct && f.Type.PkgPath() != "time"
		switch {
		case required && (name == "-" || embedded):
			d.refuse(where + " cannot be required, since it has no name of its own in JSON")
		case name == "-":
		case embedded:
			d.fields(f.Type, base+f.Offset, where)
		case !f.IsExported() && f.PkgPath != "main": // such as big.Int, or a library's decimal
			d.refuse(outer + " is a " + t.String() + ", whose field " + f.Name + " is not exported, so it would be lost: " +
				"use an int64 or a string instead, or export the field if the type is yours")
		case !f.IsExported():
			d.refuse(where + ` is not exported, so it would be lost: export it, or tag it json:"-"`)
		default:
			if name == "" {
				name = snake.Case(f.Name)
			}
			d.comma()
			d.quote(`{"name":`, name)
			d.number(`,"offset":`, base+f.Offset)
			d.write(`,"type":`)
			outside := d.path
			if required {
				d.required += " " + outside + name
			}
			d.path += name + "/"
			d.value(f.Type, where)
			d.path = outside
			d.write("}")
		}
	}
}

func (d *describer) refuse(mistake string) {
	if d.mistake == "" {
		d.mistake = mistake
	}
}

func (d *describer) write(s string) { d.text = append(d.text, s...) }

func (d *describer) comma() {
	if d.text[len(d.text)-1] != '[' {
		d.write(",")
	}
}

func (d *describer) number(prefix string, n uintptr) {
	d.write(prefix + strconv.FormatUint(uint64(n), 10))
}

func (d *describer) quote(prefix, s string) {
	const hex = "0123456789abcdef"
	d.write(prefix + `"`)
	for _, c := range []byte(s) {
		if c < ' ' || c == '"' || c == '\\' {
			d.text = append(d.text, '\\', 'u', '0', '0', hex[c>>4], hex[c&15])
		} else {
			d.text = append(d.text, c)
		}
	}
	d.write(`"`)
}

func beforeComma(tag string) string {
	for i := range len(tag) {
		if tag[i] == ',' {
			return tag[:i]
		}
	}
	return tag
}
