package tariff_test

import (
	"path/filepath"
	"testing"

	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/schema"
)

func descriptionOf(t *testing.T, rules string) *schema.Description {
	module, err := build.Module(t.Context(), rules)
	if err != nil {
		t.Fatal(err)
	}
	program, err := sandbox.Load(module, sandbox.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return program.Description()
}

// Protobuf finds a field by its position, so a caller with that release's generated types would misread one that moved.
func TestCallersOfRelease140ReadEveryReplyAsBefore(t *testing.T) {
	for _, version := range []string{"v2", "v7"} {
		earlier, ours := descriptionOf(t, filepath.Join(release140(t), version)), descriptionOf(t, "../from140/"+version)
		if err := schema.KeepsArguments(earlier, ours); err != nil {
			t.Errorf("%s: %v", version, err)
		}
		for _, method := range earlier.Methods {
			if err := schema.KeepsReply(method.Reply, ours.Find(method.Name).Reply); err != nil {
				t.Errorf("%s, the reply of %s: %v", version, method.Name, err)
			}
		}
	}
}
