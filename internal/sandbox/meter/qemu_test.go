//go:build qemu

package meter

import (
	"os/exec"
	"testing"
)

func TestTheEnginesAgreeOnArm64(t *testing.T) {
	// wazero compiles to arm64 only where it finds the atomic instructions, and "max" has them.
	cmd := exec.CommandContext(t.Context(), "go", "test", "-count=1", "-exec=qemu-aarch64 -cpu max", "-run=^TestTheEngine", ".", "-rounds=3")
	cmd.Env = append(cmd.Environ(), "GOOS=linux", "GOARCH=arm64", "CGO_ENABLED=0")
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", cmd, err, output)
	}
}
