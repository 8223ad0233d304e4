package clients

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"text/template"
	"unicode/utf8"

	"example.com/rulebook/internal/schema"
)

const (
	javaKeywords = `abstract assert boolean break byte case catch char class const continue default do double else enum
		extends false final finally float for goto if implements import instanceof int interface long native new null package
		private protected public return short static strictfp super switch synchronized this throw throws transient true try
		void volatile while `
	javaObjectMethods = "clone equals finalize getClass hashCode notify notifyAll toString wait "

	// mostParameters keeps a constructor within Java's 255 words. Further required fields are set as optional ones are.
	mostParameters = 127
)

var java = language{
	comment:         "//",
	spell:           camel,
	reservedMethods: javaKeywords + javaObjectMethods + "yield close feed withTimeout",
	reservedFields:  javaKeywords + javaObjectMethods,
	defaultPackage:  func(rules string) string { return "rulebook." + newScope(javaKeywords).claim(stem(rules)) },
	checkPackage: func(name string) error {
		reserved := slices.ContainsFunc(strings.Split(name, "."), func(part string) bool { return among(javaKeywords, part) })
		if !regexp.MustCompile(`^[a-z]\w*(\.[a-z]\w*)*$`).MatchString(name) || reserved || strings.HasPrefix(name+".", "java.") {
			return errors.New("use lower-case words with dots between them, and no keyword, as in com.acme.ledger")
		}
		return nil
	},
	layout: func(c *client) map[string]string {
		folder := "src/main/java/" + strings.ReplaceAll(c.Package, ".", "/")
		return map[string]string{"pom.xml": "pom.xml", "Client.java": folder + "/" + c.Class + ".java", "runtime": folder}
	},
	adapt: func(c *client, source string) string {
		return strings.Replace(source, "package rulebook;", "package "+c.Package+";", 1)
	},
	funcs: template.FuncMap{
		"type": javaType, "describe": javaDescription, "constructor": javaConstructor, "methods": javaMethods, "capital": capital,
		"comment":        javadoc,
		"usesLists":      func(c *client) bool { return c.uses(func(f field) bool { return f.List }) },
		"usesBigInteger": func(c *client) bool { return c.uses(func(f field) bool { return f.Kind == schema.Uint64 }) },
	},
}

var (
	javaList  = listStyle{step: "        "}
	javaTypes = map[schema.Kind]string{
		schema.Bool: "boolean", schema.Int8: "int", schema.Int16: "int", schema.Int32: "int", schema.Int64: "long",
		schema.Uint8: "int", schema.Uint16: "int", schema.Uint32: "long", schema.Uint64: "BigInteger",
		schema.Float64: "double", schema.String: "String", schema.Bytes: "byte[]",
	}
	javaBoxes = map[string]string{"boolean": "Boolean", "int": "Integer", "long": "Long", "double": "Double"}
)

func javaType(f field) string {
	item := javaTypes[f.Kind]
	if f.Struct != nil {
		item = f.Struct.Name
	}
	if !f.List {
		return item
	}
	if box, primitive := javaBoxes[item]; primitive {
		item = box
	}
	return "List<" + item + ">"
}

func javaDescription(f field) string {
	codec, maker := "Codec."+strings.ToUpper(f.Kind.String()), "of"
	if f.Struct != nil {
		codec = f.Struct.Name + ".TYPE.codec()"
	}
	if f.Length > 0 {
		codec += fmt.Sprintf(".array(%d)", f.Length)
	} else if f.List {
		codec += ".list()"
	}
	if f.Required {
		maker = "required"
	}
	return fmt.Sprintf("Field.%s(%q, %s)", maker, f.Wire, codec)
}

// javaConstructor takes the required fields.
func javaConstructor(s *structure) string {
	const indent = "        "
	fields := slices.DeleteFunc(slices.Clone(s.Fields), func(f field) bool { return !f.Required })
	fields = fields[:min(len(fields), mostParameters)]
	parameters := namesOf(fields, func(f field) string { return javaType(f) + " " + f.Name })
	return javaList.format(indent, "public "+s.Name+"(", parameters, ") {") + "\n" +
		javaList.format(indent+"    ", "this(TYPE.values(", namesOf(fields, func(f field) string { return f.Name }), "));") + "\n" + indent + "}"
}

// javaMethods returns one for a read, and for a write two: with a key and without.
func javaMethods(m method) string {
	const indent = "    "
	parameters, names, args := []string{m.Args.Name + " args"}, []string{"args"}, "args"
	if len(m.Args.Fields) == 0 {
		parameters, names, args = nil, nil, "new "+m.Args.Name+"()"
	}
	define := func(parameters []string, callee string, arguments ...string) string {
		return "\n" + javadoc(indent, m.Doc) + javaList.format(indent, "public Answer<"+m.Reply.Name+"> "+m.Name+"(", parameters, ") {") + "\n" +
			javaList.format(indent+indent, "return "+callee+"(", arguments, ");") + "\n" + indent + "}\n"
	}
	wire, reply := `"`+m.Wire+`"`, m.Reply.Name+".TYPE"
	if m.ReadOnly {
		return define(parameters, "read", wire, args, reply)
	}
	return define(parameters, m.Name, append(names, "Key.random()")...) + define(append(parameters, "Key key"), "write", wire, args, reply, "key")
}

// javadoc escapes what HTML or Javadoc would act on, and the backslash, since Java reads \u even in a comment.
// It leaves only ASCII, so the compiler's encoding does not matter.
func javadoc(indent, text string) string {
	return blockComment(indent, wrap(text, func(word string) string {
		var escaped strings.Builder
		for _, r := range word {
			if r >= utf8.RuneSelf || strings.ContainsRune(`&<>@*\`, r) {
				fmt.Fprintf(&escaped, "&#%d;", r)
			} else {
				escaped.WriteRune(r)
			}
		}
		return escaped.String()
	}))
}
