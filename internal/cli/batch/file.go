// Package batch runs a file of calls, in order and each exactly once, however often it is interrupted.
//
// The file's calls are one sequence, whose id is a hash of them. The cluster runs a call only if
// it is the next of its sequence, and remembers how far each has got. So nothing needs to be saved here:
// after any trouble, in this run or a later one, we ask for the position and go on from there.
// The calls before it whose answers are missing are sent again, since replicas remember the latest answers.
package batch

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/schema"
	"example.com/rulebook/internal/text"
)

// markEvery is how many calls lie between the places from which a file can be read.
const markEvery = 4096

// File is a file of calls, one on each line that is not blank.
type File struct {
	// TextID is a hash of its key and of its calls as text. The encoding, the line ends and blank lines make no difference.
	TextID client.ID
	Calls  uint64

	source   io.ReaderAt
	method   string // of every line, if the lines are only arguments
	key      string
	marks    []place // of calls 1, 1+markEvery, ...
	lastLine uint64  // that holds a call
}

// place is where a line starts, in the text as UTF-8.
type place struct {
	offset int64
	line   uint64
}

// entry is a line that holds a call.
type entry struct {
	place
	number uint64 // in the sequence, from 1
	text   []byte // valid until the next is read
}

// Open counts a file's calls.
// With a method each line is its arguments, and otherwise {"method": ..., "args": ...}.
func Open(ctx context.Context, source io.ReaderAt, method, key string) (*File, error) {
	f := &File{source: &pinned{file: source, hashes: map[int64]uint64{}}, method: method, key: key, marks: []place{{line: 1}}}
	sum := f.textSum()
	for e, err := range f.after(ctx, 0) {
		if err != nil {
			return nil, err
		}
		if f.Calls = e.number; e.number > 1 && e.number%markEvery == 1 {
			f.marks = append(f.marks, e.place)
		}
		f.lastLine = e.line
		addLine(sum, e.text)
	}
	f.TextID = idOf(sum)
	return f, nil
}

// after yields the calls that follow the first so many.
func (f *File) after(ctx context.Context, calls uint64) iter.Seq2[entry, error] {
	return func(yield func(entry, error) bool) {
		mark := min(calls/markEvery, uint64(len(f.marks)-1))
		e := entry{place: f.marks[mark], number: mark * markEvery}
		rest, err := text.ReadFrom(f.source, e.offset)
		if err != nil {
			yield(entry{}, err)
			return
		}
		lines := bufio.NewReaderSize(rest, api.MaxMessageBytes)
		for {
			line, err := lines.ReadSlice('\n')
			if errors.Is(err, bufio.ErrBufferFull) {
				err = cmp.Or(strayReturn(e.line, line), fmt.Errorf("line %d is longer than %d bytes", e.line, api.MaxMessageBytes))
			}
			if ctx.Err() != nil {
				err = ctx.Err()
			}
			if err != nil && err != io.EOF {
				yield(entry{}, err)
				return
			}
			if e.text = bytes.TrimSpace(line); len(e.text) > 0 {
				if e.number++; e.number > calls && !yield(e, nil) {
					return
				}
			}
			if err == io.EOF {
				return
			}
			e.offset, e.line = e.offset+int64(len(line)), e.line+1
		}
	}
}

// callsThrough counts the calls up to the end of a line.
func (f *File) callsThrough(ctx context.Context, line uint64) (calls uint64, _ error) {
	for i := 1; i < len(f.marks) && f.marks[i].line <= line; i++ {
		calls += markEvery
	}
	for e, err := range f.after(ctx, calls) {
		if err != nil || e.line > line {
			return calls, err
		}
		calls = e.number
	}
	return calls, nil
}

// A call is what a line asks for.
type call struct {
	method string
	args   json.RawMessage
	asOf   AsOf
}

func (f *File) parse(e entry) (c call, err error) {
	if e.text, c.asOf, err = cutAsOf(e); err != nil {
		return call{}, err
	}
	if f.method != "" {
		c.method, c.args = f.method, bytes.Clone(e.text)
		return c, nil
	}
	var fields map[string]json.RawMessage
	err = json.Unmarshal(e.text, &fields)
	c.args = fields["args"]
	if delete(fields, "args"); err != nil || len(fields) != 1 || json.Unmarshal(fields["method"], &c.method) != nil || repeatsAName(e.text, c.args != nil) {
		return call{}, fmt.Errorf(`line %d is not of the form {"method": "NAME", "args": {...}}`, e.line)
	}
	return c, nil
}

// repeatsAName takes a well-formed line that has no names but "method", and perhaps "args".
func repeatsAName(line []byte, hasArgs bool) bool {
	names := 0
	for range schema.Members(line) {
		names++
	}
	return names > 2 || names == 2 && !hasArgs
}

// notJSON returns the cause, if a line that was refused is not even JSON. An editor may show no sign of it.
func notJSON(e entry) error {
	if err := text.Check(e.text); err != nil {
		return fmt.Errorf("line %d %w", e.line, err)
	}
	if err := text.Syntax(e.text); err != nil {
		return cmp.Or(strayReturn(e.line, e.text), fmt.Errorf("line %d is not one whole call in JSON: %w", e.line, err))
	}
	return nil
}

func strayReturn(number uint64, line []byte) error {
	if bytes.IndexByte(line, '\r') < 0 {
		return nil
	}
	return fmt.Errorf("line %d holds a carriage return that ends no line: save the file with lines that end in LF or CRLF", number)
}

// check finds the first line, after a position, that the cluster would not take.
func (f *File) check(ctx context.Context, at client.Position, rules *client.Description) error {
	const usualLimit = 64 << 10
	limit := cmp.Or(at.MaxArgumentBytes, usualLimit)
	encoding, err := text.Encoding(f.source)
	if err != nil {
		return err
	}
	var wire []byte
	for e, err := range f.after(ctx, at.Ran) {
		if err != nil {
			return err
		}
		if err := text.CheckPairs(encoding, e.text); err != nil {
			return fmt.Errorf("line %d %w", e.line, err)
		}
		c, err := f.parse(e)
		if err != nil {
			return cmp.Or(notJSON(e), err)
		}
		method := rules.Find(c.method)
		if method == nil {
			return fmt.Errorf("line %d calls %.64q, which is not one of the methods that `rulebook describe` lists", e.line, c.method)
		}
		if wire, err = method.Args.FromJSON(wire[:0], c.args); err != nil {
			return cmp.Or(notJSON(e), fmt.Errorf("line %d does not fit %s, which takes %v: %w", e.line, c.method, method.Args, err))
		}
		if len(wire) > limit {
			return fmt.Errorf("line %d has arguments that take %d bytes, and the limit is %d", e.line, len(wire), limit)
		}
	}
	return nil
}
