package schema

import (
	"bytes"
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"unicode/utf8"
)

func TestJSONThatCouldMeanTwoThingsIsRefused(t *testing.T) {
	typ := descriptionOf[everything](t).Record
	for text, want := range map[string]string{
		`{"text":"\ud83d\ude00 \\ud83d \ufffd"}`:   "",
		`{"text":"\ud83d"}`:                        "text must be UTF-8",
		`{"text":"\ude00\ud83d"}`:                  "text must be UTF-8",
		`{"text":"\ud83d\n"}`:                      "text must be UTF-8",
		"{\"text\":\"\xfc\"}":                      "text must be UTF-8",
		"{\"\xfc\":1}":                             "a name must be UTF-8",
		`{"u8":1,"u8":2}`:                          "u8 is given twice",
		`{"u8":null,"\u00758":2}`:                  "u8 is given twice",
		`{"parts":[{},{"units":[1],"units":[2]}]}`: "parts[1].units is given twice",
	} {
		_, err := typ.FromJSON(nil, []byte(text))
		wantError(t, err, want)
	}
}

func TestSpacesAndEscapesChangeNoArgument(t *testing.T) {
	typ := descriptionOf[everything](t).Record
	var spaced bytes.Buffer
	json.Indent(&spaced, []byte(strings.Replace(sampleJSON, `"u8":255`, `"\u00758" : "25\u0035"`, 1)), "\t", " ")
	if wire, err := typ.FromJSON(nil, spaced.Bytes()); err != nil || !bytes.Equal(wire, sampleWire(t)) {
		t.Errorf("%s became %x (%v)", &spaced, wire, err)
	}
}

func TestALongListIsGivenUp(t *testing.T) {
	text := `{"parts":[` + strings.Repeat("{},", 1000) + `{}]}`
	if _, err := descriptionOf[everything](t).Record.FromJSONWithin(nil, []byte(text), 100); !errors.Is(err, ErrTooLarge) {
		t.Errorf("got %v", err)
	}
}

func TestAStringThatIsNotUTF8AlsoLeavesAsBytes(t *testing.T) {
	type names struct {
		Name    string
		Sound   string
		Aliases []string
	}
	typ := descriptionOf[names](t).Record
	wire, err := typ.Marshal(nil, names{"m\xfc", "\n", []string{"a", "\xf6"}})
	wantError(t, err, "")
	const want = `{"name":"m\ufffd","name:base64":"bfw=","sound":"\n","aliases":["a","\ufffd"],"aliases:base64":["YQ==","9g=="]}`
	if text, err := typ.ToJSON(nil, wire); err != nil || string(text) != want {
		t.Errorf("got %s (%v)", text, err)
	}
}

// The reader must take any text as it takes encoding/json's own writing of it, or refuse it as meaning two things.
func FuzzJSONAgainstTheStandardLibrary(f *testing.F) {
	typ := descriptionOf[everything](f).Record
	f.Add([]byte(sampleJSON))
	f.Add([]byte(` { "text" : "\ud83d\ude00\\\"]," , "\u00758":"1", "parts":[ null,{"units":[ 1 ,null]} ],"part":null } `))
	f.Fuzz(func(t *testing.T, text []byte) {
		wire, err := typ.FromJSON(nil, text)
		var tree any
		if decodeJSON(text, &tree) != nil {
			if err == nil && len(bytes.TrimSpace(text)) > 0 {
				t.Fatalf("%q is malformed, and became %x", text, wire)
			}
			return
		}
		if err != nil && (strings.Contains(err.Error(), "is given twice") || !utf8.Valid(text) || hasLoneSurrogate(text)) {
			return
		}
		plain, _ := json.Marshal(tree)
		if want, wantErr := typ.FromJSON(nil, plain); (err == nil) != (wantErr == nil) || err == nil && !bytes.Equal(wire, want) {
			t.Fatalf("%q became %x (%v), and %s became %x (%v)", text, wire, err, plain, want, wantErr)
		}
	})
}
