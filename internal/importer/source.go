package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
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
	// keyOf returns that of a bad row, or "" if even that cannot be read.
	keyOf(r sheet.Row) string
}

// A translator also gives the row its doubts.
type translator func(dst []byte, r *row) ([]byte, error)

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
	firstLine, _, _ := bytes.Cut(start, []byte("\n"))
	switch {
	case text.CheckUncompressed(head) != nil:
		return nil, fmt.Errorf("it %w. Only a name that ends in .gz or .zst is decompressed", text.CheckUncompressed(head))
	case bytes.IndexByte(firstLine, 0) >= 0 || bytes.HasPrefix(head, []byte("\n\x00")): // A later one spoils only its row.
		return nil, fmt.Errorf("it %w", text.Check(head))
	case len(start) == 0 && err == io.EOF:
		return nil, errors.New("it is empty")
	case bytes.HasPrefix(start, []byte("[")) && bytes.HasPrefix(bytes.TrimSpace(start[1:]), []byte("{")):
		return nil, errors.New("it is one JSON list: write each entry on a line of its own, as `jq -c '.[]'` does")
	case bytes.HasPrefix(start, []byte("{")) && bytes.Contains(firstLine, []byte("}\r{")):
		return nil, errors.New("its lines end in a carriage return alone: save it with LF or CRLF")
	case bytes.HasPrefix(start, []byte("{")):
		lines := bufio.NewScanner(in)
		lines.Buffer(make([]byte, 1<<20), mostLineBytes)
		return &jsonLines{lines: lines, encoding: encoding}, nil
	}
	jsonBelow := bytes.Contains(start, []byte("\n{\""))
	rows, err := openCSV(in, c)
	if errors.Is(err, sheet.ErrNoHeader) && jsonBelow {
		return nil, errors.New("it has other text above its JSON lines, which can have no title or comment: remove that")
	}
	return rows, err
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
	return func(dst []byte, r *row) ([]byte, error) {
		dst = append(dst, strings.TrimSpace(r.Text)...)
		if err := text.CheckPairs(j.encoding, dst); err != nil {
			return nil, fmt.Errorf("it %w", err)
		}
		return dst, nil
	}
}

// keyOf reads as far as the line is JSON.
func (j *jsonLines) keyOf(r sheet.Row) string {
	members, found := json.NewDecoder(strings.NewReader(r.Text)), map[json.Token]json.RawMessage{}
	for token, err := members.Token(); token == json.Delim('{') && err == nil && members.More(); {
		var name json.Token
		var value json.RawMessage
		if name, err = members.Token(); err == nil {
			err = members.Decode(&value)
			found[name] = value
		}
	}
	key, _ := parseKey(found["key"], found["key_base64"])
	return string(key)
}
