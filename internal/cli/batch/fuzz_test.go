package batch

import (
	"bytes"
	"encoding/json"
	"testing"
)

// FuzzFile requires that a file of calls can be resumed after any of them, at the line that comes next.
func FuzzFile(f *testing.F) {
	f.Add([]byte("{\"method\": \"add\", \"args\": {\"amount\": 1}}\r\n\n \n{\"method\": \"open\"}"), uint8(1))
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
			if _, args, err := file.parse(e); err == nil && args != nil && !json.Valid(args) {
				t.Fatalf("the arguments are %q", args)
			}
			next++
		}
		if next != file.Calls+1 {
			t.Fatalf("%d calls ended before number %d", file.Calls, next)
		}
	})
}
