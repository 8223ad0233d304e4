package sheet

import (
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"example.com/rulebook/internal/schema"
)

// A grid reads a file's rows, and numbers them as a spreadsheet would.
type grid struct {
	*csv.Reader
	number int // of the last row
	width  int // its cells, empty ones included
	breaks int // line breaks inside the cells so far
}

func newGrid(file string, separator rune) *grid {
	r := csv.NewReader(strings.NewReader(file))
	r.Comma, r.FieldsPerRecord, r.TrimLeadingSpace = separator, -1, separator != '\t'
	return &grid{Reader: r}
}

// next returns the next row that is not empty, without the empty cells at its end.
func (g *grid) next() (cells []string, err error) {
	for len(cells) == 0 {
		cells, err = g.Read()
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, fmt.Errorf(`row %d: a quotation mark is out of place or never closed; put its cell between quotes, and write it as ""`, bad.StartLine-g.breaks)
		} else if err != nil {
			return nil, err
		}
		line, _ := g.FieldPos(0)
		g.number, g.width = line-g.breaks, len(cells)
		for i, cell := range cells {
			g.breaks += strings.Count(cell, "\n")
			cells[i] = unshield(cell)
		}
		for len(cells) > 0 && cells[len(cells)-1] == "" {
			cells = cells[:len(cells)-1]
		}
	}
	return cells, nil
}

// A header is the row that names the columns.
type header struct {
	*grid    // which has read it
	headings []string
	width    int
	key      int   // the first column that has a heading
	columns  []int // of each field
}

// headerWithin is how many rows, empty ones aside, are searched for the header.
const headerWithin = 50

// findHeader finds the first row that names every field, and so the separator too.
func findHeader(file string, row *schema.Type) (*header, error) {
	names := []string{defaultKeyColumn} // Without a field, nothing else would tell the header from a title or a key.
	if len(row.Fields) > 0 {
		names = fieldNames(row)
	}
	grids := []*grid{newGrid(file, ','), newGrid(file, ';'), newGrid(file, '\t'), newGrid(file, '|')}
	nearest, mostNamed := fmt.Errorf("row 1: neither it nor a row near it names the columns; begin with a header such as %q", exampleHeader(row)), 1
	for range headerWithin {
		for _, g := range grids {
			headings, _ := g.next() // A title may be malformed, and any row may be with the wrong separator.
			h := &header{grid: g, headings: headings, width: g.width, key: slices.IndexFunc(headings, func(text string) bool { return text != "" })}
			named, err := h.match(names)
			if err == nil {
				err = h.checkKey(row)
			}
			if err == nil {
				h.columns = h.columns[:len(row.Fields)]
				return h, nil
			}
			if named >= mostNamed {
				nearest, mostNamed = fmt.Errorf("row %d: %w", g.number, err), named
			}
		}
	}
	return nil, nearest
}

func fieldNames(row *schema.Type) (names []string) {
	for _, f := range row.Fields {
		names = append(names, f.Name)
	}
	return names
}

func exampleHeader(row *schema.Type) string {
	return strings.Join(append([]string{defaultKeyColumn}, fieldNames(row)...), ",")
}

// match finds the column of each name, and counts those that have any.
func (h *header) match(names []string) (named int, err error) {
	for _, name := range names {
		column := findHeading(h.headings, name)
		if column < 0 {
			err = fmt.Errorf("the header has no column %s; the rules need the key, and then %s", name, strings.Join(names, ", "))
			continue
		}
		if named++; findHeading(h.headings[column+1:], name) >= 0 || slices.Contains(h.columns, column) {
			err = fmt.Errorf("two columns or fields are named like %s; rename one", name)
		}
		h.columns = append(h.columns, column)
	}
	return named, err
}

// checkKey lets the key be a field too, if that is a string.
func (h *header) checkKey(row *schema.Type) error {
	if len(row.Fields) == 0 && h.columns[0] != h.key {
		return errors.New("the first column must be the key")
	}
	for i, f := range row.Fields {
		if h.columns[i] == h.key && f.Type.Kind != schema.String {
			return fmt.Errorf("the first column must be the key, which is text, and it is %s (%v); put the key's column first", f.Name, f.Type)
		}
	}
	return nil
}

func findHeading(headings []string, name string) int {
	return slices.IndexFunc(headings, func(heading string) bool { return heading != "" && fold(heading) == fold(name) })
}

// fold makes "Per minute" and "per_minute" alike.
func fold(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || r == '_' || r == '-' {
			return -1
		}
		return unicode.ToLower(r)
	}, name)
}

// unused returns the headings that are neither the key's nor a field's.
func (h *header) unused() (headings []string) {
	for i, heading := range h.headings {
		if heading != "" && i != h.key && !slices.Contains(h.columns, i) {
			headings = append(headings, heading)
		}
	}
	return headings
}
