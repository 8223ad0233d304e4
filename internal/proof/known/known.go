// Package known holds the test of an open bug to failing, and to failing in the known way.
//
// Such a test asserts what is promised, like any other, and begins with:
//
//	if known.Bug(t, `what its failure prints`) {
//		return
//	}
//
// To see it fail, run it with RULEBOOK_SHOW_BUGS=1. The known issues in the project's README.md list each one.
package known

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

const show = "RULEBOOK_SHOW_BUGS"

// Bug runs the test again in a process of its own, which a panic may end, and returns true. It fails the test
// unless that run fails with output that matches sign. In that other process it returns false, so that the test goes on.
// If that run is skipped, so is the test.
func Bug(t *testing.T, sign string) bool {
	t.Helper()
	if os.Getenv(show) != "" {
		return false
	}
	names := strings.Split(t.Name(), "/")
	for i, name := range names {
		names[i] = "^" + regexp.QuoteMeta(name) + "$"
	}
	flags := []string{"-test.v", "-test.run=" + strings.Join(names, "/"), fmt.Sprint("-test.short=", testing.Short())}
	again := exec.CommandContext(t.Context(), os.Args[0], flags...)
	again.Env = append(os.Environ(), show+"=1")
	output, err := again.CombinedOutput()
	if err == nil && strings.Contains(string(output), "--- SKIP: "+t.Name()+" (") {
		t.Skipf("%s", output)
	}
	if err := judge(output, err, sign); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
	return true
}

func judge(output []byte, ended error, sign string) error {
	var failed *exec.ExitError
	switch {
	case ended == nil:
		return errors.New("the test of an open bug passes: remove its mark or its reproduction, and its row of the known issues in README.md")
	case !errors.As(ended, &failed):
		return ended
	case !regexp.MustCompile(sign).Match(output):
		return fmt.Errorf("the test of an open bug fails, but not with %q", sign)
	}
	return nil
}
