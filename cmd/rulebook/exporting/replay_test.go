package exporting

import (
	"testing"

	"example.com/rulebook/internal/proof/story"
)

func TestUndoingAWrongPrice(t *testing.T) {
	t.Parallel()
	story.Follow(t, "../../../docs/replay.md", nil)
}
