package schema

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"example.com/rulebook/internal/schema/snake"
)

// typeOf describes a Go type as the SDK does. A 64-bit host lays it out as a guest would.
func typeOf(goType reflect.Type) *Type {
	t := &Type{}
	switch kind := goType.Kind(); {
	case kind == reflect.Struct:
		t.Kind, t.Size = Struct, uint32(goType.Size())
		for f := range goType.Fields() {
			t.Fields = append(t.Fields, Field{Name: snake.Case(f.Name), Offset: uint32(f.Offset), Type: typeOf(f.Type)})
		}
	case kind == reflect.Slice && goType.Elem().Kind() == reflect.Uint8:
		t.Kind = Bytes
	case kind == reflect.Slice:
		t.Kind, t.Elem = Slice, typeOf(goType.Elem())
	case kind == reflect.Array:
		t.Kind, t.Len, t.Elem = Array, uint32(goType.Len()), typeOf(goType.Elem())
	default:
		t.Kind.UnmarshalText([]byte(kind.String()))
	}
	return t
}

func describe(record, args reflect.Type) []byte {
	text, _ := json.Marshal(Description{Name: "test", Layout: 1, Record: typeOf(record),
		Methods: []Method{{Name: "m", Args: typeOf(args), Reply: &Type{Kind: Struct}}}})
	return text
}

// descriptionOf returns a description whose record, and whose one method's arguments, are T.
func descriptionOf[T any](t testing.TB) *Description {
	t.Helper()
	d, err := Parse(describe(reflect.TypeFor[T](), reflect.TypeFor[T]()))
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if want == "" && err != nil || want != "" && (err == nil || !strings.Contains(err.Error(), want)) {
		t.Errorf("got the error %v, want %q", err, want)
	}
}

func TestParseKeepsItsBytes(t *testing.T) {
	d := descriptionOf[everything](t)
	again, err := Parse(d.Bytes())
	if err != nil || again.Record.String() != d.Record.String() {
		t.Fatal(again, err)
	}
	if i, ok := again.Method("m"); i != 0 || !ok {
		t.Error("the method is missing")
	}
	if _, ok := again.Method("other"); ok {
		t.Error("found a method that is not there")
	}
}

func TestParseRefuses(t *testing.T) {
	const (
		empty  = `{"kind":"struct"}`
		method = `{"name":"m","args":` + empty + `,"reply":` + empty + `}`
	)
	module := func(record, methods string) string {
		return `{"name":"x","layout":1,"record":` + record + `,"methods":[` + methods + `]}`
	}
	fields := func(list string) string { return module(`{"kind":"struct","size":32,"fields":[`+list+`]}`, method) }
	field := func(typ string) string { return fields(`{"name":"f","type":` + typ + `}`) }
	good := module(empty, method)
	deep := strings.Repeat(`{"kind":"struct","size":1,"fields":[{"name":"f","type":`, 20) + `{"kind":"bool"}` + strings.Repeat("}]}", 20)

	for _, c := range []struct{ description, want string }{
		{good, ""},
		{good + "{}", "more follows"},
		{good + strings.Repeat(" ", MaxDescriptionSize), "the limit is"},
		{`{"colour":1}`, "unknown field"},
		{`null`, "the rules' name"},
		{strings.Replace(good, `"layout":1`, `"layout":0`, 1), "layouts start at 1"},
		{strings.Replace(good, `"layout":1`, `"layout":1,"previous":`+empty, 1), "nothing to convert from"},
		{strings.Replace(good, `"m"`, `"../m"`, 1), `the method name "../m"`},
		{module(empty, ""), "have 0 methods"},
		{module(empty, method+","+method), `two methods are named "m"`},
		{module(empty, `{"name":"m"}`), "the arguments of m: must be a struct"},
		{module(`{"kind":"string"}`, method), "the record: must be a struct"},
		{module(`{"kind":"struct","size":65537}`, method), "the limit is 65536"},
		{field(`null`), "f has no type"},
		{field(`{"kind":"map"}`), `"map" is not a kind`},
		{field(`{"kind":"bool","size":9}`), "that a bool does not take"},
		{field(empty), "f is a struct with no fields"},
		{field(deep), "nested more than 12 deep"},
		{field(`{"kind":"slice"}`), "f has no type"},
		{field(`{"kind":"slice","elem":{"kind":"slice","elem":{"kind":"bool"}}}`), "f is a list of lists"},
		{field(`{"kind":"array","elem":{"kind":"bool"}}`), "array of 0 bytes"},
		{field(`{"kind":"array","len":536870912,"elem":{"kind":"int64"}}`), "array of 4294967296 bytes"},
		{fields(`{"name":"f","offset":4294967295,"type":{"kind":"int64"}}`), "f ends outside"},
		{fields(`{"name":"f","type":{"kind":"int64"}},{"name":"g","offset":7,"type":{"kind":"bool"}}`), "g overlaps"},
		{fields(`{"name":"f","type":{"kind":"bool"}},{"name":"f","offset":1,"type":{"kind":"bool"}}`), `two fields named "f"`},
	} {
		_, err := Parse([]byte(c.description))
		wantError(t, err, c.want)
	}
}

func TestCompatibility(t *testing.T) {
	type line struct{ Units int64 }
	type longerLine struct{ Units, Price int64 }
	base := descriptionOf[struct {
		From, To string
		Lines    []line
	}](t)
	for _, c := range []struct {
		next              *Description
		record, arguments string
	}{
		{base, "", ""},
		{descriptionOf[struct{ From, To string }](t), "lines is gone", ""},
		{descriptionOf[struct{ To, From string }](t), "from was field 1, which is now to", "from was field 1"},
		{descriptionOf[struct{ From []byte }](t), "from was string and is now bytes", "from was string"},
		{descriptionOf[struct {
			From, To string
			Lines    []longerLine
		}](t), "lines.price is new", ""},
		{descriptionOf[struct {
			From, To string
			Lines    []struct{ Units uint64 }
		}](t), "lines.units was int64", "lines.units was int64"},
	} {
		wantError(t, SameRecord(base.Record, c.next.Record), c.record)
		wantError(t, KeepsArguments(base, c.next), c.arguments)
	}

	edit := func(old, new string) *Description {
		d, err := Parse([]byte(strings.ReplaceAll(string(base.Bytes()), old, new)))
		if err != nil {
			t.Fatal(err)
		}
		return d
	}
	readOnly := edit(`"read_only":false`, `"read_only":true`)
	wantError(t, KeepsArguments(base, readOnly), "")
	wantError(t, KeepsArguments(readOnly, base), "was read-only")
	wantError(t, KeepsArguments(base, edit(`"name":"m"`, `"name":"other"`)), "")
	wantError(t, SameRecord(base.Record, edit(`"size":56`, `"size":64`).Record), "")
}

// FuzzParse also uses whatever it manages to parse, on hostile bytes and hostile memory.
func FuzzParse(f *testing.F) {
	f.Add(descriptionOf[everything](f).Bytes(), sampleWire(f))
	f.Add(descriptionOf[part](f).Bytes(), []byte("\x0a\x01a"))
	f.Fuzz(func(t *testing.T, description, wire []byte) {
		d, err := Parse(description)
		if err != nil {
			return
		}
		if err := SameRecord(d.Record, d.Record); err != nil {
			t.Fatal(err)
		}
		_ = fmt.Sprint(d.Record)
		checkWire(t, d.Record, wire)
		checkMemory(t, d.Record, wire)
		checkPacked(t, d.Record, wire)
	})
}
