// Package project writes a new rules project: the example, its test, and a copy of all
// that they and their callers import from this repository.
//
// The copy, called the kit, is the source that this binary was built from. So a project
// needs no checkout, and its tests run on the same state machine as the cluster.
package project

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"example.com/rulebook"
)

const example = "sdk/example"

// libraries are the modules that the test kit needs, and then the client. Rules themselves need none.
var libraries = []string{
	"github.com/klauspost/compress", "github.com/klauspost/cpuid/v2", "github.com/tetratelabs/wazero", "github.com/zeebo/xxh3", "golang.org/x/sys",
	"golang.org/x/net", "golang.org/x/sync", "golang.org/x/text", "google.golang.org/genproto/googleapis/rpc", "google.golang.org/grpc", "google.golang.org/protobuf",
}

const readme = `# %s

Rules for Rulebook. They are in main.go, and ` + "`go doc -all example.com/rulebook/sdk`" + ` explains them.

    go test                  runs them in the real sandbox
    rulebook dev --rules .   starts a cluster on this machine
    rulebook upgrade .       replaces the rules of a running cluster

Programs that call the rules import example.com/rulebook/client. In this module they can as it is, and in another after:

    go mod edit -replace example.com/rulebook=PATH/TO/kit && go mod tidy

The folder kit is Rulebook's SDK, test kit and client. Commit it, and do not edit it.
For a newer one, run ` + "`rulebook new`" + ` elsewhere, and take its kit and the versions in its go.mod.
`

// Write fills an empty folder with a project whose rules have the given name.
func Write(folder, name string) error {
	files, err := files(name)
	if err != nil {
		return err
	}
	for file, text := range files {
		file = filepath.Join(folder, filepath.FromSlash(file))
		if err := errors.Join(os.MkdirAll(filepath.Dir(file), 0o755), os.WriteFile(file, []byte(text), 0o644)); err != nil {
			return err
		}
	}
	return nil
}

// Name makes a name for rules out of their folder's.
func Name(folder string) string {
	const longest = 40
	name := strings.Join(regexp.MustCompile(`[a-z][a-z0-9]*`).FindAllString(strings.ToLower(filepath.Base(folder)), -1), "_")
	if name == "" || len(name) > longest {
		return "rules"
	}
	return name
}

// files returns the text of each of a project's files.
func files(name string) (map[string]string, error) {
	files := map[string]string{"README.md": fmt.Sprintf(readme, name), ".gitignore": "/.rulebook/\n"}
	err := fs.WalkDir(rulebook.Sources, ".", func(file string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		text, err := rulebook.Sources.ReadFile(file)
		switch {
		case path.Dir(file) == example:
			files[path.Base(file)] = strings.NewReplacer(`"bank"`, strconv.Quote(name), "// Example is", "// This is").Replace(string(text))
		case file == "go.sum":
			files[file] = linesAbout(libraries, string(text))
		case file == "go.mod":
			needs := fmt.Sprintf("\n\n%s\nrequire (\n%s)\n", linesAbout([]string{"go"}, string(text)), indirect(linesAbout(libraries, string(text))))
			files["kit/go.mod"] = "module example.com/rulebook" + strings.ReplaceAll(needs, " // indirect", "")
			files[file] = "module example.com/rules/" + name + needs + "\nrequire example.com/rulebook v0.0.0\n\nreplace example.com/rulebook => ./kit\n"
		case !strings.HasSuffix(file, "_test.go"):
			files["kit/"+file] = string(text)
		}
		return err
	})
	return files, err
}

// linesAbout returns the lines of a go.mod or go.sum that begin with one of some words.
func linesAbout(words []string, text string) (found string) {
	for line := range strings.Lines(text) {
		if first, _, _ := strings.Cut(strings.TrimSpace(line), " "); slices.Contains(words, first) {
			found += line
		}
	}
	return found
}

func indirect(requirements string) string {
	return strings.ReplaceAll(strings.ReplaceAll(requirements, " // indirect", ""), "\n", " // indirect\n")
}
