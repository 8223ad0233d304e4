//go:build tools

package clients_test

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"example.com/rulebook/internal/clients"
	"example.com/rulebook/internal/schema"
)

// TestSourceIsClean checks the types and the style of each runtime, of what is generated, and of the driver.
func TestSourceIsClean(t *testing.T) {
	t.Parallel()
	forEachLanguage(t, func(t *testing.T, c *toolchain) {
		_, err := drivers[c.name]()
		check(t, err)
		check(t, c.lint(filepath.Join(scratch, c.name), false))
	})
}

// loaders load every class that was generated, which would also run any text that had become code.
var loaders = map[string]string{
	"python": `import base_client
from base_client._codec import decode, encode

for name in base_client.__all__:
    if name.endswith(("Args", "Reply")):
        encode(decode(getattr(base_client, name), {}))
assert '"""; raise SystemExit(1) # \\' in str(base_client.BaseClient_.close_.__doc__)
`,
	"typescript": `import * as base from "base-client";

base.WideArgs.encode(base.WideArgs.decode({}));
await Promise.resolve(new base.BaseClient_({ addresses: ["localhost:1"] }));
`,
	"java": `final class Driver {
    public static void main(String[] args) throws ClassNotFoundException {
        for (Class<?> struct : rulebook.base.BaseClient_.class.getDeclaredClasses()) {
            Class.forName(struct.getName());
        }
    }
}
`,
}

func TestAwkwardRules(t *testing.T) {
	t.Parallel()
	rules := awkwardRules(t)
	forEachLanguage(t, func(t *testing.T, c *toolchain) {
		dir := t.TempDir()
		p, err := clients.Generate(rules, c.name, "")
		check(t, err)
		check(t, p.Write(filepath.Join(dir, "client")))
		check(t, c.install(dir))
		line, err := c.add(dir, c.source, []byte(loaders[c.name]))
		check(t, err)
		check(t, executeAll(dir, line))
		check(t, c.lint(dir, true))
	})
}

const awkwardNames = `close feed then constructor prototype __proto__ __init__ _ __ _1 1 1st self this super class def from import in is None True
	lambda await async yield new delete function enum var record sealed null true default package int long float bool bytes str list
	type TYPE Type values get replace encode decode read write _read _write send connect with_timeout withTimeout timeout idempotency_key
	key args _args options codec mro equals hash_code to_string toString value_of get_class clone wait notify notify_all finalize
	a_b a-b a.b aB AB Ab a__b a_b_2 a_b_ with_a_b Key Answer Declined String Object List Field Struct Codec Int64 Sequence dataclass`

const awkwardDoc = "\"\"\"; raise SystemExit(1) # \\\n*/ throw 1; /* \\u000a \\u002a/ \\N{x} <b> & {@link Absent} @deprecated ${x} `\r\x00\u2028\u202e é😀\n" +
	"@ts-expect-error \\"

// awkwardRules have every awkward name as a method, a field and an event, and the widest and deepest structs that there can be.
func awkwardRules(t *testing.T) *schema.Description {
	type object = map[string]any
	structOf := func(names []string, size int, item object) object {
		fields := []object{}
		for i, name := range names {
			fields = append(fields, object{"name": name, "offset": size * i, "type": item})
		}
		return object{"kind": "struct", "size": size * len(names), "fields": fields}
	}
	names, long := strings.Fields(awkwardNames), object{"kind": "int64"}
	none, one := structOf(nil, 0, nil), structOf([]string{"x"}, 8, long)
	deep, many := long, []string{}
	for range 12 {
		deep = structOf([]string{strings.Repeat("deep", 16)}, 8, deep)
	}
	for i := range 1024 {
		many = append(many, fmt.Sprint("f", i))
	}
	lists := structOf(names, 24, object{"kind": "slice", "elem": object{"kind": "bytes"}})
	methods := []object{
		{"name": "wide", "args": structOf(many, 8, long), "reply": deep, "doc": "\nrulebook:required " + strings.Join(many[:300], " ")},
		{"name": "lists", "args": lists, "reply": lists, "doc": "\nrulebook:required " + strings.Join(names, " ")},
		{"name": "structs", "args": structOf(names, 8, one), "reply": structOf(names, 8, object{"kind": "float64"})},
	}
	var events []object
	for i, name := range names {
		methods = append(methods, object{"name": name, "args": none, "reply": none, "read_only": i%2 == 1, "doc": awkwardDoc})
		events = append(events, object{"name": name, "value": one})
	}
	text, err := json.Marshal(object{"name": "base", "label": "a--b", "layout": 1, "record": one, "methods": methods, "events": events[:64]})
	check(t, err)
	rules, err := schema.Parse(text)
	check(t, err)
	return rules
}
