package sheet

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode"
)

// A grid reads a file's rows, and numbers them as a spreadsheet would.
// Unlike encoding/csv it takes ="0044", and space after a closing quote, and still refuses any other quote that is out of place.
type grid struct {
	rest      string
	separator rune
	number    int      // of the last row
	written   []string // its cells as the file has them, empty ones included
}

// otherSeparators are those that a file may have in place of the comma.
const otherSeparators = ";\t|"

// gridsOf returns one for each separator that a file may have.
func gridsOf(file string) (grids []*grid) {
	for _, separator := range "," + otherSeparators {
		grids = append(grids, &grid{rest: file, separator: separator})
	}
	return grids
}

// next returns the next row that is not empty, without the empty cells at its end.
func (g *grid) next() (cells []string, err error) {
	for len(cells) == 0 {
		if cells, err = g.row(); err != nil {
			return nil, err
		}
		cells = withoutEmptyEnd(cells)
	}
	return cells, nil
}

func withoutEmptyEnd(cells []string) []string {
	for len(cells) > 0 && cells[len(cells)-1] == "" {
		cells = cells[:len(cells)-1]
	}
	return cells
}

var withPlainLineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace

var errStrayQuote = errors.New(`a quotation mark is out of place or never closed; put its cell between quotes, and write it as ""`)

// inRow says where a fault is. errors.Unwrap gives it back.
func inRow(number int, fault error) error { return fmt.Errorf("row %d: %w", number, fault) }

// row passes over one line of a row that is malformed, and returns the cells before its fault.
func (g *grid) row() ([]string, error) {
	if g.rest == "" {
		return nil, io.EOF
	}
	g.number++
	start, cells := g.rest, make([]string, 0, len(g.written))
	g.written = make([]string, 0, cap(cells))
	for more := true; more; g.rest, more = strings.CutPrefix(g.rest, string(g.separator)) {
		text, rest := g.cutCell(g.rest)
		if rest != "" && rest[0] != '\n' && rune(rest[0]) != g.separator {
			_, g.rest, _ = strings.Cut(start, "\n")
			return cells, inRow(g.number, errStrayQuote)
		}
		cells = append(cells, unshield(text))
		g.written, g.rest = append(g.written, g.rest[:len(g.rest)-len(rest)]), rest
	}
	g.rest = strings.TrimPrefix(g.rest, "\n")
	return cells, nil
}

// cutCell returns the cell with which s begins, without its quotes. It stops at a quote that it cannot read.
func (g *grid) cutCell(s string) (text, rest string) {
	end := strings.IndexFunc(s, func(r rune) bool { return r == g.separator || r == '\n' || r == '"' })
	if end < 0 {
		return s, ""
	}
	lead := strings.TrimSpace(s[:end])
	quoted, rest, closed := cutQuoted(s[end:])
	if !closed || lead != "" && lead != "=" {
		return s[:end], s[end:]
	}
	if text = strings.ReplaceAll(quoted, `""`, `"`); lead == "=" {
		text = `="` + text + `"`
	}
	return text, strings.TrimLeftFunc(rest, func(r rune) bool { return r != g.separator && r != '\n' && unicode.IsSpace(r) })
}

// cutQuoted returns what lies between the quote with which s begins and the next one that is not doubled.
func cutQuoted(s string) (quoted, rest string, closed bool) {
	for rest = s; strings.HasPrefix(rest, `"`); {
		_, rest, closed = strings.Cut(rest[1:], `"`)
	}
	if !closed {
		return "", "", false
	}
	return s[1 : len(s)-len(rest)-1], rest, true
}
