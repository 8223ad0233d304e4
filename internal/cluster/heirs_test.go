package cluster

import (
	"slices"
	"strings"
	"testing"
)

func TestARestoredCallerKeepsItsKeys(t *testing.T) {
	among := func(names string) func(string) bool {
		return func(name string) bool { return slices.Contains(strings.Fields(names), name) }
	}
	for _, c := range []struct {
		revoked, withReceipts string
		want                  string
	}{
		{"", "caller", "caller"},
		{"caller caller+2", "caller", "caller+3"},
		{"caller", "caller caller-2", ""},
		{"caller", "caller-2", "caller-2"},
		{"caller caller-2", "caller-2", "caller-2+2"},
	} {
		if got := (PastNames{among(c.revoked), among(c.withReceipts)}).heirOf(Caller); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}
