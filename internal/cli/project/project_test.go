package project

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"testing"

	"example.com/rulebook/internal/build"
)

func write(t *testing.T, place string) string {
	t.Helper()
	folder := filepath.Join(t.TempDir(), place)
	if err := Write(folder, "cafe"); err != nil {
		t.Fatal(err)
	}
	return folder
}

func TestANewProjectPassesItsTest(t *testing.T) {
	t.Setenv("GOPROXY", "off") // its libraries are among ours, in the same versions
	// A flag such as -trimpath would have its libraries compiled again.
	test := exec.Command("go", "test", "./...")
	test.Dir = write(t, "cafe")
	if output, err := test.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s\nIf the kit lacks a package, add it to rulebook.Sources or to libraries.", err, output)
	}
}

func TestTheKitHasAllThatTheClientImports(t *testing.T) {
	t.Setenv("GOPROXY", "off")
	list := exec.Command("go", "list", "-deps", "example.com/rulebook/client")
	list.Dir = write(t, "cafe")
	if output, err := list.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s\nAdd what is missing to rulebook.Sources or to libraries.", err, output)
	}
}

func TestTwoPlacesBuildTheSameModuleWithNothingDownloaded(t *testing.T) {
	t.Setenv("GOPROXY", "off")
	t.Setenv("GOMODCACHE", t.TempDir())
	here, err := build.Module(t.Context(), write(t, "cafe"))
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv("GOCACHE", t.TempDir()) // or the second would be put together from the first's parts
	if there, err := build.Module(t.Context(), write(t, "some other/place")); err != nil || !bytes.Equal(here, there) {
		t.Errorf("another folder gave another module, or %v", err)
	}
}

func TestNames(t *testing.T) {
	for folder, want := range map[string]string{"/srv/cafe": "cafe", "My Gift-Cards 2": "my_gift_cards", "2027": "rules", "/": "rules"} {
		if got := Name(folder); got != want {
			t.Errorf("Name(%q) = %q, want %q", folder, got, want)
		}
	}
}
