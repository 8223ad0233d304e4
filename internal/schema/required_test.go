package schema

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// ordering returns a method that has a doc, and more arguments than flatFromJSON deals with.
func ordering(t *testing.T, doc string) *Method {
	const line = `{"kind":"struct","size":8,"fields":[{"name":"price","offset":0,"type":{"kind":"int64"}}]}`
	fields := `{"name":"gift","offset":0,"type":` + line + `},{"name":"lines","offset":8,"type":{"kind":"slice","elem":` + line + `}}`
	for i := range flatFields {
		fields += fmt.Sprintf(`,{"name":"n%d","offset":%d,"type":{"kind":"uint8"}}`, i, 32+i)
	}
	d, err := Parse(fmt.Appendf(nil, `{"name":"shop","layout":1,"record":{"kind":"struct"},"methods":[
		{"name":"order","doc":%q,"args":{"kind":"struct","size":64,"fields":[%s]},"reply":{"kind":"struct"}}]}`, doc, fields))
	if err != nil {
		t.Fatal(err)
	}
	return d.Find("order")
}

func TestRequiredArguments(t *testing.T) {
	lax := ordering(t, "").Args
	for _, c := range []struct{ required, text, lacks string }{
		{"n0", `{"n0": 0}`, ""},
		{"n0", `{"n\u0030": "0"}`, ""},
		{"n0", `{"n1": 1}`, "n0"},
		{"n0", `{"n0": null, "n1": 1}`, "n0"},
		{"n0", ``, "n0"},
		{"n15", `{"n1": 1}`, "n15"},
		{"n15", `{"n15": 1}`, ""},
		{"gift/price", `{"n1": 1}`, ""},
		{"gift/price", `{"gift": null}`, ""},
		{"gift/price", `{"gift": { }}`, "gift.price"},
		{"gift gift/price", `{"n1": 1}`, "gift"},
		{"lines", `{"lines": [ ]}`, ""},
		{"lines", `{"lines": [{}, null]}`, "lines[1]"},
		{"lines/price", `{"lines": [{"price": 1}, null]}`, "lines[1].price"},
		{"lines/price", ` {"lines": [{"price": 1} , {"price": 0}]} `, ""},
	} {
		wire, err := ordering(t, "Orders."+requiredMark+c.required).Args.FromJSON(nil, []byte(c.text))
		if c.lacks == "" && err != nil || c.lacks != "" && !(errors.Is(err, ErrRequired) && strings.HasPrefix(err.Error(), c.lacks+" is")) {
			t.Errorf("%+v: %v", c, err)
		}
		if want, _ := lax.FromJSON(nil, []byte(c.text)); !bytes.Equal(wire, want) {
			t.Errorf("%+v: the wire form is %x, and with no requirement %x", c, wire, want)
		}
	}
}

// Every release must accept the same modules, so no doc is an error.
func TestOnlyALineThatNamesArgumentsRequiresThem(t *testing.T) {
	m := ordering(t, "Orders."+requiredMark+"lines/price n1 gift")
	if paths := m.Args.RequiredPaths(); m.Doc != "Orders." || !slices.Equal(paths, []string{"gift", "lines[].price", "n1"}) {
		t.Errorf("the doc is %q, and it requires %v", m.Doc, paths)
	}
	for _, rest := range []string{"", "n1 colour", "n1/price", "n1\nAnd more."} {
		if m := ordering(t, requiredMark+rest); m.Doc != requiredMark+rest || m.Args.RequiredPaths() != nil {
			t.Errorf("%q: the doc is %q, and it requires %v", rest, m.Doc, m.Args.RequiredPaths())
		}
	}
}
