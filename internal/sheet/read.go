package sheet

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"example.com/rulebook/internal/schema"
)

// A line is a row of a file.
type line struct {
	number  int
	key     string
	cells   []string
	written []string // those cells with their quotes and guards
	value   []byte
}

// Read makes a sheet from the text of a CSV file, and returns the headings of the columns that it left out.
// docs/sheets.md says which forms it takes. It guesses at none: an error names the row and the cause.
func Read(file []byte, row *schema.Type) (s *Sheet, unused []string, err error) {
	text := withPlainLineEnds(string(file))
	h, err := findHeader(text, row)
	if err != nil {
		return nil, nil, err
	}
	keyColumn := h.headings[h.key]
	if len(keyColumn) > MaxKeyBytes {
		return nil, nil, fmt.Errorf("row %d: the first heading takes over %d bytes", h.number, MaxKeyBytes)
	}
	h.contents = make([]Content, len(h.headings))
	for i, f := range row.Fields {
		h.contents[h.columns[i]].Type = f.Type
	}
	lines, err := h.readLines()
	if err == nil {
		err = cmp.Or(h.checkTitle(lines, row), h.checkAbove(text, lines, row), checkSums(lines),
			h.checkKeyFormats(lines), h.checkRemarks(lines), h.checkCommas(lines))
	}
	if err == nil {
		err = h.packLines(lines, row)
	}
	if err == nil {
		err = sortLines(lines)
	}
	if err != nil {
		return nil, nil, err
	}
	content := begin(row, plainHeading(keyColumn))
	for _, l := range lines {
		content = appendPiece(appendPiece(content, l.key), l.value)
	}
	s, err = open(content, row)
	return s, h.unused(), err
}

// plainHeading keeps the spelling of a heading out of the sheet's bytes.
func plainHeading(heading string) string {
	return strings.Join(strings.Fields(strings.ToLower(heading)), "_")
}

func (h *header) readLines() (lines []line, err error) {
	for {
		cells, err := h.next()
		switch {
		case err == io.EOF:
			return lines, nil
		case err != nil:
			return nil, err
		case len(lines) == MaxRows:
			return nil, fmt.Errorf("row %d: a sheet has at most %d rows", h.number, MaxRows)
		}
		if err := h.checkCells(cells); err != nil {
			return nil, fmt.Errorf("row %d: %w", h.number, err)
		}
		lines = append(lines, line{number: h.number, key: cells[h.key], cells: cells, written: h.written})
	}
}

var roundedKey = regexp.MustCompile(`^\d([.,]\d+[eE]\+?|[eE]\+)\d+$`)

// checkCells has the checks that need only the latest row, for sheets and streams alike.
func (h *header) checkCells(cells []string) error {
	for i, cell := range cells {
		if cell != "" && cellAt(h.headings, i) == "" {
			return fmt.Errorf("column %d holds %.40q, and has no heading; give it one, or put quotes around a cell that holds a %q", i+1, cell, h.separator)
		}
		if (i == h.key || slices.Contains(h.columns, i)) && strings.Contains(cell, "\uFFFD") {
			return fmt.Errorf("column %d holds %.40q, in which a character was lost when its encoding was changed; type it again", i+1, cell)
		}
		if i != h.key && h.contentOf(i).isText() {
			if err := checkText(cell, h.written[i]); err != nil {
				return fmt.Errorf("%s is %.40q, %w", h.headings[i], cell, err)
			}
		}
	}
	switch key := cellAt(cells, h.key); {
	case h.separator == ',' && len(h.written) > h.width:
		return errors.New("it has more cells than the header, so a comma may have split a number; put quotes around such a cell, or remove the spare comma")
	case slices.ContainsFunc(h.written, h.isDitto):
		return errors.New("its quotation marks join several rows in one cell; write out what a ditto mark stands for")
	case key == "":
		return errors.New("its key is empty")
	case len(key) > MaxKeyBytes:
		return fmt.Errorf("its key takes %d bytes, and the limit is %d", len(key), MaxKeyBytes)
	case h.isRepeatedIn(cells):
		return errors.New("it repeats the header; remove it")
	case len(h.written) == 1 && slices.ContainsFunc(h.columns, func(column int) bool { return column > 0 }):
		return fmt.Errorf("it has only %.40q, and no %q; remove it, or add its other cells", key, h.separator)
	case !norm.NFC.IsNormalString(key):
		return fmt.Errorf("its key is %+q, which looks like %+q and would not match it; type it again", key, norm.NFC.String(key))
	case strings.TrimFunc(key, isInvisible) != key:
		return fmt.Errorf("its key is %+q, with an invisible character at one end; type it again", key)
	case strings.ContainsAny(key, "eE") && roundedKey.MatchString(key):
		return fmt.Errorf("its key is %q, so a spreadsheet has rounded it; format the column as text, and enter it again", key)
	}
	return nil
}

func isInvisible(r rune) bool { return unicode.Is(unicode.Cf, r) }

func cellAt(cells []string, column int) string {
	if column >= len(cells) {
		return ""
	}
	return cells[column]
}

func (h *header) packLines(lines []line, row *schema.Type) (err error) {
	cells, texts, mark := newCells(row), make([]string, len(row.Fields)), h.decimalMark(lines)
	var value []byte
	for i := range lines {
		l := &lines[i]
		for field, column := range h.columns {
			texts[field] = cellAt(l.cells, column)
		}
		if value, err = cells.pack(value[:0], texts, mark); err != nil {
			return fmt.Errorf("row %d: %w", l.number, err)
		}
		l.value, l.cells, l.written = slices.Clone(value), nil, nil
	}
	return nil
}

func (h *header) decimalMark(lines []line) rune {
	s := h.newSurvey()
	for _, c := range s.numbers {
		for i := 0; c.takesFractions && i < len(lines); i++ {
			s.addMark(cellAt(lines[i].cells, c.column))
		}
	}
	return s.decimalMark()
}

func sortLines(lines []line) error {
	slices.SortFunc(lines, func(a, b line) int { return cmp.Or(strings.Compare(a.key, b.key), a.number-b.number) })
	for i := 1; i < len(lines); i++ {
		if first, second := lines[i-1], lines[i]; first.key == second.key {
			return fmt.Errorf("row %d: the key %q is repeated from row %d; keep one of them", second.number, second.key, first.number)
		}
	}
	return nil
}
