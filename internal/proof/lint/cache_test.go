package lint

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// The tests' cache holds machine code that nothing checks, and it hides the time and the faults of a compilation.
func TestTheCacheStaysOutOfWhatShipsAndWhatTestsTheCompiler(t *testing.T) {
	for _, what := range []string{
		"./cmd/... ./client ./sdk/... ./examples/...",
		"-test -tags=drills,qemu ./internal/proof/drill ./internal/proof/trials ./internal/proof/replay ./internal/sandbox/... ./internal/build",
	} {
		list := exec.Command("go", append([]string{"list", "-deps"}, strings.Fields(what)...)...)
		list.Dir = "../../.."
		packages, err := list.CombinedOutput()
		if err != nil {
			t.Fatalf("%v\n%s", err, packages)
		}
		if slices.Contains(strings.Fields(string(packages)), module+"internal/proof/cache") {
			t.Errorf("the cache is among the packages of %s", what)
		}
	}
}
