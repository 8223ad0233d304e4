package clients

import (
	"slices"

	"example.com/rulebook/internal/schema"
	"example.com/rulebook/internal/words"
)

// client is what the templates see: the rules' methods and types, with the names that they have in one language.
type client struct {
	Rules   string // their name
	Title   string // their name and label
	Package string
	Class   string
	Methods []method
	Structs []*structure // each comes after those that it contains

	language *language
	types    *scope
}

type method struct {
	Name, Wire  string
	Doc         string
	ReadOnly    bool
	Args, Reply *structure
}

// A structure is a struct of the rules. Theirs have no names, so each is named for where it occurs.
type structure struct {
	Name   string
	Doc    string
	Sent   bool // it is, or is part of, a method's arguments
	Fields []field
}

type field struct {
	Name, Wire string
	Required   bool
	List       bool
	Length     uint32      // of an array
	Kind       schema.Kind // of the field, or of its items
	Struct     *structure  // if that is the kind
	Sent       bool
}

func newClient(rules *schema.Description, l *language, name string) *client {
	c := &client{Rules: rules.Name, Title: words.Title(rules.Name, rules.Label), Package: name, language: l, types: newScope("BaseClient")}
	c.Class = c.types.claimType(pascal(rules.Name) + "Client")
	names := newScope(l.reservedMethods).claimAll(namesOf(rules.Methods, func(m schema.Method) string { return m.Name }), l.spell)

	// The outermost structs choose their names first, so that a new field cannot take one from them.
	for i, m := range rules.Methods {
		c.Methods = append(c.Methods, method{
			Name: names[i], Wire: m.Name, Doc: m.Doc, ReadOnly: m.ReadOnly,
			Args:  c.name(pascal(names[i])+"Args", "The arguments of "+m.Name+".", true),
			Reply: c.name(pascal(names[i])+"Reply", "The reply of "+m.Name+".", false),
		})
	}
	var events []*structure
	for _, e := range rules.Events {
		events = append(events, c.name(pascal(e.Name)+"Event", "The value of the event "+e.Name+".", false))
	}
	for i, m := range rules.Methods {
		c.fill(c.Methods[i].Args, m.Args)
		c.fill(c.Methods[i].Reply, m.Reply)
	}
	for i, e := range rules.Events {
		c.fill(events[i], e.Value)
	}
	return c
}

func (c *client) name(wish, doc string, sent bool) *structure {
	return &structure{Name: c.types.claimType(wish), Doc: doc, Sent: sent}
}

func (c *client) fill(s *structure, t *schema.Type) {
	names := newScope(c.language.reservedFields).claimAll(namesOf(t.Fields, func(f schema.Field) string { return f.Name }), c.language.spell)
	for i, described := range t.Fields {
		item := described.Type
		f := field{Name: names[i], Wire: described.Name, Required: s.Sent && described.Required, Length: item.Len, Sent: s.Sent}
		if item.Elem != nil {
			f.List, item = true, item.Elem
		}
		f.Kind = item.Kind
		if f.Kind == schema.Struct {
			f.Struct = c.name(s.Name+pascal(f.Wire), "What "+s.Name+" holds in "+f.Name+".", s.Sent)
			c.fill(f.Struct, item)
		}
		s.Fields = append(s.Fields, f)
	}
	c.Structs = append(c.Structs, s)
}

// Demanding reports whether the struct has a required field.
func (s *structure) Demanding() bool {
	return slices.ContainsFunc(s.Fields, func(f field) bool { return f.Required })
}

// uses reports whether any field satisfies a condition, so that a file imports only what it needs.
func (c *client) uses(condition func(field) bool) bool {
	return slices.ContainsFunc(c.Structs, func(s *structure) bool { return slices.ContainsFunc(s.Fields, condition) })
}

// HasWrites reports whether any method writes.
func (c *client) HasWrites() bool {
	return slices.ContainsFunc(c.Methods, func(m method) bool { return !m.ReadOnly })
}

// HasReads reports whether any method is read-only.
func (c *client) HasReads() bool {
	return slices.ContainsFunc(c.Methods, func(m method) bool { return m.ReadOnly })
}

func namesOf[T any](all []T, name func(T) string) (names []string) {
	for _, each := range all {
		names = append(names, name(each))
	}
	return names
}
