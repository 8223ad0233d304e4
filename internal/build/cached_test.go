package build

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// The go command repeats a test only if something has changed that the test itself opened. It learns that from a log.
func TestATestThatBuildsRulesDependsOnTheSDK(t *testing.T) {
	if os.Getenv("RULEBOOK_BUILD_ONLY") != "" {
		if _, err := Module(t.Context(), "../../sdk/example"); err != nil {
			t.Fatal(err)
		}
		return
	}
	log := filepath.Join(t.TempDir(), "opened")
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.testlogfile="+log)
	again.Env = append(os.Environ(), "RULEBOOK_BUILD_ONLY=1")
	if output, err := again.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	if opened, err := os.ReadFile(log); !strings.Contains(string(opened), "/sdk\n") {
		t.Errorf("it did not open the SDK's folder: %v\n%s", err, opened)
	}
}
