package sandbox

import "testing"

func TestATapeReplaysOnlyTheSameRequest(t *testing.T) {
	for name, again := range map[string]struct {
		ask
		key string
		err error
	}{
		"the same":      {ask{getsRow, 1}, "a", nil},
		"another key":   {ask{getsRow, 1}, "b", errFormsDiffer},
		"another table": {ask{getsRow, 2}, "a", errFormsDiffer},
		"a write":       {ask{putsRow, 1}, "a", errFormsDiffer},
	} {
		var first tape
		if _, replayed, err := first.next(ask{getsRow, 1}, []byte("a")); replayed || err != nil {
			t.Fatal(replayed, err)
		}
		first.note(reading{[]byte("row"), true})
		first.rewind()
		if got, _, err := first.next(again.ask, []byte(again.key)); err != again.err || (string(got.value) == "row") != (err == nil) {
			t.Errorf("%s got %q, %v", name, got.value, err)
		}
	}
}
