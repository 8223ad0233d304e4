package main

import (
	"testing"

	"example.com/rulebook/internal/proof/story"
)

// TestTutorial follows the tutorial in an empty folder, with only the program and Go.
func TestTutorial(t *testing.T) {
	t.Parallel()
	story.Follow(t, "../../docs/tutorial.md", nil)
}
