package sheet

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"example.com/rulebook/internal/schema"
)

// These checks refuse rows that are well formed, but that the rest of their file shows to be meant otherwise.

// checkTitle refuses an early row that would do as the header, unless the header is spelled just as CSV writes it.
func (h *header) checkTitle(lines []line, row *schema.Type) error {
	written := append([]string{plainHeading(h.headings[h.key])}, fieldNames(row)...)
	if len(lines) == 0 || len(row.Fields) == 0 || slices.Equal(h.headings, written) {
		return nil
	}
	// A heading is no number or bool, so further down only a row of strings could pass for data.
	allText := !slices.ContainsFunc(row.Fields, func(f schema.Field) bool { return f.Type.Kind != schema.String })
	for i, l := range lines[:min(len(lines), headerWithin)] {
		if i == 0 && h.fieldsAreNamedIn(l.cells) || allText && h.fieldsAreNamedIn(l.cells[h.key+1:]) {
			return fmt.Errorf("row %d: it names the columns, as row %d does; remove the one that is not the header", l.number, h.at)
		}
	}
	return nil
}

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
	sumForm = regexp.MustCompile(`^((grand|sub)?totals?|sum|average|\(\d+rows?(affected)?\)):?$`)
	// These may follow a sum. Alone they are likelier to be keys.
	statisticForm = regexp.MustCompile(`^(avg|mean|median|count|min|max|minimum|maximum):?$`)
)

func namesSum(key string) bool { return !allDigits(key) && sumForm.MatchString(fold(key)) }

// checkCommas refuses a row in which a decimal comma may have put a number's fraction into the text beside it, as in 44,0,5.
// That is likely if other rows leave out their last cells, or if the number is 0 and only zeros have digits beside them.
func (h *header) checkCommas(lines []line, row *schema.Type) error {
	if h.separator != ',' {
		return nil
	}
	var numeric []int
	for field, column := range h.columns {
		if row.Fields[field].Type.Kind != schema.String {
			numeric = append(numeric, column)
		}
	}
	shortest := h.width
	for _, l := range lines {
		shortest = min(shortest, len(l.written))
	}
	for _, column := range numeric {
		if slices.Contains(numeric, column+1) {
			continue
		}
		var split []line
		for _, l := range lines {
			if allDigits(strings.TrimLeft(cellAt(l.written, column), " -")) && allDigits(cellAt(l.written, column+1)) {
				split = append(split, l)
			}
		}
		onlyZeros := !slices.ContainsFunc(lines, func(l line) bool { return allDigits(cellAt(l.written, column+1)) && l.cells[column] != "0" })
		if len(split) == len(lines) && row.Fields[slices.Index(h.columns, column)].Type.Kind != schema.Float64 {
			onlyZeros = false // Neither the type nor another row suggests a fraction.
		}
		for _, l := range split {
			if onlyZeros || len(l.written) > shortest {
				return fmt.Errorf(`row %d: %s,%s may be one number; write "%[2]s,%[3]s" if it is, and %[2]s,"%[3]s" if it is two cells`, l.number, l.cells[column], l.cells[column+1])
			}
		}
	}
	return nil
}
