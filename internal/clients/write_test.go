package clients

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/rulebook/internal/schema"
)

func generate(t *testing.T, lang, name string) *Package {
	t.Helper()
	const none = `{"kind": "struct"}`
	rules, err := schema.Parse([]byte(`{"name": "cafe", "layout": 1, "record": ` + none +
		`, "methods": [{"name": "add", "args": ` + none + `, "reply": ` + none + `}]}`))
	must(t, err)
	p, err := Generate(rules, lang, name)
	must(t, err)
	return p
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestWritingAgainReplacesOnlyItsOwnFiles(t *testing.T) {
	dir := t.TempDir()
	for lang := range languages {
		must(t, generate(t, lang, "").Write(dir))
	}
	theirs := []string{"README.md", "src/cafe_client/extra.py", "src/cafe_client/_key.py"}
	for _, name := range theirs {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte("theirs"), 0o600))
	}
	for lang := range languages {
		must(t, generate(t, lang, "ledger").Write(dir))
	}

	for _, name := range theirs {
		if content, err := os.ReadFile(filepath.Join(dir, name)); string(content) != "theirs" {
			t.Errorf("%s was changed: %v", name, err)
		}
	}
	for name, want := range map[string]bool{
		"src/cafe_client/_rules.py": false, "src/main/java/rulebook": false,
		"src/ledger/_rules.py": true, "src/main/java/ledger/CafeClient.java": true, "src/index.ts": true,
	} {
		if _, err := os.Stat(filepath.Join(dir, name)); (err == nil) != want {
			t.Errorf("%s exists: %t, want %t", name, err == nil, want)
		}
	}
}

func TestAFileInTheWayStopsAllWriting(t *testing.T) {
	for lang, name := range map[string]string{"python": "pyproject.toml", "typescript": "tsconfig.json", "java": "pom.xml"} {
		dir := t.TempDir()
		must(t, os.WriteFile(filepath.Join(dir, name), nil, 0o600))
		err := generate(t, lang, "").Write(dir)
		if entries, _ := os.ReadDir(dir); err == nil || !strings.Contains(err.Error(), name+" is in the way") || len(entries) != 1 {
			t.Errorf("%s: got %v, and %d files", lang, err, len(entries))
		}
	}
}

func TestAPackageNameCannotLeaveTheFolderOrItsQuotes(t *testing.T) {
	for lang, l := range languages {
		for _, name := range []string{"../x", "/x", "a b", `a"`, "a\n", "a<b", "."} {
			if l.checkPackage(name) == nil {
				t.Errorf("%s takes %q", lang, name)
			}
		}
		for _, rules := range []string{"_", "5g", "class", "a.b-c", "java"} {
			if err := l.checkPackage(l.defaultPackage(rules)); err != nil {
				t.Errorf("%s has no package for the rules %s: %v", lang, rules, err)
			}
		}
	}
}

func TestNamesThatComeOutAlike(t *testing.T) {
	got := newScope("from").claimAll([]string{"a-b", "aB", "a_b", "from", "from_", "2fa", "_"}, snake)
	if want := []string{"a_b_2", "a_b_3", "a_b", "from_", "from_2", "_2fa", "x"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
