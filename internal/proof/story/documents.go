package story

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

// Follow runs a document's console blocks, and makes the edits in its diff blocks.
func Follow(t *testing.T, path string, setUp func(*testscript.Env) error) {
	document, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	script := filepath.Join(t.TempDir(), "steps.txtar")
	text := scriptOf(string(document))
	if !strings.Contains(text, "rulebook dev") {
		t.Fatalf("the walk-through was not found:\n%s", text)
	}
	if err := os.WriteFile(script, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	Run(t, testscript.Params{Files: []string{script}, Setup: setUp})
}

// Mirror makes a script's folder look like the repository, so that nothing is written in the real one.
// It copies, since Go embeds nothing through a link.
func Mirror(env *testscript.Env) error {
	root, folder := env.Getenv("ROOT"), env.WorkDir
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
			command = strings.ReplaceAll(command, ":3868", ":$P8")
			command = strings.ReplaceAll(command, ":8090", ":$P8")
			switch {
			case strings.HasPrefix(command, "./gy "), strings.HasPrefix(command, "./chf "): // it keeps running too
				fmt.Fprintf(&script, "start gateway %s\nawait gateway.log '^ready'\n", command)
			case strings.Contains(command, "rulebook dev"): // it has a terminal of its own
				fmt.Fprintf(&script, "start dev %s --port $P0\nawait dev.log '^ready(.*\\n){4}'\n", command)
			case strings.HasPrefix(command, "rulebook archive "):
				fmt.Fprintf(&script, "start archiver %s\nawait archiver.log '^ready'\n", command)
			case strings.HasPrefix(command, "rulebook replay --archive "): // its own wait for the archiver is too short for a busy machine
				fmt.Fprintf(&script, "archived %s $A0\nexec %s\n", strings.Fields(command)[3], command)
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
	varyingJSON = regexp.MustCompile(`"(index|history|time|invocationTimeStamp)":[^,]*|@[0-9a-f]{8}(/[0-9a-f]{12})?"`)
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

// edit FILE makes the changes that a diff block shows. Each begins with "--- NAME",
// and the lines that it keeps or removes must occur exactly once in that file.
// One that only adds lines makes the file.
func edit(ts *testscript.TestScript, _ bool, args []string) {
	for _, change := range strings.Split("\n"+strings.TrimRight(ts.ReadFile(args[0]), "\n"), "\n--- ")[1:] {
		name, lines, _ := strings.Cut(change, "\n")
		var before, after string
		for line := range strings.Lines(lines + "\n") {
			if line[0] != '+' {
				before += line[1:]
			}
			if line[0] != '-' {
				after += line[1:]
			}
		}
		if before == "" {
			ts.Check(os.MkdirAll(filepath.Dir(ts.MkAbs(name)), 0o700))
			ts.Check(os.WriteFile(ts.MkAbs(name), nil, 0o600))
		}
		text := ts.ReadFile(name)
		if n := strings.Count(text, before); n != 1 {
			ts.Fatalf("%s holds this %d times:\n%s", name, n, before)
		}
		ts.Check(os.WriteFile(ts.MkAbs(name), []byte(strings.Replace(text, before, after, 1)), 0o600))
	}
}
