package clients

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"text/template"

	"example.com/rulebook/internal/schema"
)

const (
	pythonKeywords = `and as assert async await break class continue def del elif else except finally for from global
		if import in is lambda nonlocal not or pass raise return try while with yield `
	// A member of one of these names would hide the type from the annotations that follow it.
	pythonBuiltins = "bool bytes float list str "
)

var python = language{
	comment:         "#",
	spell:           snake,
	reservedMethods: pythonKeywords + pythonBuiltins + "close feed",
	reservedFields:  pythonKeywords + pythonBuiltins + "self idempotency_key timeout mro",
	defaultPackage:  func(rules string) string { return stem(rules) + "_client" },
	checkPackage: func(name string) error {
		if !regexp.MustCompile(`^[a-z](_?[a-z0-9])*$`).MatchString(name) || among(pythonKeywords, name) {
			return errors.New("use lower-case words with _ between them, and no keyword, as in acme_ledger")
		}
		return nil
	},
	layout: func(c *client) map[string]string {
		folder := "src/" + c.Package
		return map[string]string{
			"pyproject.toml": "pyproject.toml", "runtime": folder,
			"init.py": folder + "/__init__.py", "rules.py": folder + "/_rules.py", "py.typed": folder + "/py.typed",
		}
	},
	funcs: template.FuncMap{
		"declare": pythonField, "docstring": docstring, "signature": pythonSignature, "body": pythonBody, "codecImport": pythonCodecImport,
		"sendsLists": func(c *client) bool { return c.uses(func(f field) bool { return f.List && f.Sent }) },
		"annotates":  func(c *client) bool { return c.uses(func(f field) bool { return len(pythonMarks(f)) > 0 }) },
	},
}

var (
	pythonList  = listStyle{step: "    ", closed: true}
	pythonTypes = map[schema.Kind]string{schema.Bool: "bool", schema.Float64: "float", schema.String: "str", schema.Bytes: "bytes"}
	pythonZeros = map[schema.Kind]string{schema.Bool: "False", schema.Float64: "0.0", schema.String: `""`, schema.Bytes: `b""`}
)

func isInteger(k schema.Kind) bool { return schema.Uint8 <= k && k <= schema.Int64 }

func pythonType(f field) string {
	item := pythonTypes[f.Kind]
	if isInteger(f.Kind) {
		item = capital(f.Kind.String())
	} else if f.Struct != nil {
		item = f.Struct.Name
	}
	switch {
	case f.List && f.Sent:
		return "Sequence[" + item + "]"
	case f.List:
		return "list[" + item + "]"
	case defaultsToNone(f):
		return item + " | None"
	}
	return item
}

// defaultsToNone reports whether a field is an optional struct that cannot be made without arguments.
func defaultsToNone(f field) bool { return f.Struct != nil && !f.Required && f.Struct.Demanding() }

func pythonDefault(f field) string {
	switch {
	case f.Required || !f.Sent:
		return ""
	case f.List:
		return " = ()"
	case defaultsToNone(f):
		return " = None"
	case f.Struct != nil:
		return " = " + f.Struct.Name + "()"
	case isInteger(f.Kind):
		return " = 0"
	}
	return " = " + pythonZeros[f.Kind]
}

// pythonMarks tell the runtime what a field's name and type do not.
func pythonMarks(f field) (marks []string) {
	if f.Length > 0 && f.Sent {
		marks = append(marks, fmt.Sprintf("AtMost(%d)", f.Length))
	}
	if f.Name != f.Wire {
		marks = append(marks, fmt.Sprintf("Named(%q)", f.Wire))
	}
	return marks
}

func pythonField(f field) string {
	annotation := pythonType(f)
	if marks := pythonMarks(f); len(marks) > 0 {
		annotation = "Annotated[" + annotation + ", " + strings.Join(marks, ", ") + "]"
	}
	return f.Name + ": " + annotation + pythonDefault(f)
}

// pythonCodecImport returns the line that imports what the fields use, if they use anything.
func pythonCodecImport(c *client) string {
	var names []string
	for _, s := range c.Structs {
		for _, f := range s.Fields {
			if isInteger(f.Kind) {
				names = append(names, capital(f.Kind.String()))
			}
			for _, mark := range pythonMarks(f) {
				names = append(names, mark[:strings.Index(mark, "(")])
			}
		}
	}
	if len(names) == 0 {
		return ""
	}
	slices.Sort(names)
	return "from ._codec import " + strings.Join(slices.Compact(names), ", ") + "\n"
}

func pythonSignature(m method) string {
	parameters := []string{"self", "*"}
	for _, f := range m.Args.Fields {
		parameters = append(parameters, f.Name+": "+pythonType(f)+pythonDefault(f))
	}
	if !m.ReadOnly {
		parameters = append(parameters, "idempotency_key: Key | None = None")
	}
	return pythonList.format("    ", "def "+m.Name+"(", append(parameters, "timeout: float | None = None"), ") -> Answer["+m.Reply.Name+"]:")
}

func pythonBody(m method) string {
	const indent = "        "
	args := pythonList.format(indent, "_args = "+m.Args.Name+"(", namesOf(m.Args.Fields, func(f field) string { return f.Name + "=" + f.Name }), ")")
	verb, items := "_write", []string{`"` + m.Wire + `"`, "_args", m.Reply.Name, "idempotency_key", "timeout"}
	if m.ReadOnly {
		verb, items = "_read", slices.Delete(items, 3, 4)
	}
	return args + "\n" + pythonList.format(indent, "return self."+verb+"(", items, ")")
}

// docstring returns one with the end of its line, or nothing if there is no text.
func docstring(indent, text string) string {
	lines := wrap(text, strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace)
	if len(lines) == 0 {
		return ""
	}
	if len(lines) > 1 {
		lines = append(lines, "")
	}
	return indent + `"""` + strings.Join(lines, "\n"+indent) + `"""` + "\n"
}
