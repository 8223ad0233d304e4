package main

import (
	"bytes"
	"errors"
	"os"
	"regexp"
	"testing"

	"example.com/rulebook/internal/proof/story"
)

// TestReadme runs the README's console blocks as they are written, and checks
// that each command prints what the README shows. Only the port is another.
func TestReadme(t *testing.T) {
	t.Parallel()
	story.Follow(t, "../../README.md", story.Mirror)
}

func TestReadmeQuotesTheExample(t *testing.T) {
	readme, readmeErr := os.ReadFile("../../README.md")
	example, exampleErr := os.ReadFile("../../sdk/example/main.go")
	if err := errors.Join(readmeErr, exampleErr); err != nil {
		t.Fatal(err)
	}
	if quote := regexp.MustCompile("(?s)```go\n(.*?)```").FindSubmatch(readme); quote == nil || !bytes.Contains(example, quote[1]) {
		t.Error("the README's Go is not in sdk/example/main.go")
	}
}
