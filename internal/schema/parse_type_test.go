package schema

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
)

const parsedType = "{a bool, b int64, c.d-e [2]{f uint16, g string}, h []{i []int8, j bytes}, k float64}"

func TestAParsedTypeStoresWhatItsOriginalDoes(t *testing.T) {
	var original Type // whose fields are aligned, and out of order
	if err := json.Unmarshal([]byte(`{"kind":"struct","size":48,"fields":[{"name":"a","offset":40,"type":{"kind":"uint8"}},{"name":"b","offset":0,"type":{"kind":"int64"}},
		{"name":"c","offset":8,"type":{"kind":"slice","elem":{"kind":"struct","size":24,"fields":[
			{"name":"d","offset":0,"type":{"kind":"int32"}},{"name":"e","offset":8,"type":{"kind":"string"}}]}}}]}`), &original); err != nil {
		t.Fatal(err)
	}
	if err := original.prepareRecord(); err != nil {
		t.Fatal(err)
	}
	parsed, err := ParseRecord(original.String())
	if err != nil {
		t.Fatal(err)
	}
	row := []byte(`{"a":200,"b":-5,"c":[{"d":-7,"e":"x"},{"d":1,"e":""}]}`)
	want, _ := NewRecord(&original).FromJSON(nil, row, 1<<10, map[*Field]uint64{})
	got, err := NewRecord(parsed).FromJSON(nil, row, 1<<10, map[*Field]uint64{})
	if err != nil || len(want) == 0 || !bytes.Equal(got, want) {
		t.Errorf("it stores %x with %v, and not %x", got, err, want)
	}
}

func TestOnlyTheTypeOfARowIsParsed(t *testing.T) {
	for _, text := range []string{parsedType, "{}"} {
		if _, err := ParseRecord(text); err != nil {
			t.Errorf("%s: %v", text, err)
		}
	}
	bad := []string{
		"int64", "{a int}", "{a struct}", "{a int8, a int8}", "{a [0]int8}", "{a [x]int8}", "{a [][]int8}", "{a {}}", "{a int8,}", "{a int8} ", `{" int8}`,
		"{a [4294967295]int64}", "{a [65536]int8, b int8}", strings.Repeat("{a ", 1<<20), "{a " + strings.Repeat("[]", 1<<20),
	}
	for end := range parsedType {
		bad = append(bad, parsedType[:end])
	}
	for _, text := range bad {
		if got, err := ParseRecord(text); err == nil {
			t.Errorf("%.60s gave %s", text, got)
		}
	}
}
