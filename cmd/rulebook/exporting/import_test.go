package exporting

import (
	"testing"

	"example.com/rulebook/internal/proof/story"
)

func TestTheManualOfImporting(t *testing.T) {
	t.Parallel()
	story.Follow(t, "../../../docs/import.md", story.Mirror)
}
