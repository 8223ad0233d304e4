//go:build qemu

package meter

import (
	"os/exec"
	"testing"
)

func TestTheEnginesAgreeOnArm64AndAnOldAmd64(t *testing.T) {
	for processor, emulator := range map[string]string{
		"arm64": "qemu-aarch64 -cpu max",    // wazero compiles only where it finds the atomic instructions, and "max" has them
		"amd64": "qemu-x86_64 -cpu Nehalem", // which lacks lzcnt and tzcnt
	} {
		cmd := exec.CommandContext(t.Context(), "go", "test", "-count=1", "-exec="+emulator, "-run=^TestTheEngine", ".", "-rounds=2")
		cmd.Env = append(cmd.Environ(), "GOOS=linux", "GOARCH="+processor, "CGO_ENABLED=0")
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%v: %v\n%s", cmd, err, output)
		}
	}
}
