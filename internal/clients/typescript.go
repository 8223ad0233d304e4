package clients

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"text/template"

	"example.com/rulebook/internal/schema"
)

// Every object has these, so an optional field of such a name would never be absent.
const objectMembers = "constructor hasOwnProperty isPrototypeOf propertyIsEnumerable toLocaleString toString valueOf "

var typescript = language{
	comment:         "//",
	spell:           camel,
	reservedMethods: objectMembers + "close feed then", // With a method named then, await would call the client.
	reservedFields:  objectMembers + "then",
	defaultPackage:  func(rules string) string { return strings.ReplaceAll(stem(rules), "_", "-") + "-client" },
	checkPackage: func(name string) error {
		if !regexp.MustCompile(`^(@[a-z0-9][a-z0-9._-]*/)?[a-z0-9][a-z0-9._-]*$`).MatchString(name) {
			return errors.New("use a name that npm takes, such as acme-ledger or @acme/ledger")
		}
		return nil
	},
	layout: func(*client) map[string]string {
		return map[string]string{
			"package.json": "package.json", "tsconfig.json": "tsconfig.json", "index.ts": "src/index.ts", "runtime": "src/runtime",
		}
	},
	funcs: template.FuncMap{
		"declare": typescriptField, "describe": typescriptDescription, "signature": typescriptSignature, "body": typescriptBody,
		"comment": func(indent, text string) string {
			return blockComment(indent, wrap(text, strings.NewReplacer("*/", `*\/`, "@", `\@`).Replace))
		},
	},
}

var (
	typescriptList  = listStyle{step: "  ", closed: true}
	typescriptTypes = map[schema.Kind]string{
		schema.Bool: "boolean", schema.Int64: "bigint", schema.Uint64: "bigint", schema.String: "string", schema.Bytes: "Uint8Array",
	}
)

func typescriptField(f field) string {
	item, special := typescriptTypes[f.Kind]
	switch {
	case f.Struct != nil:
		item = f.Struct.Name
	case !special:
		item = "number"
	case item == "bigint" && f.Sent && f.List:
		item = "(bigint | number)"
	case item == "bigint" && f.Sent:
		item = "bigint | number"
	}
	if f.List {
		item = "readonly " + item + "[]"
	}
	if f.Sent && !f.Required {
		return "readonly " + f.Name + "?: " + item
	}
	return "readonly " + f.Name + ": " + item
}

func typescriptDescription(f field) string {
	codec, maker := "codec."+f.Kind.String(), "field"
	if f.Struct != nil {
		codec = f.Struct.Name
	}
	if f.Length > 0 {
		codec = fmt.Sprintf("codec.list(%s, %d)", codec, f.Length)
	} else if f.List {
		codec = "codec.list(" + codec + ")"
	}
	if f.Required {
		maker = "required"
	}
	return fmt.Sprintf("%s: codec.%s(%q, %s)", f.Name, maker, f.Wire, codec)
}

func typescriptSignature(m method) string {
	parameters := []string{"args: " + m.Args.Name, "options?: WriteOptions"}
	if !m.Args.Demanding() {
		parameters[0] += " = {}"
	}
	if m.ReadOnly {
		parameters[1] = "options?: ReadOptions"
	}
	return typescriptList.format("  ", m.Name+"(", parameters, "): Promise<Answer<"+m.Reply.Name+">> {")
}

func typescriptBody(m method) string {
	verb := "$write"
	if m.ReadOnly {
		verb = "$read"
	}
	types := "[" + m.Args.Name + ", " + m.Reply.Name + "]"
	return typescriptList.format("    ", "return this."+verb+"(", []string{`"` + m.Wire + `"`, types, "args", "options"}, ");")
}
