package archive

import (
	"testing"

	"example.com/rulebook/internal/proof/known"
)

// Nothing but the log ties the archive's results to a later hash.
func TestKeptResultsAreConfirmedThoughTheLogIsTrimmed(t *testing.T) {
	if t.Parallel(); known.Bug(t, `no replica that serves has the log from where they part`) {
		return
	}
	must(t, behindTheLedger(t)(trimmed))
}
