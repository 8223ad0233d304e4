package cache

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// Program builds a package of the module in root, with flags for `go build`, and copies the program to dest.
// The go command links it again only if a source has changed.
func Program(dest, root, pkg string, flags ...string) error {
	path, unlock, err := entry("program", root, pkg, flags)
	if err != nil {
		return err
	}
	defer unlock()
	args := append([]string{"build", "-buildvcs=false", "-o", path}, flags...)
	if err := run(root, "go", append(args, pkg)...); err != nil {
		return err
	}
	// Another process copies it. A child that this one forked meanwhile would hold the copy open for writing, so it could not be run.
	return run(root, "cp", path, dest)
}

// Source returns a folder with the files of a commit of the repository in root. Nothing in it may be changed.
func Source(root, commit string) (string, error) {
	path, unlock, err := entry("source", commit)
	if err != nil {
		return "", err
	}
	defer unlock()
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	temp, err := os.MkdirTemp(folder, "unpacking-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(temp)
	archive := filepath.Join(temp, "source.tar")
	if err := run(root, "git", "archive", "--prefix=source/", "-o", archive, commit); err != nil {
		return "", err
	}
	if err := run(temp, "tar", "-xf", archive); err != nil {
		return "", err
	}
	return path, os.Rename(filepath.Join(temp, "source"), path)
}

func run(dir, program string, args ...string) error {
	cmd := exec.Command(program, args...)
	cmd.Dir = dir
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s %q: %w\n%s", program, args, err, output)
	}
	return nil
}
