package build

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func project(t *testing.T, source string) string {
	t.Helper()
	folder := t.TempDir()
	for name, text := range map[string]string{"go.mod": "module rules\ngo 1.26", "main.go": source} {
		if err := os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return folder
}

func TestTheSameSourcesGiveTheSameModule(t *testing.T) {
	const source = "package main\nfunc main() {}"
	first, err := Module(t.Context(), project(t, source))
	if err != nil || !bytes.HasPrefix(first, []byte("\x00asm")) {
		t.Fatalf("got %.8q, %v", first, err)
	}
	t.Setenv("GOARCH", "arm64")
	t.Setenv("GOFLAGS", "-race -pgo=/no/such/profile")
	if second, err := Module(t.Context(), project(t, source)); err != nil || !bytes.Equal(first, second) {
		t.Errorf("another folder and environment gave another module, or %v", err)
	}

	file := filepath.Join(t.TempDir(), "rules.wasm")
	if err := os.WriteFile(file, first, 0o600); err != nil {
		t.Fatal(err)
	}
	if read, err := Module(t.Context(), file); err != nil || !bytes.Equal(read, first) {
		t.Errorf("a .wasm file was not taken as it is, or %v", err)
	}
}

func TestADownloadedToolchainGivesTheSameModule(t *testing.T) {
	rules := project(t, "package main\nfunc main() {}")
	want, err := Module(t.Context(), rules)
	if err != nil {
		t.Fatal(err)
	}
	modules := t.TempDir()
	root := filepath.Join(modules, "toolchain")
	if err := os.Symlink(findToolchain(t.Context(), rules).GOROOT, root); err != nil {
		t.Fatal(err)
	}
	t.Setenv("GOMODCACHE", modules)
	t.Setenv("GOROOT", root)
	if got, err := Module(t.Context(), rules); err != nil || !bytes.Equal(got, want) {
		t.Errorf("got another module, or %v", err)
	}
}

func TestARuntimeThatTheCutsDoNotFitIsLeftWhole(t *testing.T) {
	root := findToolchain(t.Context(), ".").GOROOT
	for _, other := range []toolchain{{}, {GOROOT: root, GOVERSION: "go1.99.1"}, {GOROOT: t.TempDir(), GOVERSION: trimmedGo}} {
		if flags, err := other.trimRuntime(t.TempDir()); flags != nil || err != nil {
			t.Errorf("%+v: got %q, %v", other, flags, err)
		}
	}
	if _, ok := cut(filepath.Join(root, "src/runtime/mgc.go"), map[string]string{"GC": nothing, "renamed": nothing}); ok {
		t.Error("a missing function went unnoticed")
	}
}

func TestErrorsSayWhatToDo(t *testing.T) {
	check := func(rules, want string) {
		t.Helper()
		if _, err := Module(t.Context(), rules); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	broken := project(t, "package main\nfunc main() { charge() }")
	check(broken, "main.go:2:15: undefined: charge")
	check(project(t, "package tariff"), "`rulebook new DIR` makes one")
	check(t.TempDir(), "`rulebook new DIR` makes one")
	check(filepath.Join(broken, "main.go"), "name the folder "+broken)
	check(filepath.Join(broken, "go.mod"), "is neither")
	check(filepath.Join(broken, "missing"), "must be a Go package folder or a .wasm file")
	t.Setenv("PATH", "")
	check(broken, "needs Go on the PATH")
}

func TestWarningsNameEachPitfallAndNothingElse(t *testing.T) {
	rules := project(t, `package main
import ("crypto/rand"; dice "math/rand/v2"; "os"; "time")
func main() {
	_ = time.Now().Sub(time.Now())
	_ = rand.Text()
	_ = dice.IntN(6)
	_ = os.Getenv("PRICE")
	_ = dice.New(dice.NewPCG(1, 2)).IntN(int(time.Unix(0, 0).Weekday()))
	time := struct{ Now int }{}
	_ = time.Now
}`)
	got := Warnings(Sources(t.Context(), rules))
	want := []string{"main.go:4: time.Now sees", "main.go:5: rand.Text gives the same", "main.go:6: dice.IntN gives the same", "main.go:7: os.Getenv finds"}
	if !slices.EqualFunc(got, want, strings.Contains) {
		t.Errorf("got %q, want %q", got, want)
	}
	if packages := Sources(t.Context(), filepath.Join(rules, "rules.wasm")); packages != nil {
		t.Errorf("a module has the sources %v", packages)
	}
}

func TestALibraryThatWantsRandomnessIsWarnedOf(t *testing.T) {
	library := project(t, `package ids; import "crypto/rand"; func New() string { return rand.Text() }`)
	rules := project(t, `package main; import "example.org/ids"; func main() { ids.New() }`)
	for folder, text := range map[string]string{
		library: "module example.org/ids\ngo 1.26",
		rules:   "module rules\ngo 1.26\nrequire example.org/ids v0.0.0\nreplace example.org/ids => " + library,
	} {
		if err := os.WriteFile(filepath.Join(folder, "go.mod"), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if got := Warnings(Sources(t.Context(), rules)); len(got) != 1 || !strings.HasPrefix(got[0], "example.org/ids imports crypto/rand") {
		t.Errorf("got %q", got)
	}
}

func TestTimeZonesAreWarnedOfUntilTheyAreImported(t *testing.T) {
	for imports, want := range map[string]int{`"time"`: 1, `"time"; _ "time/tzdata"`: 0} {
		rules := project(t, `package main; import (`+imports+`); func main() { time.LoadLocation("Europe/Rome") }`)
		if got := Warnings(Sources(t.Context(), rules)); len(got) != want {
			t.Errorf("with %s, got %q", imports, got)
		}
	}
}
