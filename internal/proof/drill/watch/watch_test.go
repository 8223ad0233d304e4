package watch

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/drill/check"
)

func said(name string, index uint64, version uint32, digestIndex uint64, value byte) client.Status {
	return client.Status{Name: name, Index: index, Version: version, Digest: status.Digest{Index: digestIndex, Value: fmt.Sprint(value)}}
}

func TestStatusesAreHeldToThePromises(t *testing.T) {
	versions := []client.Version{{Number: 1, First: 1, Last: 10_500}, {Number: 2, First: 10_501}}
	for want, second := range map[string]client.Status{
		"":                        said("b", 10_600, 2, 10_000, 1),
		"digest: at index 10000":  said("b", 10_600, 2, 10_000, 2),
		"no multiple":             said("b", 10_600, 2, 10_001, 1),
		"version 1 from":          said("b", 10_501, 1, 10_000, 1),
		"version 2 from index 10": said("b", 10_499, 2, 10_000, 1),
	} {
		var violations check.Violations
		w := newWatch(2, &violations)
		w.note(0, Sighting{said("a", 10_400, 1, 10_000, 1), time.Now()})
		w.note(1, Sighting{second, time.Now()})
		w.CheckVersions(versions)
		got := strings.Join(violations.List(), "\n")
		if !strings.Contains(got, want) || want == "" && (got != "" || w.DigestsCompared() != 1) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
