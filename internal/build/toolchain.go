package build

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// A toolchain is the Go that builds some rules. The zero value is whichever the go command picks.
type toolchain struct {
	GOROOT, GOVERSION, GOMODCACHE string

	linked bool // GOROOT is a link to the real one
}

func findToolchain(ctx context.Context, folder string) (t toolchain) {
	cmd := exec.CommandContext(ctx, "go", "env", "-json", "GOROOT", "GOVERSION", "GOMODCACHE")
	cmd.Dir = folder
	if output, err := cmd.Output(); err != nil || json.Unmarshal(output, &t) != nil {
		return toolchain{} // the build explains any trouble
	}
	return t
}

// overlayable returns t under a name whose files a build may replace. The go command keeps the
// toolchains that it downloads among its modules, where an overlay does not apply, and those must
// give the same module as one that was installed.
func (t toolchain) overlayable(temp string) (toolchain, error) {
	if t.GOMODCACHE == "" || !strings.HasPrefix(t.GOROOT, t.GOMODCACHE) {
		return t, nil
	}
	root := t.GOROOT
	t.GOROOT, t.linked = filepath.Join(temp, "go"), true
	return t, os.Symlink(root, t.GOROOT)
}

// command runs the go command on the package in a folder, for the sandbox's platform.
func (t toolchain) command(ctx context.Context, folder string, args ...string) *exec.Cmd {
	program, env := "go", []string{"GOOS=wasip1", "GOARCH=wasm", "GOWASM=", "CGO_ENABLED=0"}
	if t.linked {
		program, env = filepath.Join(t.GOROOT, "bin", "go"), append(env, "GOROOT="+t.GOROOT, "GOTOOLCHAIN=local")
	}
	cmd := exec.CommandContext(ctx, program, append(args, "-buildvcs=false", "-race=false", "-cover=false", "-pgo=auto", ".")...)
	cmd.Dir = folder
	cmd.Env = append(cmd.Environ(), env...)
	return cmd
}
