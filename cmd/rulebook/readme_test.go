package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/cmd/rulebook/story"
)

// TestReadme runs the README's console blocks as they are written, and checks
// that each command prints what the README shows. Only the port is another.
func TestReadme(t *testing.T) {
	t.Parallel()
	follow(t, "../../README.md", func(env *testscript.Env) error {
		return mirror(env.Getenv("ROOT"), env.WorkDir)
	})
}

// follow runs a document's console blocks, and makes the edits in its diff blocks.
func follow(t *testing.T, path string, setUp func(*testscript.Env) error) {
	document, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	script := filepath.Join(t.TempDir(), "steps.txtar")
	text := scriptOf(string(document))
	if !strings.Contains(text, "rulebook upgrade") {
		t.Fatalf("the walk-through was not found:\n%s", text)
	}
	if err := os.WriteFile(script, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	story.Run(t, testscript.Params{Files: []string{script}, Cmds: verbs{"shows": shows, "edit": edit}, Setup: setUp})
}

func TestReadmeQuotesTheExample(t *testing.T) {
	readme, readmeErr := os.ReadFile("../../README.md")
	example, exampleErr := os.ReadFile("../../sdk/example/main.go")
	if err := errors.Join(readmeErr, exampleErr); err != nil {
		t.Fatal(err)
	}
	if quote := regexp.MustCompile("(?s)```go\n(.*?)```").FindSubmatch(readme); quote == nil || !bytes.Contains(example, quote[1]) {
		t.Error("the README's Go is not in sdk/example/main.go")
	}
}

// mirror makes a folder look like the repository, so that nothing is written in the real one.
// It copies, since Go embeds nothing through a link.
func mirror(root, folder string) error {
	for _, name := range []string{"api", "client", "cmd", "examples", "internal", "sdk"} {
		if err := os.CopyFS(filepath.Join(folder, name), os.DirFS(filepath.Join(root, name))); err != nil {
			return err
		}
	}
	for _, name := range []string{"go.mod", "go.sum", "sources.go"} {
		text, err := os.ReadFile(filepath.Join(root, name))
		if err := errors.Join(err, os.WriteFile(filepath.Join(folder, name), text, 0o600)); err != nil {
			return err
		}
	}
	return nil
}

var codeBlock = regexp.MustCompile("(?s)```(console|diff)\n(.*?)```")

// scriptOf turns each "$ " line into a command, and what follows into a file that it must show.
func scriptOf(document string) string {
	var script, files strings.Builder
	n := 0
	for _, block := range codeBlock.FindAllStringSubmatch(document, -1) {
		if block[1] == "diff" {
			n++
			fmt.Fprintf(&script, "edit $WORK/diff%d\n", n)
			fmt.Fprintf(&files, "-- diff%d --\n%s", n, block[2])
			continue
		}
		for _, step := range strings.Split("\n"+block[2], "\n$ ")[1:] {
			command, shown, _ := strings.Cut(step, "\n")
			command = strings.ReplaceAll(command, ":7100", ":$P0")
			command = strings.ReplaceAll(command, ":7101", ":$P1")
			switch {
			case strings.Contains(command, "rulebook dev"): // it has a terminal of its own
				fmt.Fprintf(&script, "start dev %s --port $P0\nawait dev.log '^ready(.*\\n){4}'\n", command)
			case strings.HasPrefix(command, "curl"), strings.HasPrefix(command, "cd "):
				fmt.Fprintln(&script, command)
			default:
				fmt.Fprintln(&script, "exec", command)
			}
			n++
			fmt.Fprintf(&script, "shows $WORK/shown%d\n", n)
			fmt.Fprintf(&files, "-- shown%d --\n%s\n", n, shown)
		}
	}
	return script.String() + "signal INT dev\n" + files.String()
}

var (
	// What differs from run to run: in an answer, and in a line for people.
	varyingJSON = regexp.MustCompile(`"(index|time)":[^,]*`)
	varyingText = regexp.MustCompile(`(?i)(version )?\b[0-9a-f]*[0-9][0-9a-f,.:-]*|\b[a-f]{8}\b`)
)

func steady(line string) string {
	if strings.HasPrefix(line, "{") || strings.HasPrefix(line, `"`) {
		return varyingJSON.ReplaceAllString(line, "#")
	}
	return varyingText.ReplaceAllStringFunc(strings.Join(strings.Fields(line), " "), func(s string) string {
		if strings.HasPrefix(strings.ToLower(s), "version") {
			return s
		}
		return "#"
	})
}

// shows FILE checks that the last command printed the file's lines, in order.
func shows(ts *testscript.TestScript, _ bool, args []string) {
	var printed []string
	for line := range strings.Lines(ts.ReadFile("stderr") + ts.ReadFile("stdout")) {
		printed = append(printed, steady(strings.TrimSpace(line)))
	}
	for line := range strings.Lines(strings.TrimSpace(ts.ReadFile(args[0]))) {
		at := slices.Index(printed, steady(strings.TrimSpace(line)))
		if at < 0 {
			ts.Fatalf("the document shows a line that was not printed: %s", line)
		}
		printed = printed[at+1:]
	}
}
