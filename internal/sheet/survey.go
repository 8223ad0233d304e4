package sheet

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"

	"example.com/rulebook/internal/schema"
)

// A survey gathers what a file's rows show about its numbers. Whether 1,500 is two cells, or 1.234 has a fraction, depends on rows that
// may come much later. So a row only raises doubts, and the survey settles them at the end. It holds no row, and their order does not count.
type survey struct {
	numbers        []numberColumn
	rows, shortest int
	point, comma   bool // some clear fraction has that mark
}

// A numberColumn is one of bools or numbers, and what is known of it and of the column beside it.
type numberColumn struct {
	column         int
	takesFractions bool
	maySplit       bool // a comma in it would not make the row fail by itself
	besideNumbers  bool // which a row may leave out
	besideProse    bool

	splits                           int // rows in which the two cells spell one number
	hasWords, hasPoints, hasNonzeros bool
}

// A Doubt is about a number in one row. Few differ, however long the file is.
type Doubt struct {
	number int  // among the survey's
	mark   rune // that may stand between thousands, or 0 if the doubt is about the comma after the cell

	cells            int // in the row
	short, thousands bool
}

func (h *header) newSurvey() *survey {
	s := &survey{shortest: h.width}
	for column, c := range h.contents {
		if !c.isScalar() {
			continue
		}
		beside, heading := h.contentOf(column+1), fold(cellAt(h.headings, column+1))
		s.numbers = append(s.numbers, numberColumn{
			column: column, takesFractions: c.Type.Kind == schema.Float64,
			maySplit: h.separator == ',' && (!beside.isScalar() || beside.Optional), besideNumbers: beside.isScalar(),
			besideProse: proseHeading.MatchString(heading), hasWords: strings.HasSuffix(heading, "name"),
		})
	}
	return s
}

// add takes a row, and appends its doubts.
func (s *survey) add(doubts []Doubt, cells, written []string) []Doubt {
	s.rows, s.shortest = s.rows+1, min(s.shortest, len(written))
	for i := range s.numbers {
		c := &s.numbers[i]
		cell, beside := cellAt(cells, c.column), cellAt(cells, c.column+1)
		if c.takesFractions {
			if mark := s.addMark(cell); mark != 0 {
				doubts = append(doubts, Doubt{number: i, mark: mark})
			}
		}
		if !c.maySplit {
			continue
		}
		c.hasWords = c.hasWords || strings.ContainsFunc(beside, unicode.IsLetter)
		c.hasPoints = c.hasPoints || strings.Contains(cell, ".")
		c.hasNonzeros = c.hasNonzeros || cell != "0" && allDigits(cellAt(written, c.column+1))
		if spellOneNumber(cellAt(written, c.column), cellAt(written, c.column+1)) {
			c.splits++
			doubts = append(doubts, Doubt{number: i, cells: len(written), short: len(beside) < 3, thousands: isThousands(beside)})
		}
	}
	return doubts
}

// addMark notes the mark of a clear fraction, and returns that of a doubtful one.
func (s *survey) addMark(cell string) (doubtful rune) {
	at := strings.LastIndexAny(cell, ".,")
	if at < 0 || at != len(cell)-4 && (cell[at] == '.' && s.point || cell[at] == ',' && s.comma) {
		return 0
	}
	n, ok := splitNumber(cell)
	if ok && n.doubtful {
		return n.mark
	}
	s.point, s.comma = s.point || ok && n.mark == '.', s.comma || ok && n.mark == ','
	return 0
}

// join adds a survey of other rows of the file.
func (s *survey) join(other *survey) {
	s.rows, s.shortest = s.rows+other.rows, min(s.shortest, other.shortest)
	s.point, s.comma = s.point || other.point, s.comma || other.comma
	for i, o := range other.numbers {
		c := &s.numbers[i]
		c.splits += o.splits
		c.hasWords, c.hasPoints, c.hasNonzeros = c.hasWords || o.hasWords, c.hasPoints || o.hasPoints, c.hasNonzeros || o.hasNonzeros
	}
}

// decimalMark returns the one that the file's clear fractions have, or 0 if there is no telling.
// The separator says nothing: spreadsheets write either mark with either.
func (s *survey) decimalMark() rune {
	switch {
	case s.point == s.comma:
		return 0
	case s.point:
		return '.'
	}
	return ','
}

// isSplit reports whether a comma may have put the end of a number into the cell beside it, as in 44,0,5.
// That is likely if other rows leave out their last cells, if the number is 0 and only zeros have digits beside them,
// or if words belong beside it.
func (s *survey) isSplit(d Doubt) bool {
	c := &s.numbers[d.number]
	if longer := d.cells > s.shortest; longer || c.besideNumbers {
		return longer
	}
	onlyZeros := !c.hasNonzeros && (c.takesFractions || c.splits < s.rows) // Else neither the type nor another row suggests a fraction.
	forWords := c.besideProse || c.takesFractions && c.hasWords
	return onlyZeros || forWords && (!c.hasPoints || d.short) || (forWords || c.hasWords) && d.thousands
}

// checkCommas refuses a row whose number isSplit.
func (h *header) checkCommas(lines []line) error {
	s := h.newSurvey()
	first := map[Doubt]*line{}
	var doubts, inOrder []Doubt
	for i := range lines {
		doubts = s.add(doubts[:0], lines[i].cells, lines[i].written)
		for _, d := range doubts {
			if d.mark == 0 && first[d] == nil {
				first[d], inOrder = &lines[i], append(inOrder, d)
			}
		}
	}
	for _, d := range inOrder {
		if l, column := first[d], s.numbers[d.number].column; s.isSplit(d) {
			return fmt.Errorf(`row %d: %s,%s may be one number; write "%[2]s,%[3]s" if it is, and %[2]s,"%[3]s" if it is two cells`,
				l.number, l.cells[column], l.cells[column+1])
		}
	}
	return nil
}

var (
	proseHeading = regexp.MustCompile(`^(note|comment|remark|description)s?$`)
	currency     = regexp.MustCompile(` ?([A-Z]{3}|\p{Sc}) *$`)
)

// isThousands reports whether a cell could follow a comma that stands between thousands.
func isThousands(cell string) bool {
	whole, _, _ := strings.Cut(cell, ".")
	return len(whole) == 3 && allDigits(whole)
}

// spellOneNumber takes two neighbouring cells as they were written.
func spellOneNumber(first, second string) bool {
	if strings.TrimSpace(first) == "" || second == "" || !allDigits(second[:1]) {
		return false
	}
	if allDigits(first) && allDigits(second) {
		return true
	}
	_, ok := splitNumber(strings.TrimSpace(first + "," + currency.ReplaceAllString(second, "")))
	return ok
}
