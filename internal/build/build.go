// Package build turns rules into a module, with the Go toolchain alone.
//
// A build is reproducible: the same sources and the same version of Go give the same bytes, whatever
// the folder, the machine or the state of version control. So a module's hash names its rules.
package build

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
)

var flags = []string{"-buildmode=c-shared", "-trimpath", "-ldflags=-s -w -buildid="}

// Module returns the module for rules, which is the folder of a Go main package or a .wasm file.
func Module(ctx context.Context, rules string) ([]byte, error) {
	info, err := os.Stat(rules)
	switch {
	case err != nil:
		return nil, fmt.Errorf("rules must be a Go package folder or a .wasm file: %w", err)
	case info.IsDir():
		module, err := fromFolder(ctx, rules)
		if err != nil {
			return nil, err
		}
		return withFallback(module, rules)
	case filepath.Ext(rules) == ".wasm":
		return os.ReadFile(rules)
	case filepath.Ext(rules) == ".go":
		return nil, fmt.Errorf("rules are built from a whole package: name the folder %s, and not a file in it", filepath.Dir(rules))
	default:
		return nil, fmt.Errorf("rules must be a Go package folder or a .wasm file, and %s is neither", rules)
	}
}

func fromFolder(ctx context.Context, folder string) ([]byte, error) {
	sources := Sources(ctx, folder)
	for _, p := range sources {
		os.ReadDir(p.Dir) // In a test, the go command notices, and so drops its cached result when the folder changes.
	}
	if err := checkKit(sources); err != nil {
		return nil, err
	}
	t := findToolchain(ctx, folder)
	if keptModules == nil || len(sources) == 0 {
		return compile(ctx, t, folder)
	}
	return keptModules(recipe(t, sources), func() ([]byte, error) { return compile(ctx, t, folder) })
}

func compile(ctx context.Context, t toolchain, folder string) ([]byte, error) {
	temp, err := os.MkdirTemp("", "rulebook-build-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(temp)

	module := filepath.Join(temp, "rules.wasm")
	t, err = t.overlayable(temp)
	if err != nil {
		return nil, err
	}
	trim, err := t.trimRuntime(temp)
	if err != nil {
		return nil, err
	}
	output, err := t.command(ctx, folder, slices.Concat([]string{"build", "-o", module}, flags, trim)...).CombinedOutput()
	switch {
	case err == nil:
		return readMarked(module)
	case ctx.Err() != nil:
		return nil, fmt.Errorf("building %s: %w", folder, context.Cause(ctx))
	case errors.Is(err, exec.ErrNotFound):
		return nil, fmt.Errorf("building %s needs Go on the PATH; install it, or pass a .wasm file built elsewhere", folder)
	case len(output) == 0:
		return nil, fmt.Errorf("building %s: %w", folder, err)
	case noRules.Match(output):
		return nil, fmt.Errorf("there are no rules in %s: %s\nName the folder of a main package that calls sdk.Register. `rulebook new DIR` makes one", folder, bytes.TrimSpace(output))
	default:
		return nil, fmt.Errorf("the rules in %s do not build:\n%s", folder, bytes.TrimSpace(output))
	}
}

func readMarked(path string) ([]byte, error) {
	module, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return module, markLevel(module)
}

// noRules is what the go command says of a wrong folder.
var noRules = regexp.MustCompile(`^(no Go files in|go: go.mod file not found|-buildmode=c-shared requires)`)
