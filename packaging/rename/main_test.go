package main

import (
	"bytes"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
)

// The path is in two parts, so that a real renaming leaves it alone.
const newPath = "zone.example/" + "acme/ledger"

func TestRenameTouchesOnlyThePath(t *testing.T) {
	root := t.TempDir()
	check(t, os.CopyFS(root, fstest.MapFS{
		"go.mod":    {Data: []byte("module old.example/x\n")},
		"notes.md":  {Data: []byte("old.example/x/sdk, old.example/xy, old.example/x-ray, old.example/x")},
		"a.wasm":    {Data: []byte("\x00old.example/x/sdk")},
		".git/HEAD": {Data: []byte("old.example/x")},
	}))
	for _, bad := range []string{"", "ledger", "https://" + newPath, newPath + "/v2"} {
		if changed, err := rename(root, bad); err == nil || changed > 0 {
			t.Errorf("%q changed %d files, with error %v", bad, changed, err)
		}
	}
	changed, err := rename(root, newPath)
	check(t, err)
	notes, err := os.ReadFile(filepath.Join(root, "notes.md"))
	if want := newPath + "/sdk, old.example/xy, old.example/x-ray, " + newPath; changed != 2 || string(notes) != want {
		t.Errorf("it changed %d files, and the notes are %q (%v)", changed, notes, err)
	}
}

func TestTheRenamedRepositoryWorks(t *testing.T) {
	if testing.Short() {
		t.Skip("it compiles the whole repository again")
	}
	root := copyRepository(t)
	_, err := rename(root, newPath)
	check(t, err)
	run := func(folder string, command ...string) string {
		t.Helper()
		cmd := exec.Command(command[0], command[1:]...)
		cmd.Dir = folder
		output, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %v\n%s", command, err, output)
		}
		return string(output)
	}
	// That every import resolves shows in the list, at far less cost than a build of every test.
	if packages := run(root, "go", "list", "-deps", "-test", "-tags", "faults,mutants,qemu,tools", "./..."); !strings.Contains(packages, newPath+"/sdk\n") {
		t.Errorf("the packages are:\n%s", packages)
	}
	run(root, "go", "test", "./internal/proof/lint")

	// The program starts, and a project that it makes builds into a module that it accepts.
	rulebook, project := filepath.Join(t.TempDir(), "rulebook"), filepath.Join(t.TempDir(), "cafe")
	run(root, "go", "build", "-o", rulebook, "./cmd/rulebook")
	run(root, rulebook, "new", project)
	run(project, rulebook, "build", ".", "-o", "cafe.wasm")
	if manifest, err := os.ReadFile(filepath.Join(project, "go.mod")); !bytes.Contains(manifest, []byte("require "+newPath+" ")) {
		t.Errorf("the project's go.mod is %s (%v)", manifest, err)
	}
}

// copyRepository leaves out the git history, dev clusters and releases.
func copyRepository(t *testing.T) string {
	source, root := os.DirFS("../.."), t.TempDir()
	check(t, fs.WalkDir(source, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || name == ".":
			return err
		case entry.IsDir() && (entry.Name()[0] == '.' && name != ".ci" || name == "dist" || name == "bin"):
			return fs.SkipDir
		case entry.IsDir():
			return os.Mkdir(filepath.Join(root, name), 0o755)
		case name == ".git" || !entry.Type().IsRegular():
			return nil
		}
		data, err := fs.ReadFile(source, name)
		if err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(root, name), data, 0o644)
	}))
	return root
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
