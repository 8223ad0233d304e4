package schema

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"
)

// Values must match exactly when their JSON does, though their fields have moved or grown.
func TestValuesMatchAsTheirJSONDoes(t *testing.T) {
	type before struct {
		Count  int32
		Part   part
		Parts  []part
		Counts [2]int64
		Text   string
	}
	type after struct {
		Text   string
		Counts [2]int64
		Count  int64
		Parts  []part
		Part   part
	}
	oldType, nextType := descriptionOf[before](t).Record, descriptionOf[after](t).Record
	old, next := NewRecord(oldType), NewRecord(nextType)
	rapid.Check(t, func(t *rapid.T) {
		n := func() int32 { return rapid.Int32Range(0, 1).Draw(t, "n") }
		somePart := func() part { return part{Name: "x"[:n()], Units: []int32{n()}[:n()]} }
		a := before{n(), somePart(), []part{somePart(), somePart()}[:2*n()], [2]int64{int64(n()), int64(n())}, "x"[:n()]}
		b := after{"x"[:n()], [2]int64{int64(n()), int64(n())}, int64(n()), []part{somePart(), somePart()}[:2*n()], somePart()}
		x, _ := oldType.Marshal(nil, a)
		y, _ := nextType.Marshal(nil, b)
		x, _ = oldType.Stored(x)
		y, _ = nextType.Stored(y)
		if old.Decode(x) != nil || next.Decode(y) != nil {
			t.Fatal("a sound record was refused")
		}
		for i, j := range []int{2, 4, 5, 3, 1, 0} {
			v, w := &old.Values[i], &next.Values[j]
			zero := NewRecord(oldType).Values[i].JSON()
			if v.Name != w.Name || Matcher(v, w)() != bytes.Equal(v.JSON(), w.JSON()) || v.Empty() != bytes.Equal(v.JSON(), zero) {
				t.Fatalf("%s is %s, and %s is %s", v.Name, v.JSON(), w.Name, w.JSON())
			}
		}
	})
}
