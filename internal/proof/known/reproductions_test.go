//go:build reproductions && linux

package known

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	root       = "../../../"
	laneCores  = 4
	longestRun = 8 * time.Minute
)

// TestReproductions runs the scripts in testdata, each of which shows an open bug on the real programs, and needs root.
// With CONTROL=1 they leave out their triggers, and must find nothing wrong.
func TestReproductions(t *testing.T) {
	built, lanes := build(t), lanes(t)
	for _, script := range glob(t, "testdata/*-*.py") {
		t.Run(strings.TrimSuffix(filepath.Base(script), ".py"), func(t *testing.T) {
			t.Parallel()
			cores := <-lanes
			defer func() { lanes <- cores }()
			ctx, cancel := context.WithTimeout(t.Context(), longestRun)
			defer cancel()
			run := exec.CommandContext(ctx, "taskset", "-c", cores,
				"unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc", "python3", "-Bu", script)
			run.Env = append(os.Environ(), "BUILT="+built, "TMPDIR="+t.TempDir())
			began := time.Now()
			output, err := run.CombinedOutput()
			t.Logf("after %v:\n%s", time.Since(began).Round(time.Second), output)
			if os.Getenv(show) == "" && os.Getenv("CONTROL") != "1" {
				err = judge(output, err, "(?m)^WRONG: ")
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
}

// build returns a folder with the program, and with the rules as NAME.wasm.
func build(t *testing.T) string {
	built := t.TempDir()
	run := func(program string, args ...string) {
		if output, err := exec.CommandContext(t.Context(), program, args...).CombinedOutput(); err != nil {
			t.Fatalf("%s %v: %v\n%s", program, args, err, output)
		}
	}
	run("go", "build", "-o", built, root+"cmd/rulebook")
	for _, rules := range glob(t, "testdata/rules/*") {
		run(filepath.Join(built, "rulebook"), "build", rules, "-o", filepath.Join(built, filepath.Base(rules)+".wasm"))
	}
	return built
}

// glob returns absolute paths.
func glob(t *testing.T, pattern string) []string {
	pattern, err := filepath.Abs(pattern)
	if err != nil {
		t.Fatal(err)
	}
	paths, err := filepath.Glob(pattern)
	if err != nil {
		t.Fatal(err)
	}
	return paths
}

// lanes shares out the cores that this process may use, as lists for taskset.
func lanes(t *testing.T) chan string {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	lanes := make(chan string, len(cores))
	for lane := range slices.Chunk(cores, laneCores) {
		if len(lane) == laneCores || len(lanes) == 0 {
			lanes <- strings.Join(lane, ",")
		}
	}
	return lanes
}
