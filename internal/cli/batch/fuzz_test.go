package batch

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/rulebook/internal/proof/fuzzing"
)

// FuzzFile requires that a file of calls can be resumed after any of them, at the line that comes next.
func FuzzFile(f *testing.F) {
	f.Add([]byte("{\"method\": \"add\", \"args\": {\"amount\": 1}}\r\n\n \n{\"method\": \"open\"}"), uint8(1))
	f.Add([]byte(`{"@as_of": {"history": "h", "index": 1}, "method": "add", "args": {}}`), uint8(0))
	f.Fuzz(func(t *testing.T, text []byte, done uint8) {
		file, err := Open(t.Context(), bytes.NewReader(text), "", "")
		if err != nil {
			return
		}
		lines, next := bytes.Split(text, []byte("\n")), min(uint64(done), file.Calls)+1
		for e, err := range file.after(t.Context(), next-1) {
			if err != nil || e.number != next || !bytes.Equal(e.text, bytes.TrimSpace(lines[e.line-1])) {
				t.Fatalf("call %d is %+v, %v", next, e, err)
			}
			if c, err := file.parse(e); err == nil && c.args != nil && !json.Valid(c.args) {
				t.Fatalf("the arguments are %q", c.args)
			}
			next++
		}
		if next != file.Calls+1 {
			t.Fatalf("%d calls ended before number %d", file.Calls, next)
		}
	})
}

// FuzzAnswers resumes from any file of answers, and adds one. The next run must find that one, and all that this run found.
func FuzzAnswers(f *testing.F) {
	const answer = `{"line":2,"index":7,"time":"2030-01-01T00:00:00Z"}` + "\n"
	f.Add([]byte(answer + "a note\n" + answer[:20]))
	f.Add([]byte(answer[:9] + "\x00\x00\n" + `{"line":18446744073709551615,"index":1}`))
	calls, err := Open(f.Context(), strings.NewReader(strings.Repeat(`{"method": "add"}`+"\n", 3)), "", "")
	if err != nil {
		f.Fatal(err)
	}
	path := filepath.Join(f.TempDir(), "answers")
	resumeAndAdd := func() (*Kept, error) {
		answers, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND, 0)
		if err != nil {
			return nil, err
		}
		defer answers.Close()
		kept, err := calls.Resume(answers)
		if err == nil {
			_, err = answers.WriteString(answer)
		}
		return kept, err
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		fuzzing.LimitMemory(t, 4<<20+1000*len(text))
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		first, err := resumeAndAdd()
		if err != nil {
			return
		}
		want := append(first.stamps, stamp{7, 1_893_456_000e9})
		slices.SortFunc(want, stamp.compare)
		if next, err := resumeAndAdd(); err != nil || !slices.Equal(next.stamps, want) {
			t.Fatalf("the next run found %+v, %v, want %v", next, err, want)
		}
	})
}
