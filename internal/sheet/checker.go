package sheet

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// A Checker makes a sheet's checks on some rows of a Stream. One goroutine may use it, beside Next.
// It adds a few of its own, since nobody reads through a stream's rows as through the plan of a change of sheet.
type Checker struct {
	header
	survey *survey
}

// Checker returns a new one, given what each column holds.
func (s *Stream) Checker(contents []Content) *Checker {
	c := &Checker{header: header{
		grid: grid{separator: s.separator}, headings: s.headings, width: s.width, key: s.key, columns: s.columns, contents: contents,
	}}
	c.survey = c.newSurvey()
	s.checkers = append(s.checkers, c)
	return c
}

// Check says why a row cannot be trusted, or else returns the doubts that only the whole file can settle.
func (c *Checker) Check(r Row) ([]Doubt, error) {
	c.written = r.written
	if r.err != nil {
		return nil, r.err
	}
	if err := c.checkCells(r.Cells); err != nil {
		return nil, err
	}
	keyFormat := errors.Unwrap(c.checkKeyFormats([]line{{key: r.Cells[c.key], written: r.written}}))
	if err := cmp.Or(c.checkSum(r), keyFormat, c.checkApostrophes(r), c.checkJoined(r)); err != nil {
		return nil, err
	}
	return c.survey.add(nil, r.Cells, r.written), nil
}

// Verdicts returns a function that gives the fault of the rows with some doubt, or nil if the file has cleared them.
// Every row must have been checked.
func (s *Stream) Verdicts() func(Doubt) error {
	whole := s.checkers[0].newSurvey()
	for _, c := range s.checkers {
		whole.join(c.survey)
	}
	return func(d Doubt) error {
		column := whole.numbers[d.number].column
		switch {
		case d.mark != 0 && d.mark != whole.decimalMark():
			return fmt.Errorf("%s may be in thousands or have a fraction: write it like 1234 or like 1%c2340", s.headings[column], d.mark)
		case d.mark == 0 && whole.isSplit(d):
			return fmt.Errorf(`%s and the cell after it may be one number: write it like 1500 if it is, and like 1,"500" if it is two cells`,
				s.headings[column])
		}
		return nil
	}
}

// sumPhrase is a key such as "Total balance", which a sheet may well have.
var sumPhrase = regexp.MustCompile(`(?i)^((grand |sub-?)?totals?[ :]|sum of )| (sub-?)?totals?:?$`)

func (c *Checker) checkSum(r Row) error {
	key := r.Cells[c.key]
	if (namesSum(key) || strings.ContainsAny(key, " :") && hasSumWord(key) && sumPhrase.MatchString(key)) && !isShielded(r.written[c.key]) {
		return fmt.Errorf(`%q looks like a sum of the other rows; remove it, or write ="%[1]s" if the key is just that`, key)
	}
	return nil
}

// hasSumWord spares most keys the pattern.
func hasSumWord(key string) bool {
	key = strings.ToLower(key)
	return strings.Contains(key, "total") || strings.HasPrefix(key, "sum")
}

// checkApostrophes refuses text such as '90s club, whose apostrophe may belong to it or mark it as text.
func (c *Checker) checkApostrophes(r Row) error {
	for i, cell := range r.Cells {
		if cell == "" || !allDigits(cell[:1]) || !strings.HasPrefix(strings.TrimLeft(r.written[i], ` "`), "'") {
			continue
		}
		if _, isNumber := splitNumber(cell); !isNumber && strings.ContainsFunc(cell, unicode.IsLetter) {
			return fmt.Errorf(`the apostrophe before %.40q may be part of it; write ="'%.40[1]s" if it is, and ="%.40[1]s" if it is not`, cell)
		}
	}
	return nil
}

// checkJoined refuses a row of several lines, if the first and some other would each do as a row.
func (c *Checker) checkJoined(r Row) error {
	first, rest, several := strings.Cut(r.Text, "\n")
	if !several || !slices.ContainsFunc(r.written, func(cell string) bool { return strings.Contains(cell, "\n") && !isShielded(cell) }) {
		return nil
	}
	if c.wouldDoAsRow(first) && slices.ContainsFunc(strings.Split(rest, "\n"), c.wouldDoAsRow) {
		return errors.New(`its quotation marks join several rows in one cell; close the first, or write it like ="..." if it is one cell`)
	}
	return nil
}

// wouldDoAsRow reports whether a line, without its quotes, has a key and some number, and a number wherever one is needed.
func (c *Checker) wouldDoAsRow(text string) bool {
	cells, numbers := strings.Split(strings.ReplaceAll(text, `"`, ""), string(c.separator)), 0
	for _, n := range c.survey.numbers {
		content, cell := c.contents[n.column], unshield(cellAt(cells, n.column))
		if _, err := AppendScalar(nil, cell, content.Type); err == nil {
			numbers++
		} else if cell != "" || !content.Optional {
			return false
		}
	}
	return numbers > 0 && cellAt(cells, c.key) != ""
}
