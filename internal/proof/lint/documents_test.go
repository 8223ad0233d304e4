package lint

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/rulebook/internal/release"
)

var (
	root = os.DirFS("../../..")

	code     = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	link     = regexp.MustCompile(`\]\(([^)#:]*)(#[^)]*)?\)`) // a colon makes it absolute
	heading  = regexp.MustCompile(`(?m)^#+ (.*)`)
	unlinked = regexp.MustCompile(`[^\pL\pN_ -]`) // what a heading loses in its anchor
	testName = regexp.MustCompile(`(?m)^func (Test\w+)`)
	openBug  = regexp.MustCompile(`known\.Bug\(t`)
	lastCell = regexp.MustCompile(`(?m)\| ([^|\n]*?) ?\|$`)
	evidence = regexp.MustCompile("`(Test\\w+|[\\w-]+\\.(?:txt|txtar|json|py))`")
)

// filesEnding returns the repository's files whose names have a suffix.
func filesEnding(t *testing.T, suffix string) (names []string) {
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && entry.Name()[0] == '.':
			return fs.SkipDir
		case strings.HasSuffix(name, suffix):
			names = append(names, name)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return names
}

func text(t *testing.T, name string) string {
	content, err := fs.ReadFile(root, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// matches returns the first group of each match.
func matches(pattern *regexp.Regexp, text string) (groups []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		groups = append(groups, match[1])
	}
	return groups
}

func links(t *testing.T, document string) []string {
	return matches(link, code.ReplaceAllString(text(t, document), ""))
}

func TestLinksResolve(t *testing.T) {
	for _, document := range filesEnding(t, ".md") {
		for _, target := range links(t, document) {
			if _, err := fs.Stat(root, path.Join(path.Dir(document), target)); err != nil {
				t.Errorf("%s links to %s, which does not exist", document, target)
			}
		}
	}
}

func TestLinksToHeadingsResolve(t *testing.T) {
	for _, document := range filesEnding(t, ".md") {
		for _, match := range link.FindAllStringSubmatch(code.ReplaceAllString(text(t, document), ""), -1) {
			target, anchor := document, strings.TrimPrefix(match[2], "#")
			if match[1] != "" {
				target = path.Join(path.Dir(document), match[1])
			}
			if anchor != "" && !slices.ContainsFunc(matches(heading, text(t, target)), func(title string) bool {
				return strings.ReplaceAll(unlinked.ReplaceAllString(strings.ToLower(title), ""), " ", "-") == anchor
			}) {
				t.Errorf("%s links to #%s, which is no heading of %s", document, anchor, target)
			}
		}
	}
}

func TestTheDocumentsAreIndexed(t *testing.T) {
	listed := append(links(t, "docs/README.md"), "README.md")
	for _, document := range filesEnding(t, ".md") {
		if page, ok := strings.CutPrefix(document, "docs/"); ok && !slices.Contains(listed, page) {
			t.Errorf("add a line for %s to docs/README.md", page)
		}
	}
}

func TestTheJournalIsIndexed(t *testing.T) {
	for _, folder := range []string{"journal/", "journal/bugs/"} {
		listed := append(links(t, folder+"README.md"), "README.md")
		for _, document := range filesEnding(t, ".md") {
			if in, entry := path.Split(document); in == folder && !slices.Contains(listed, entry) {
				t.Errorf("add a line for %s to %sREADME.md", entry, folder)
			}
		}
	}
}

func TestGuaranteesNameWhatExists(t *testing.T) {
	var known []string
	for _, name := range filesEnding(t, "") {
		if known = append(known, path.Base(name)); strings.HasSuffix(name, "_test.go") {
			known = append(known, matches(testName, text(t, name))...)
		}
	}
	for _, page := range []string{"docs/guarantees.md", "docs/limits.md"} {
		for _, name := range matches(evidence, text(t, page)) {
			if !slices.Contains(known, name) {
				t.Errorf("%s rests on %s, which does not exist", page, name)
			}
		}
	}
}

func TestTheKnownIssuesAreTheOpenBugs(t *testing.T) {
	var open []string
	for _, name := range filesEnding(t, "_test.go") {
		for _, function := range strings.Split(text(t, name), "\nfunc ")[1:] {
			if openBug.MatchString(function) && !strings.HasPrefix(function, "TestStories(") {
				open = append(open, matches(testName, "func "+function)...)
			}
		}
	}
	for _, name := range filesEnding(t, ".txt") {
		if strings.Contains(text(t, name), "# Open bug, which fails with:") {
			open = append(open, path.Base(name))
		}
	}
	for _, name := range filesEnding(t, ".py") {
		if is, _ := path.Match("internal/proof/known/testdata/*-*.py", name); is {
			open = append(open, path.Base(name))
		}
	}
	listed := expectedFailures(t)
	for _, name := range slices.Concat(open, listed) {
		if slices.Contains(open, name) != slices.Contains(listed, name) {
			t.Errorf("%s must be both marked as an open bug and named by a known issue in README.md, or neither", name)
		}
	}
}

// expectedFailures returns the tests in the last column of the known issues. Only the rows under a heading of their own may have none.
func expectedFailures(t *testing.T) (names []string) {
	_, section, found := strings.Cut(text(t, "README.md"), "\n## Known issues\n")
	if !found {
		t.Fatal("README.md has no known issues")
	}
	section, _, _ = strings.Cut(section, "\n## ")
	section, _, _ = strings.Cut(section, "\n### With no test yet\n")
	for _, cell := range matches(lastCell, section) {
		tests := matches(evidence, cell)
		if names = append(names, tests...); len(tests) == 0 && cell != "Expected failure" {
			t.Errorf("a known issue in README.md ends with %q, which names no test", cell)
		}
	}
	return names
}

func TestTheArchitectureNamesEveryPackage(t *testing.T) {
	architecture := text(t, "ARCHITECTURE.md")
	for _, layer := range layers {
		if strings.HasPrefix(layer, "internal/") && !strings.Contains(architecture, "  "+path.Base(layer)+"/ ") {
			t.Errorf("give %s its place in ARCHITECTURE.md", layer)
		}
	}
}

func TestTheChangelogBeginsWithThisRelease(t *testing.T) {
	sections := strings.Split(text(t, "CHANGELOG.md"), "\n## ")
	levels := "format " + release.Levels().String()
	if len(sections) < 2 || !strings.HasPrefix(sections[1], release.Version+"\n") || !strings.Contains(sections[1], levels) {
		t.Errorf("the first section of CHANGELOG.md must be for %s, and say that it supports %s", release.Version, levels)
	}
}
