package sheet

import (
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"

	"example.com/rulebook/internal/schema"
)

// A Stream reads a CSV file of any length, a row at a time, in the forms that Read takes. A bad row does not end it.
type Stream struct {
	header
	in    io.Reader // nil once it has ended
	cut   bool      // the last piece ended in a carriage return
	line  int       // on which the next row begins
	above []Row

	checkers []*Checker
}

// A Row is one of a Stream.
type Row struct {
	Line  int
	Text  string
	Cells []string // without the empty ones at its end

	written []string
	err     error
}

// MostRowBytes bounds a row of a Stream.
const MostRowBytes = 1 << 20

// NewStream reads as far as the header: the row near the top with the most headings that known accepts, and a further one for the key.
// The key's column is the one called key, or else the first.
func NewStream(in io.Reader, known func(heading string) bool) (*Stream, error) {
	s := &Stream{in: in, line: 1}
	if err := s.fill(); err != nil {
		return nil, err
	}
	var best *header
	most := 0
	for _, g := range gridsOf(s.rest) {
		for range headerWithin {
			h, named := nextAsHeader(g), 0
			for _, heading := range h.headings {
				if known(heading) {
					named++
				}
			}
			if named > most && h.key+1 < len(h.headings) {
				best, most = h, named
			}
		}
	}
	if best == nil {
		return nil, ErrNoHeader
	}
	s.separator = best.separator
	for s.number < best.at {
		if row := s.read(); s.number < best.at && s.isWide(row) {
			row.err = errors.New("it lies above the header: remove it, or move it below")
			s.above = append(s.above, row)
		}
	}
	s.headings, s.width, s.key = best.headings, best.width, best.key
	if named := findHeading(s.headings, defaultKeyColumn); named >= 0 {
		s.key = named
	}
	for column, heading := range s.headings {
		if heading != "" && column != s.key {
			s.columns = append(s.columns, column)
		}
	}
	return s, nil
}

// ErrNoHeader is NewStream's error for a file that has none.
var ErrNoHeader = errors.New("no row near its top names the columns")

// isWide tells a row from a title, which has one cell.
func (s *Stream) isWide(r Row) bool {
	filled := 0
	for _, cell := range r.Cells {
		if cell != "" {
			filled++
		}
	}
	return filled > 1
}

// Headings returns those of the header, and the key's place among them.
func (s *Stream) Headings() (headings []string, key int) { return s.headings, s.key }

// SameName reports whether a heading spells a name, as "Per minute" does per_minute.
func SameName(heading, name string) bool { return fold(heading) == fold(name) }

// fill reads ahead by at least the longest row.
func (s *Stream) fill() error {
	if s.in == nil || len(s.rest) > MostRowBytes {
		return nil
	}
	var piece strings.Builder
	piece.Grow(4 * MostRowBytes)
	if _, err := io.CopyN(&piece, s.in, 4*MostRowBytes); err == io.EOF {
		s.in = nil
	} else if err != nil {
		return err
	}
	text := piece.String()
	if s.cut {
		text = strings.TrimPrefix(text, "\n")
	}
	s.cut = strings.HasSuffix(text, "\r")
	s.rest += withPlainLineEnds(text)
	return nil
}

func (s *Stream) read() Row {
	before := s.rest
	cells, err := s.row()
	text := before[:len(before)-len(s.rest)]
	row := Row{Line: s.line, Text: strings.TrimSuffix(text, "\n"), Cells: withoutEmptyEnd(cells), written: s.written, err: errors.Unwrap(err)}
	s.line += strings.Count(text, "\n")
	return row
}

// Next returns the next row that is not empty, or io.EOF.
func (s *Stream) Next() (row Row, err error) {
	if len(s.above) > 0 {
		row, s.above = s.above[0], s.above[1:]
		return row, nil
	}
	for len(row.Cells) == 0 && row.err == nil {
		if err := s.fill(); err != nil {
			return row, err
		}
		if s.rest == "" {
			return row, io.EOF
		}
		if row = s.read(); len(row.Text) > MostRowBytes {
			return row, fmt.Errorf("line %d: its row takes over %d bytes, as if a quotation mark were out of place", row.Line, MostRowBytes)
		}
	}
	return row, nil
}

// AppendScalar appends a cell that holds a bool or a number as JSON. Its error goes on from the column's name.
// It takes 1.234 and 1,234 for fractions, which holds only if their [Doubt] is cleared.
func AppendScalar(dst []byte, cell string, t *schema.Type) ([]byte, error) {
	mark := '.'
	if strings.Contains(cell, ",") {
		mark = ','
	}
	bits, err := parseScalar(cell, t, mark)
	switch {
	case err != nil:
		return nil, fmt.Errorf("is %.40q, which %w", cell, err)
	case t.Kind == schema.Bool:
		return strconv.AppendBool(dst, bits != 0), nil
	case t.Kind == schema.Float64:
		return strconv.AppendFloat(dst, math.Float64frombits(bits), 'g', -1, 64), nil
	case signed(t.Kind):
		return strconv.AppendInt(dst, int64(bits), 10), nil
	}
	return strconv.AppendUint(dst, bits, 10), nil
}
