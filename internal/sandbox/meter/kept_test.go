package meter

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
)

func TestKeptRewritesAreThoseThatWouldBeMadeAfresh(t *testing.T) {
	all := func() (forms []any) {
		for i := range uint64(20) {
			m, err := Rewrite(golike(i/2), uint32(2+i%2))
			if err != nil {
				t.Fatal(err)
			}
			moved := slices.Clone(mimicGlobals)
			moved[stackPointer] -= 64
			forms = append(forms, m.Plain, bytes.Clone(m.Memory), m.Detoured(), leanOf(t, m, mimicGlobals), leanOf(t, m, moved))
			clear(m.Memory)
			forms = append(forms, leanOf(t, m, mimicGlobals))
			m.Shed()
		}
		return forms
	}
	want := all()
	KeepRewrites()
	defer func() { rewrites = nil }()
	for round := range 2 {
		if !reflect.DeepEqual(all(), want) {
			t.Errorf("in round %d, a form differs from the one that was made afresh", round)
		}
	}
}
