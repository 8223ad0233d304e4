//go:build long

package lint

import (
	"maps"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	// lastRelease is the commit from which the tests are followed.
	lastRelease = "1944ce24"
	// retiredTests says what became of each test that is gone.
	retiredTests = "journal/retired-tests.md"
)

var (
	testFunction      = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz)\w+)`)
	addedTestFunction = regexp.MustCompile(`(?m)^\+func ((?:Test|Fuzz)\w+)`)
	// scriptFile matches the tests that are files: scripts, the simulator's stories, the machine's scenarios and reproductions.
	scriptFile = regexp.MustCompile(`(?m)^(?:.*\.txtar|.*/(?:stories|scenarios|meetings|govern/testdata|trials/testdata)/.*|.*/known/testdata/[^/\n]*-.*\.py)$`)
	retiredRow = regexp.MustCompile(`(?m)^\| ([^|\n]+) \| ([^|\s][^\n]*)\|$`)
	quoted     = regexp.MustCompile("`([^`]+)`")
	quotedTest = regexp.MustCompile("`((?:Test|Fuzz)\\w+|[\\w.-]+\\.(?:txtar|txt))`")
)

// tally counts tests by name alone, so that one may move to another package.
type tally map[string]int

func (c tally) addFunctions(pattern *regexp.Regexp, source string) tally {
	for _, found := range pattern.FindAllStringSubmatch(source, -1) {
		if found[1] != "TestMain" {
			c[found[1]]++
		}
	}
	return c
}

func (c tally) addScripts(paths string) tally {
	for _, file := range scriptFile.FindAllString(paths, -1) {
		c[path.Base(file)]++
	}
	return c
}

// TestNoTestVanishes notices a test that was deleted, renamed or overwritten, even one that came after the last release.
func TestNoTestVanishes(t *testing.T) {
	if exec.Command("git", "cat-file", "-e", lastRelease+":go.mod").Run() != nil {
		t.Skip("this copy of the source lacks that commit")
	}
	expected := tally{}.
		addFunctions(testFunction, git(t, "grep", "-h", "^func ", lastRelease, "--", "*_test.go")).
		addScripts(git(t, "ls-tree", "-r", "--name-only", lastRelease))
	added := tally{}.
		addFunctions(addedTestFunction, git(t, "log", "--format=", "--patch", "--unified=0", lastRelease+"..", "--", "*_test.go")).
		addScripts(git(t, "log", "--format=", "--name-only", "--no-renames", "--diff-filter=A", lastRelease+".."))
	for name := range added {
		expected[name] = max(expected[name], 1)
	}

	present := tally{}.addScripts(strings.Join(filesEnding(t, ""), "\n"))
	for _, file := range filesEnding(t, "_test.go") {
		present.addFunctions(testFunction, text(t, file))
	}
	retired := tally{}
	for _, row := range retiredRow.FindAllStringSubmatch(text(t, retiredTests), -1) {
		for _, name := range quoted.FindAllStringSubmatch(row[1], -1) {
			retired[name[1]]++
		}
		for _, name := range quotedTest.FindAllStringSubmatch(row[2], -1) {
			if present[name[1]] == 0 {
				t.Errorf("%s counts on %s, and there is no such test", retiredTests, name[1])
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(expected)) {
		switch gone := max(expected[name]-present[name], 0); {
		case retired[name] < gone:
			t.Errorf("%s is gone: restore it, or say in %s what took its place", name, retiredTests)
		case retired[name] > gone:
			t.Errorf("%s is not gone, and its row in %s would hide it if it went", name, retiredTests)
		}
	}
}

func git(t *testing.T, args ...string) string {
	output, err := exec.Command("git", append([]string{"-C", "../../..", "-c", "color.ui=false"}, args...)...).Output()
	if err != nil {
		t.Fatalf("git %s: %v", args[0], err)
	}
	return string(output)
}
