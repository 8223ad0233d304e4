package sheet

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"example.com/rulebook/internal/schema"
)

// These checks refuse rows that are well formed, but that the rest of their file shows to be meant otherwise.

// checkTitle refuses an early row that would do as the header, unless one of its cells is marked as text.
func (h *header) checkTitle(lines []line, row *schema.Type) error {
	// A heading is no number or bool, so only a row of strings could pass for data. Otherwise this only words the refusal.
	written := append([]string{plainHeading(h.headings[h.key])}, fieldNames(row)...)
	if len(row.Fields) == 0 || !allText(row) && slices.Equal(h.headings, written) {
		return nil
	}
	for i, l := range lines[:min(len(lines), headerWithin)] {
		marked := slices.ContainsFunc(l.written, func(cell string) bool { return strings.Contains(cell, `="`) })
		if !marked && (i == 0 && h.fieldsAreNamedIn(l.cells) || allText(row) && h.fieldsAreNamedIn(l.cells[h.key+1:])) {
			return fmt.Errorf(`row %d: it names the columns, as row %d does; remove the one that is not the header, or write ="%s" if it is data`, l.number, h.at, row.Fields[0].Name)
		}
	}
	return nil
}

// checkAbove refuses a row above the header that would do as data, as after a sort of the whole file. It is a title's if an
// empty row comes just before the header, or if its key is a word unlike all the others and the file is not in order.
// Without fields, any key may be taken for the header. So there only one row can be such a title, and two may be a heading and a key.
func (h *header) checkAbove(file string, lines []line, row *schema.Type) error {
	above := h.dataAbove(file, row)
	sorted := len(above) > 0 && isSorted(slices.Concat(above, []line{{key: h.headings[h.key]}}, lines))
	for _, a := range above {
		if onlyKey := len(row.Fields) > 0 && len(a.cells) == h.key+1 && h.width > h.key+1; onlyKey && (!sorted || len(lines) == 0) {
			continue
		}
		noWord := !strings.ContainsFunc(a.key, unicode.IsLetter)
		if sorted || len(lines) == 0 || noWord || len(row.Fields) == 0 && len(above) > 1 || slices.ContainsFunc(lines, func(l line) bool { return formOf(l.key) == formOf(a.key) }) {
			return fmt.Errorf("row %d: it would do as data, but lies above the header, in row %d; move the header to the top, or put an empty row below the title", a.number, h.at)
		}
	}
	return nil
}

// dataAbove returns the rows above the header that have a key and every field, unless an empty row sets the header apart.
func (h *header) dataAbove(file string, row *schema.Type) (above []line) {
	g, last := &grid{rest: file, separator: h.separator}, 0
	for cells, _ := g.next(); g.number < h.at; cells, _ = g.next() {
		last = g.number
		fits := cellAt(cells, h.key) != "" && len(cells) <= h.width && len(g.written) >= min(h.width, h.key+2, h.key+1+len(row.Fields))
		if fits && h.packLines([]line{{cells: cells}}, row) == nil {
			above = append(above, line{number: g.number, key: cells[h.key], cells: cells})
		}
	}
	if last < h.at-1 {
		return nil
	}
	return above
}

// isSorted reports whether the keys rise or fall throughout, with or without regard to case.
func isSorted(lines []line) bool {
	for _, spelling := range []func(string) string{strings.Clone, strings.ToLower} {
		for _, direction := range []int{1, -1} {
			if slices.IsSortedFunc(lines, func(a, b line) int { return direction * strings.Compare(spelling(a.key), spelling(b.key)) }) {
				return true
			}
		}
	}
	return false
}

// formOf says whether a key has capitals, small letters, spaces and colons.
func formOf(key string) [4]bool {
	return [...]bool{strings.ContainsFunc(key, unicode.IsUpper), strings.ContainsFunc(key, unicode.IsLower), strings.Contains(key, " "), strings.Contains(key, ":")}
}

func allText(row *schema.Type) bool {
	return !slices.ContainsFunc(row.Fields, func(f schema.Field) bool { return f.Type.Kind != schema.String })
}

// checkRemarks refuses a key that may have a second cell stuck to it, where a header of one cell does not show the separator.
func (h *header) checkRemarks(lines []line) error {
	if h.width > 1 {
		return nil
	}
	for _, l := range lines {
		if strings.ContainsAny(l.key, otherSeparators) && !strings.Contains(l.written[0], `"`) && !compoundKey.MatchString(l.key) {
			return fmt.Errorf("row %d: %.40q may be two cells, and the header has one; give the second column a heading, or put quotes around the key", l.number, l.key)
		}
	}
	return nil
}

// compoundKey is the form of one such as uk|voice.
var compoundKey = regexp.MustCompile(`^\pL[^;\s|]*(\|[^;\s|]+)+$`)

// checkSums refuses a row that sums up those above it: one among the last, or one among keys of digits.
func checkSums(lines []line) error {
	for len(lines) > 0 && namesSum(lines[0].key) {
		lines = lines[1:]
	}
	footer := len(lines)
	for footer > 0 && (namesSum(lines[footer-1].key) || statisticForm.MatchString(fold(lines[footer-1].key))) {
		footer--
	}
	hasWords := slices.ContainsFunc(lines[:footer], func(l line) bool { return !allDigits(l.key) && !namesSum(l.key) })
	for i, l := range lines {
		if (i >= footer || !hasWords) && namesSum(l.key) {
			return fmt.Errorf("row %d: %q looks like a sum of the rows above it; remove it, or move it to the top if it is a key", l.number, l.key)
		}
	}
	return nil
}

var (
	sumForm = regexp.MustCompile(`^(((grand|sub)?totals?|sum|average)(\(.*\))?|\(\d+rows?(affected)?\)):?$`)
	// These may follow a sum. Alone they are likelier to be keys.
	statisticForm = regexp.MustCompile(`^(avg|mean|median|count|min|max|minimum|maximum):?$`)
)

func namesSum(key string) bool { return !allDigits(key) && sumForm.MatchString(fold(key)) }

// isDitto reports whether a quoted cell is all that lies between two cells which hold only a quotation mark.
func (h *header) isDitto(written string) bool {
	inside, quoted := strings.CutPrefix(strings.Trim(written, " "), `"`)
	inside, ends := strings.Trim(strings.TrimSuffix(inside, `"`), " "), "\n"+string(h.separator)
	return quoted && strings.Contains(inside, "\n") && strings.Contains(ends, inside[:1]) && strings.Contains(ends, inside[len(inside)-1:])
}
