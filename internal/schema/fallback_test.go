package schema_test

import (
	"slices"
	"testing"

	"example.com/rulebook/internal/schema"
)

func TestAFallbackAsksOnlyOfItsOwnLayout(t *testing.T) {
	section := "\x11" + schema.FallbackSection + `{"layout": 3, "timers": ["renew", "forget"], "advice": "v5"}`
	module := append([]byte("\x00asm\x01\x00\x00\x00"+"\x01\x01\x00"+"\x00"), byte(len(section)))
	module = append(module, section...)
	f, err := schema.FallbackIn(module)
	if err != nil {
		t.Fatal(err)
	}
	for layout, want := range map[uint32][]string{2: nil, 3: {"forget"}} {
		d := &schema.Description{Layout: layout, Parts: schema.Parts{Timers: []schema.Timer{{Name: "renew"}}}}
		if got := f.Lacking(d); !slices.Equal(got, want) {
			t.Errorf("layout %d lacks %v, want %v", layout, got, want)
		}
	}
	for size := range module {
		if f, err := schema.FallbackIn(module[:size]); err != nil || f.Timers != nil {
			t.Errorf("the first %d bytes have %+v, %v", size, f, err)
		}
	}
}

func TestAFallbackThatWouldAskNothingIsRefused(t *testing.T) {
	for _, text := range []string{``, `{"timers": ["a"], "advice": "b"}`, `{"layout": 1, "timer": ["a"], "advice": "b"}`} {
		if _, err := schema.ParseFallback([]byte(text)); err == nil {
			t.Errorf("%s was accepted", text)
		}
	}
}
