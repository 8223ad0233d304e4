package schema

// A Column is one place inside a list, such as vouchers[].worth, taken across all the elements.
// It holds the values there that are not zero, so it means the same if elements move.
type Column struct {
	Name   string
	Filled int // how many it holds

	text []byte
}

// JSON returns the values as a list.
func (c *Column) JSON() []byte { return append(append([]byte{'['}, c.text...), ']') }

// Matches reports whether two columns say the same, whatever their types.
func (c *Column) Matches(other *Column) bool { return string(c.text) == string(other.text) }

// Columns returns an empty column for each place inside the value, at any depth. Only a list has any.
func (v *Value) Columns() []Column {
	if !v.field.Type.Kind.list() {
		return nil
	}
	return v.field.Type.appendColumns(nil, v.Name)
}

func (t *Type) appendColumns(columns []Column, name string) []Column {
	switch {
	case t.Kind.list():
		return t.Elem.appendColumns(columns, name+"[]")
	case t.Kind != Struct:
		return append(columns, Column{Name: name})
	}
	for _, f := range t.Fields {
		columns = f.Type.appendColumns(columns, name+"."+f.Name)
	}
	return columns
}

// Fill sets the columns, which Columns has made, to what the value holds now.
func (v *Value) Fill(columns []Column) error {
	for i := range columns {
		columns[i].Filled, columns[i].text = 0, columns[i].text[:0]
	}
	_, err := v.field.addToColumns(columns, v.wire)
	return err
}

// addToColumns removes a field from the start of wire, and adds its values to the first of the columns.
func (f *Field) addToColumns(columns []Column, wire []byte) (rest []byte, err error) {
	_, rest, err = f.cutItems(wire, func(_ int, it item) error { return f.Type.item().addToColumns(columns, it) })
	return rest, err
}

func (t *Type) addToColumns(columns []Column, it item) (err error) {
	if it.scalar == 0 && len(it.chunk) == 0 {
		return nil
	}
	if t.Kind != Struct {
		return columns[0].add(t, it)
	}
	for i := range t.Fields {
		f := &t.Fields[i]
		if it.chunk, err = f.addToColumns(columns, it.chunk); err != nil {
			return err
		}
		columns = columns[f.Type.width():]
	}
	return t.leftOver(it.chunk)
}

func (c *Column) add(t *Type, it item) (err error) {
	if c.Filled > 0 {
		c.text = append(c.text, ',')
	}
	c.Filled++
	c.text, err = t.itemToJSON(c.text, it, false)
	return err
}

// width is the number of a type's columns.
func (t *Type) width() (n int) {
	if t = t.item(); t.Kind != Struct {
		return 1
	}
	for _, f := range t.Fields {
		n += f.Type.width()
	}
	return n
}
