package batch

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/text"
)

const opening = `{"line":` // of every answer

// Kept is what a file of answers holds for each line of a file of calls.
type Kept struct {
	Lines   uint64   // that have an answer
	Highest uint64   // of those
	Damaged []uint64 // the answers file's own lines that were answers once

	answered []bool  // by line
	stamps   []stamp // of the earlier runs' answers, sorted
}

// A stamp identifies an answer. Either part alone may repeat after a restore or an override.
// The line is no part of it, since blank lines move a call without making it another.
type stamp struct {
	index uint64
	time  int64
}

func stampOf(index uint64, at time.Time) stamp {
	if at.IsZero() { // as a skipped call's is
		return stamp{index: index}
	}
	return stamp{index, at.UnixNano()}
}

func (s stamp) compare(other stamp) int {
	return cmp.Or(cmp.Compare(s.index, other.index), cmp.Compare(s.time, other.time))
}

// Has reports whether an earlier run has kept this very answer.
func (k *Kept) Has(answer client.Answer) bool {
	_, found := slices.BinarySearchFunc(k.stamps, stampOf(answer.Index, answer.Time), stamp.compare)
	return found
}

// Add notes that a line has an answer. One beyond the last is from when the file had more blank lines.
func (k *Kept) Add(line uint64) {
	k.Highest = max(k.Highest, line)
	if line >= uint64(len(k.answered)) {
		k.Lines++
	} else if !k.answered[line] {
		k.answered[line] = true
		k.Lines++
	}
}

// Resume reads every line of the answers that earlier runs have written, and leaves the file ready to be added to.
// If one left part of an answer at the end, as on a full disk, it cuts that off. Lines that were never answers stay.
func (f *File) Resume(answers *os.File) (*Kept, error) {
	if marked, err := text.Marked(answers); err != nil {
		return nil, err
	} else if marked {
		return nil, fmt.Errorf("%s has been saved again with a byte order mark, so answers cannot be added to it: save it as UTF-8 without one, or name another file", answers.Name())
	}
	k := &Kept{answered: make([]bool, f.lastLine+1)}
	lines := bufio.NewReader(answers)
	for at := (place{line: 1}); ; at.line++ {
		line, err := lines.ReadBytes('\n')
		if err == io.EOF {
			err = k.finish(answers, line, at.offset)
			slices.SortFunc(k.stamps, stamp.compare)
			return k, err
		} else if err != nil {
			return nil, err
		}
		if !k.read(line) && wasAnAnswer(line) {
			k.Damaged = append(k.Damaged, at.line)
		}
		at.offset += int64(len(line))
	}
}

// read adds a line, if it is a whole answer.
func (k *Kept) read(line []byte) (whole bool) {
	var saved struct {
		Line, Index uint64
		Time        time.Time
	}
	if json.Unmarshal(line, &saved) != nil || saved.Index == 0 {
		return false
	}
	k.Add(saved.Line)
	k.stamps = append(k.stamps, stampOf(saved.Index, saved.Time))
	return true
}

// finish deals with what follows the last line's end.
func (k *Kept) finish(answers *os.File, rest []byte, offset int64) (err error) {
	switch {
	case len(rest) == 0:
	case !k.read(rest) && wasAnAnswer(rest):
		err = answers.Truncate(offset)
	default:
		_, err = answers.WriteString("\n")
	}
	return err
}

// wasAnAnswer reports whether a line begins as one does, as far as it goes before any of the zeros that a loss of power may leave.
func wasAnAnswer(line []byte) bool {
	written, _, _ := bytes.Cut(line, []byte{0})
	return bytes.HasPrefix([]byte(opening), written[:min(len(written), len(opening))])
}
