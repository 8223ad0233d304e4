package text

import (
	"bytes"
	"encoding/json"
	"io"
	"testing"
	"unicode/utf8"

	"example.com/rulebook/internal/proof/fuzzing"
)

// FuzzText requires that a file reads the same from any offset, and that what passes a check is what it was checked for.
func FuzzText(f *testing.F) {
	f.Add([]byte(`{"a": [1, {"b": "é", "B": null}], "c": 1e999}`), uint8(3))
	f.Add([]byte("\uFEFF{“a”: 1}"), uint8(2))
	f.Add([]byte("\xff\xfe[\x00\"\x00\x3d\xd8\x00\xde\"\x00]\x00"), uint8(4))
	f.Fuzz(func(t *testing.T, file []byte, skip uint8) {
		fuzzing.LimitMemory(t, 4<<20+1000*len(file))
		whole, err := io.ReadAll(NewReader(bytes.NewReader(file)))
		if err != nil || markOf(file) == "" && !bytes.Equal(whole, file) {
			t.Fatalf("it reads as %q, %v", whole, err)
		}
		offset := min(int(skip), len(whole))
		r, err := ReadFrom(bytes.NewReader(file), int64(offset))
		if err != nil {
			t.Fatal(err)
		}
		if rest, err := io.ReadAll(r); err != nil || !bytes.Equal(rest, whole[offset:]) {
			t.Fatalf("%q reads from %d as %q, %v", whole, offset, rest, err)
		}
		if Check(whole) == nil && !utf8.Valid(whole) {
			t.Fatalf("%q passes as UTF-8", whole)
		}
		if valid := json.Valid(whole); valid != (Syntax(whole) == nil) || CheckJSON(whole) == nil && !valid {
			t.Fatalf("%q is JSON: %v. The checks say %v and %v", whole, valid, Syntax(whole), CheckJSON(whole))
		}
	})
}
