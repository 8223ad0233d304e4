package schema

import (
	"bytes"
	"math"
	"testing"
)

// FuzzFlatJSON holds the short way to the long one.
func FuzzFlatJSON(f *testing.F) {
	record := descriptionOf[everything](f).Record
	for _, usual := range []string{
		`{"text":"é","i64":-9223372036854775807,"u8":255,"flag":true}`, ` { "u64" : "7" , "i8":-128, "text":"", "flag":false, "u16":0 }` + "\n",
	} {
		if _, ok := record.flatFromJSON(nil, []byte(usual)); !ok {
			f.Errorf("%s takes the long way", usual)
		}
		f.Add([]byte(usual))
	}
	for _, odd := range []string{
		sampleJSON, `{}`, `{"u8":256}`, `{"u8":-0}`, `{"i8":-0}`, `{"u8":01}`, `{"u8":1,}`, `{"u8":1,"u8":2}`, `{"u8":1}x`, `{"u8":1.0}`, `{"u8":1e1}`,
		`{"text":"a\n"}`, "{\"text\":\"\xff\"}", `{"text":1}`, `{"flag":"true"}`, `{"flag":null}`, `{"ratio":1}`, `{"blob":"AA=="}`, `{"names":"a"}`, `{"u8":""}`, `{u8:1}`,
	} {
		f.Add([]byte(odd))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		short, ok := record.flatFromJSON(nil, text)
		if long, err := record.decodeText(nil, text, reading{most: math.MaxInt}); ok && (err != nil || !bytes.Equal(short, long)) {
			t.Fatalf("%q gives %x the short way, and %x, %v the long way", text, short, long, err)
		}
	})
}
