package batch

import (
	"testing"

	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/internal/server/servertest"
)

// Below level 5, the cluster keeps only a hash of a file's text.
func TestAFileFromBeforeTheRaiseIsKnownInAnotherSpelling(t *testing.T) {
	if known.Bug(t, `ann has 2, want`) {
		return
	}
	b := bankOf(t, servertest.StartAt(t, 4, true, "a"))
	b.want("add", "", one, nil, 1)
	_, err := b.cluster.RaiseLevel(t.Context(), 5)
	b.must(err)
	b.want("add", "", `{"amount": 1, "account": "ann"}`, nil, 1)
}
