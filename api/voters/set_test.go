package voters

import (
	"encoding/json"
	"slices"
	"testing"
)

func TestSetsSpanTheirWords(t *testing.T) {
	a, b := SetOf(1, 63, 64, Most, Most+1, -1), SetOf(63, 128, Most)
	for _, c := range []struct {
		got  Set
		want []int
	}{
		{a.Or(b), []int{1, 63, 64, 128, Most}},
		{a.And(b), []int{63, Most}},
		{a.Except(b), []int{1, 64}},
		{a.Xor(b), []int{1, 64, 128}},
		{a.Without(64).And(Everyone()), []int{1, 63, Most}},
	} {
		var back Set
		text, _ := json.Marshal(c.got)
		if err := json.Unmarshal(text, &back); err != nil || back != c.got || back.Len() != len(c.want) || !slices.Equal(slices.Collect(back.All()), c.want) {
			t.Errorf("%v came back as %v, and should hold %v: %v", c.got, back, c.want, err)
		}
	}
}

func TestASetInJSONIsTheNumberThatEarlierReleasesUse(t *testing.T) {
	if text, _ := json.Marshal(SetOf(1, 63)); string(text) != "9223372036854775810" {
		t.Errorf("got %s", text)
	}
	for _, bad := range []string{`-1`, `1.5`, `"2"`, `[2]`, `1e99`, `115792089237316195423570985008687907853269984665640564039457584007913129639936`} {
		if json.Unmarshal([]byte(bad), new(Set)) == nil {
			t.Errorf("%s was taken for a set", bad)
		}
	}
}
