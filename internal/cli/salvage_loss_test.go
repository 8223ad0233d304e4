package cli

import (
	"strings"
	"testing"
	"time"
)

// The survivor led a minority, and its log goes on to index 47. The majority answered other commands after index 7.
func TestSalvageSaysThatAnswersMayBeMissingFromItsLastFinalIndexOn(t *testing.T) {
	r := salvageReport{Final: 7, finalTime: time.Unix(7, 0).UTC(), Time: time.Unix(47, 0).UTC()}
	r.Index = 47
	if got, want := r.warnings(nil)[0], "Commands after index 7, which was logged at 1970-01-01T00:00:07Z, may have been answered"; !strings.Contains(got, want) {
		t.Errorf("it warns: %s", got)
	}
}
