//go:build tools && linux

package mirroring

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

func TestTheGuideForCareAndFinance(t *testing.T) { follow(t, "questions.md") }

func TestErasingASubscriber(t *testing.T) { follow(t, "erasure.md") }

var (
	codeBlock = regexp.MustCompile("(?s)```(console|sql|text|diff)\n(.*?)```")
	service   = regexp.MustCompile(`^rulebook (dev|archive|mirror) `)
	reading   = regexp.MustCompile(`^rulebook (history|totals)\b`)
	// What differs from run to run: a time, the index after it, an index in words or in JSON, and a history.
	varying = regexp.MustCompile(`\d{4}-\d\d-\d\d([T ][\d:.]+(Z|\+00))?( \d+ )?|index [\d,]+|"(index|history)":[^,]*`)
)

// then is the past time that the guide asks about. It stands for the moment before the guide's transfer.
const then = "2027-01-05T14:00:00Z"

// follow runs a page's console blocks in a shell, and its SQL in psql, and makes the edits in its diffs. Each must print what the page shows after it.
func follow(t *testing.T, page string) {
	t.Parallel()
	text, err := os.ReadFile(filepath.Join("../../../docs", page))
	if err != nil {
		t.Fatal(err)
	}
	var script, files strings.Builder
	n := 0
	file := func(content string) string {
		n++
		fmt.Fprintf(&files, "-- part%d --\n%s\n", n, content)
		return fmt.Sprint("$WORK/part", n)
	}
	for _, block := range codeBlock.FindAllStringSubmatch(string(text), -1) {
		switch block[1] {
		case "sql":
			fmt.Fprintf(&script, "mirrored\nexec psql $RULEBOOK_MIRROR -X -v ON_ERROR_STOP=1 -f %s\n", file(block[2]))
		case "diff":
			fmt.Fprintf(&script, "edit %s\n", file(block[2]))
		case "text":
			fmt.Fprintf(&script, "prints %s\n", file(block[2]))
		default:
			for _, step := range strings.Split("\n"+block[2], "\n$ ")[1:] {
				command, shown, _ := strings.Cut(step, "\n")
				fmt.Fprintf(&script, "%s\nprints %s\n", scriptFor(command, file), file(shown))
			}
		}
	}
	path := filepath.Join(t.TempDir(), "page.txtar")
	if err := os.WriteFile(path, []byte(script.String()+"signal INT mirror archive dev\n"+files.String()), 0o600); err != nil {
		t.Fatal(err)
	}
	run(t, testscript.Params{Files: []string{path}})
}

func scriptFor(command string, file func(string) string) (script string) {
	command = strings.NewReplacer("examples/lanterna", "$LANTERNA", then, "$THEN").Replace(command)
	switch name := service.FindStringSubmatch(command); {
	case strings.HasPrefix(command, "export RULEBOOK_MIRROR="): // The test has its own server.
		return "exec true"
	case strings.HasPrefix(command, "cd "):
		return command
	case name != nil:
		command += map[string]string{"dev": " --port $P0", "mirror": " --to $RULEBOOK_MIRROR"}[name[1]]
		return fmt.Sprintf("start %s %s\nawait %[1]s.log '^ready'", name[1], command)
	case reading.MatchString(command):
		script = "mirrored\n"
	case strings.HasPrefix(command, "rulebook call transfer"):
		script = "exec date -u +%FT%T.%NZ\nremember THEN '(.+)'\n"
	}
	return script + "exec sh -e " + file(command)
}

// prints FILE checks that the last command printed the file's lines, in order.
func prints(ts *testscript.TestScript, _ bool, args []string) {
	steady := func(text string) (lines []string) {
		for line := range strings.Lines(text) {
			if line = strings.Join(strings.Fields(line), " "); strings.Trim(line, "-+") != "" {
				lines = append(lines, varying.ReplaceAllString(line, "#"))
			}
		}
		return lines
	}
	printed := steady(ts.ReadFile("stderr") + ts.ReadFile("stdout"))
	for _, line := range steady(ts.ReadFile(args[0])) {
		at := slices.Index(printed, line)
		if at < 0 {
			ts.Fatalf("the page shows a line that was not printed: %s", line)
		}
		printed = printed[at+1:]
	}
}
