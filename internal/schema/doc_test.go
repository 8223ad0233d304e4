package schema

import (
	"os"
	"strings"
	"testing"
)

func TestTheDocumentedDescriptionParses(t *testing.T) {
	doc, err := os.ReadFile("../../docs/module-interface.md")
	if err != nil {
		t.Fatal(err)
	}
	_, example, _ := strings.Cut(string(doc), "```json")
	example, _, _ = strings.Cut(example, "```")
	if _, err := Parse([]byte(example)); err != nil {
		t.Error(err)
	}
}
