package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/sheet"
	"example.com/rulebook/internal/text"
)

// A source is a file, in one of the two forms.
type source interface {
	Next() (sheet.Row, error)
	// translator returns a function for one goroutine, which appends a row as a line of an export.
	translator() translator
}

type translator func(dst []byte, r sheet.Row) ([]byte, error)

const (
	headBytes = 4 << 10
	// mostLineBytes has room for the JSON of the largest entry, which spells out every field of its lists.
	mostLineBytes = 16 << 20
)

// open takes a file whose text begins with a brace for JSON lines, and any other for CSV.
func open(file io.Reader, c *lifecycle.Catalog) (source, error) {
	raw := bufio.NewReaderSize(file, 1<<20)
	mark, _ := raw.Peek(3) // Any error comes again.
	encoding, _ := text.Encoding(bytes.NewReader(mark))
	in := raw
	if encoding != "" {
		in = bufio.NewReaderSize(text.NewReader(raw), 1<<20)
	}
	head, err := in.Peek(headBytes)
	if unlessEOF(err) != nil {
		return nil, err
	}
	start := bytes.TrimSpace(head)
	switch {
	case text.CheckUncompressed(head) != nil:
		return nil, fmt.Errorf("it %w. Only a name that ends in .gz or .zst is decompressed", text.CheckUncompressed(head))
	case bytes.IndexByte(head, 0) >= 0:
		return nil, fmt.Errorf("it %w", text.Check(head))
	case len(start) == 0 && err == io.EOF:
		return nil, errors.New("it is empty")
	case bytes.HasPrefix(start, []byte("[")) && bytes.HasPrefix(bytes.TrimSpace(start[1:]), []byte("{")):
		return nil, errors.New("it is one JSON list: write each entry on a line of its own, as `jq -c '.[]'` does")
	case bytes.HasPrefix(start, []byte("{")):
		lines := bufio.NewScanner(in)
		lines.Buffer(make([]byte, 1<<20), mostLineBytes)
		return &jsonLines{lines: lines, encoding: encoding}, nil
	}
	return openCSV(in, c)
}

type jsonLines struct {
	lines    *bufio.Scanner
	line     int
	encoding string
}

func (j *jsonLines) Next() (sheet.Row, error) {
	for j.line++; j.lines.Scan(); j.line++ {
		if len(bytes.TrimSpace(j.lines.Bytes())) > 0 && j.lines.Err() == nil { // After an error comes a part of a line.
			return sheet.Row{Line: j.line, Text: j.lines.Text()}, nil
		}
	}
	if errors.Is(j.lines.Err(), bufio.ErrTooLong) {
		return sheet.Row{}, fmt.Errorf("line %d takes over %d bytes: each entry needs a line of its own", j.line, mostLineBytes)
	}
	return sheet.Row{}, cmp.Or(j.lines.Err(), io.EOF)
}

func (j *jsonLines) translator() translator {
	return func(dst []byte, r sheet.Row) ([]byte, error) {
		dst = append(dst, strings.TrimSpace(r.Text)...)
		if err := text.CheckPairs(j.encoding, dst); err != nil {
			return nil, fmt.Errorf("it %w", err)
		}
		return dst, nil
	}
}
