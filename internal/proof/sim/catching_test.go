//go:build mutants

package sim

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

const mostSeeds, mostFleets = 2000, 200

var violation = regexp.MustCompile(`(?:seed (\d+)|\(telling \d+\)): (.*?) at \d`)

// TestMutants runs the simulator with each bug in turn.
func TestMutants(t *testing.T) {
	program := buildWithMutants(t)
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			tests := "-test.run=^TestStories$/^" + m.story + "$"
			if m.searched() {
				tests = "-test.run=^" + m.story + "$"
			}
			out, err := simulate(t, program, m.name, tests, fmt.Sprint("-seeds=", mostSeeds), fmt.Sprint("-fleets=", mostFleets))
			found := violation.FindStringSubmatch(out)
			if err == nil || found == nil {
				t.Fatalf("not caught:\n%s", out)
			}
			t.Logf("%s: %s", m.story, found[0])

			// Without the bug the same must pass, or its failure proves nothing.
			same := []string{tests}
			if m.searched() {
				same = append(same, "-seeds=1", "-fleets=1", "-first="+found[1])
			}
			if out, err := simulate(t, program, "", same...); err != nil {
				t.Fatalf("with no bug planted: %v\n%s", err, out)
			}
		})
	}
}

// simulate runs the program until its first failure. It gets one core, since many run side by side, and a search then ends at the same seed every time.
func simulate(t *testing.T, program, bug string, args ...string) (string, error) {
	cmd := exec.CommandContext(t.Context(), program, append(args, "-failures=1")...)
	cmd.Env = append(os.Environ(), plantVariable+"="+bug, "GOMAXPROCS=1")
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// buildWithMutants builds this package's tests through an overlay, and returns the program.
func buildWithMutants(t *testing.T) string {
	dir, replace := t.TempDir(), map[string]string{}
	for path, text := range plantAll(t) {
		replace[path] = write(t, filepath.Join(dir, fmt.Sprint(len(replace), ".go")), []byte(text))
	}
	if t.Failed() {
		t.FailNow()
	}
	overlay := write(t, filepath.Join(dir, "overlay.json"), must(json.Marshal(map[string]any{"Replace": replace})))
	program := filepath.Join(dir, "sim.test")
	build := exec.CommandContext(t.Context(), "go", "test", "-c", "-o", program, "-tags=long", "-vet=off", "-ldflags=-s -w", "-overlay", overlay, ".")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("a mutant does not compile: %v\n%s", err, out)
	}
	return program
}

func write(t *testing.T, path string, data []byte) string {
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
