// Rename changes the module's path, in every file that names it. Run it at the top of the repository:
//
//	go run ./packaging/rename github.com/OWNER/rulebook
package main

import (
	"bytes"
	"fmt"
	"go/format"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"golang.org/x/mod/modfile"
	"golang.org/x/mod/module"
)

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Fatal("usage: go run ./packaging/rename NEW/MODULE/PATH")
	}
	changed, err := rename(".", os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("Changed %d files. Run `go test ./...`, and commit them.\n", changed)
}

// rename works out every change before it writes any.
func rename(root, to string) (changed int, err error) {
	if err := module.CheckPath(to); err != nil {
		return 0, fmt.Errorf("nothing was changed: %w", err)
	}
	if _, major, _ := module.SplitPathVersion(to); major != "" {
		return 0, fmt.Errorf("nothing was changed: give a path that does not end in %s, since projects require this module at v0.0.0", major)
	}
	manifest, err := os.ReadFile(filepath.Join(root, "go.mod"))
	if err != nil {
		return 0, fmt.Errorf("run this at the top of the repository: %w", err)
	}
	// A longer name that merely begins with the path is another module's.
	from := regexp.MustCompile(regexp.QuoteMeta(modfile.ModulePath(manifest)) + `([^\w-]|$)`)
	edits := map[string][]byte{}
	err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (entry.Name() == ".git" || entry.Name() == "dist"):
			return fs.SkipDir
		case !entry.Type().IsRegular():
			return nil
		}
		text, err := os.ReadFile(path)
		// A binary file, such as a compiled module among the fixtures, must keep its bytes.
		if err != nil || bytes.IndexByte(text, 0) >= 0 || !from.Match(text) {
			return err
		}
		text = from.ReplaceAll(text, []byte(to+"${1}"))
		if strings.HasSuffix(path, ".go") {
			if text, err = format.Source(text); err != nil { // the imports may now sort differently
				return fmt.Errorf("nothing was changed: %s: %w", path, err)
			}
		}
		edits[path] = text
		return nil
	})
	if err != nil {
		return 0, err
	}
	for path, text := range edits {
		if err := os.WriteFile(path, text, 0o644); err != nil {
			return changed, err
		}
		changed++
	}
	return changed, nil
}
