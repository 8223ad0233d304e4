package batch

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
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

	stamps []stamp // by line
}

// A stamp tells one run of a call from another, after a restore or an override. Either part alone may repeat.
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

// Has reports whether this very answer is kept.
func (k *Kept) Has(line uint64, answer client.Answer) bool {
	return k.stamps[line] == stampOf(answer.Index, answer.Time)
}

// Add notes that an answer is kept.
func (k *Kept) Add(line uint64, answer client.Answer) {
	if k.stamps[line] == (stamp{}) {
		k.Lines++
	}
	k.stamps[line], k.Highest = stampOf(answer.Index, answer.Time), max(k.Highest, line)
}

// Resume reads every line of the answers that earlier runs have written, and leaves the file ready to be added to.
// If one left part of an answer at the end, as on a full disk, it cuts that off. Lines that were never answers stay.
func (f *File) Resume(answers *os.File) (*Kept, error) {
	if text.Marked(answers) {
		return nil, fmt.Errorf("%s has been saved again with a byte order mark, so answers cannot be added to it: save it as UTF-8 without one, or name another file", answers.Name())
	}
	k := &Kept{stamps: make([]stamp, f.lastLine+1)}
	lines := bufio.NewReader(answers)
	for at := (place{line: 1}); ; at.line++ {
		line, err := lines.ReadBytes('\n')
		if err == io.EOF {
			return k, k.finish(answers, line, at.offset)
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
	if saved.Line < uint64(len(k.stamps)) {
		k.Add(saved.Line, client.Answer{Index: saved.Index, Time: saved.Time})
	}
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
