//go:build qemu

package replay

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
)

// The test runs itself: the copy on arm64 is given the modules, and leaves its digests beside them.
func TestSameDigestsOnArm64(t *testing.T) {
	var digests []string
	for _, s := range record(t, wholeHistory()).steps {
		digests = append(digests, fmt.Sprintf("%d %v %x", s.after.index, s.after.digest, s.after.chain))
	}
	if folder := os.Getenv(prebuilt); folder != "" {
		check(t, os.WriteFile(filepath.Join(folder, runtime.GOARCH), []byte(strings.Join(digests, "\n")), 0o600))
		return
	}

	folder := t.TempDir()
	for label, wasm := range modules {
		check(t, os.WriteFile(filepath.Join(folder, label+".wasm"), wasm, 0o600))
	}
	binary := filepath.Join(folder, "replay.test")
	run(t, []string{"GOOS=linux", "GOARCH=arm64", "CGO_ENABLED=0"}, "go", "test", "-c", "-tags=qemu", "-o", binary)
	// wazero compiles to arm64 only where it finds the atomic instructions, and "max" has them.
	run(t, []string{prebuilt + "=" + folder}, "qemu-aarch64", "-cpu", "max", binary,
		"-test.run=^"+t.Name()+"$", fmt.Sprint("-test.short=", testing.Short()))

	theirs := strings.Split(string(must(os.ReadFile(filepath.Join(folder, "arm64")))(t)), "\n")
	for i := range min(len(digests), len(theirs)) {
		if digests[i] != theirs[i] {
			t.Fatalf("the first difference:\n%s: %s\narm64: %s", runtime.GOARCH, digests[i], theirs[i])
		}
	}
	if !slices.Equal(digests, theirs) {
		t.Fatalf("arm64 ran %d commands, not %d", len(theirs), len(digests))
	}
	t.Log("both end at", digests[len(digests)-1])
}

func run(t *testing.T, env []string, name string, args ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), name, args...)
	cmd.Env = append(cmd.Environ(), env...)
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", cmd, err, output)
	}
}
