package consensus

import (
	"reflect"
	"slices"
	"testing"
)

// FuzzRollsAndHistory reads its input as rolls and as a history. Each survives being encoded again.
func FuzzRollsAndHistory(f *testing.F) {
	f.Add(AppendRolls(nil, []PackedRoll{firstRoll(3).Pack(), firstRoll(7).Pack()}))
	f.Add(History{Began: 9, Kept: []Span{{1, Position{3, 80}}}}.Append(nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		if h, _, ok := ParseHistory(input); ok {
			if again, rest, ok := ParseHistory(h.Append(nil)); !ok || len(rest) > 0 || !reflect.DeepEqual(again, h) {
				t.Fatalf("%+v came back as %+v", h, again)
			}
			h.Pack().Unpack().Keeps(Position{h.Began, 1})
		}
		packed, _, _ := ParseRolls(input)
		if again, _, ok := ParseRolls(AppendRolls(nil, packed)); !ok || !slices.Equal(again, packed) {
			t.Fatalf("%q came back as %q", packed, again)
		}
		for _, roll := range unpackRolls(packed, 3) {
			text, _ := roll.Pack().MarshalText()
			var again PackedRoll
			if err := again.UnmarshalText(text); err != nil || !reflect.DeepEqual(again.Unpack(3), roll) {
				t.Fatalf("%+v came back as %+v, %v", roll, again.Unpack(3), err)
			}
		}
	})
}
