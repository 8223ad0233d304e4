package build

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/rulebook/internal/release"
)

// projectOf writes rules with one field, beside as much of a kit as names its release. They have a mistake, so no build takes long.
func projectOf(t *testing.T, kit, tag string) string {
	folder := t.TempDir()
	for name, text := range map[string]string{
		"go.mod":     "module shop\n\ngo 1.24\n\nrequire example.com/rulebook v0.0.0\n\nreplace example.com/rulebook => ./kit\n",
		"main.go":    "package main\n\nimport _ \"example.com/rulebook/sdk\"\n\ntype Sale struct{ Amount mistake " + tag + " }\n",
		"kit/go.mod": "module example.com/rulebook\n\ngo 1.24\n", "kit/sdk/sdk.go": "package sdk\n",
		"kit/internal/release/release.go": "package release\n\nconst Version = \"" + kit + "\"\n",
	} {
		path := filepath.Join(folder, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return folder
}

func TestAKitThatWouldIgnoreATagIsRefused(t *testing.T) {
	t.Parallel()
	const required = "`json:\"amount\" rulebook:\"required\"`"
	for _, test := range []struct{ kit, tag, want string }{
		{"1.4.0", required, "would ignore the tag"},
		{"1.4.0", "`json:\"rulebook\"`", "undefined: mistake"},
		{"1.10.0", required, "undefined: mistake"},
	} {
		if _, err := Module(t.Context(), projectOf(t, test.kit, test.tag)); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("%v: got %v", test, err)
		}
	}
}

func TestAnOlderKitGetsAWarning(t *testing.T) {
	t.Parallel()
	for kit, want := range map[string]int{"1.4.0": 1, release.Version: 0} {
		if warnings := Warnings(Sources(t.Context(), projectOf(t, kit, ""))); len(warnings) != want {
			t.Errorf("a kit of %s got %q", kit, warnings)
		}
	}
}
