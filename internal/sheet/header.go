package sheet

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"example.com/rulebook/internal/schema"
)

// A header is the row that names the columns.
type header struct {
	grid     // which has read it
	headings []string
	at       int // its row's number
	width    int
	key      int       // the first column that has a heading
	columns  []int     // of each field
	contents []Content // by column
}

// Content is what a column holds.
type Content struct {
	Type     *schema.Type // nil if it is no field's
	Optional bool         // a row may leave it empty, whatever its type
}

func (c Content) isText() bool { return c.Type != nil && c.Type.Kind == schema.String }

func (c Content) isScalar() bool { return c.Type != nil && c.Type.Kind <= schema.Float64 }

func (h *header) contentOf(column int) Content {
	if column >= len(h.contents) {
		return Content{}
	}
	return h.contents[column]
}

// headerWithin is how many rows, empty ones aside, are searched for the header.
const headerWithin = 50

// findHeader finds the first row that names every field, and so the separator too. A row of one cell is a title if a wider one does that.
func findHeader(file string, row *schema.Type) (*header, error) {
	names := []string{defaultKeyColumn} // Without a field, nothing else would tell the header from a title or a key.
	if len(row.Fields) > 0 {
		names = fieldNames(row)
	}
	grids := gridsOf(file)
	nearest, mostNamed := fmt.Errorf("row 1: neither it nor a row near it names the columns; begin with a header such as %q", exampleHeader(row)), 1
	var lone *header
	for range headerWithin {
		for _, g := range grids {
			h := nextAsHeader(g)
			named, err := h.match(names)
			if err == nil {
				err = h.checkKey(row)
			}
			switch {
			case err == nil && (len(row.Fields) == 0 || h.key+1 < len(h.headings)):
				h.columns = h.columns[:len(row.Fields)]
				return h, nil
			case err == nil:
				lone = cmp.Or(lone, h)
			case named >= mostNamed:
				nearest, mostNamed = fmt.Errorf("row %d: %w", g.number, err), named
			}
		}
	}
	if len(row.Fields) == 0 {
		lone = aboveNumbers(file)
	}
	if lone == nil {
		return nil, nearest
	}
	return lone, nil
}

// nextAsHeader reads a row. The header goes on from there by itself.
func nextAsHeader(g *grid) *header {
	headings, _ := g.next() // A title may be malformed, and any row may be with the wrong separator.
	return &header{grid: *g, at: g.number, headings: headings, width: len(g.written), key: slices.IndexFunc(headings, func(text string) bool { return text != "" })}
}

var numbersHeading = regexp.MustCompile(`(?i)^(\pL[\pL _.-]*[ _.-])?((number|phone|msisdn|imsi|code|id)s?|prefix(es)?)$`)

// aboveNumbers finds the header of a list of numbers: a first row that says so, above keys with no letter. Any other word may be a key.
func aboveNumbers(file string) *header {
	for _, g := range gridsOf(file) {
		h := nextAsHeader(g)
		if h.key < 0 || !numbersHeading.MatchString(h.headings[h.key]) {
			continue
		}
		for below, err := g.next(); err == nil; below, err = g.next() {
			if strings.ContainsFunc(cellAt(below, h.key), unicode.IsLetter) {
				return nil
			}
		}
		return h
	}
	return nil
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

// isRepeatedIn reports whether a row has the same headings, however it spells or orders them.
func (h *header) isRepeatedIn(cells []string) bool {
	return !allDigits(cells[h.key]) && findHeading(cells, h.headings[h.key]) >= 0 && h.fieldsAreNamedIn(cells)
}

func (h *header) fieldsAreNamedIn(cells []string) bool {
	return !slices.ContainsFunc(h.columns, func(column int) bool { return findHeading(cells, h.headings[column]) < 0 })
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
