package clients

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"example.com/rulebook/internal/durable"
)

// Write puts the package in a folder, which may hold other files. It replaces those that an earlier run wrote there,
// and removes those of them that it no longer needs. If a file of someone else's is in the way, it changes nothing.
func (p *Package) Write(dir string) error {
	list := ".rulebook-" + p.Language
	names := slices.Sorted(maps.Keys(p.files))
	for _, name := range append(names, list) {
		if _, err := readOurs(filepath.Join(dir, name)); err != nil {
			return fmt.Errorf("%w, so nothing was written: choose another folder", err)
		}
	}
	listed, err := readOurs(filepath.Join(dir, list))
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := writeFile(filepath.Join(dir, name), p.files[name]); err != nil {
			return err
		}
	}
	for name := range strings.Lines(string(listed)) {
		name = strings.TrimSpace(name)
		if _, needed := p.files[name]; !needed && filepath.IsLocal(name) {
			if err := removeOurs(dir, name); err != nil {
				return err
			}
		}
	}
	return writeFile(filepath.Join(dir, list), fmt.Appendf(nil, "# %s. These files are its own:\n%s\n", mark, strings.Join(names, "\n")))
}

// readOurs returns nothing for a file that is absent, and an error for one that this package did not write.
func readOurs(path string) ([]byte, error) {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if info.Mode().IsRegular() {
		content, err := os.ReadFile(path)
		if err != nil || bytes.Contains(content[:min(len(content), 200)], []byte(mark)) {
			return content, err
		}
	}
	return nil, fmt.Errorf("%s is in the way, and `rulebook client` did not write it", path)
}

func writeFile(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return durable.OS.WriteFile(path, content, 0o644)
}

// removeOurs removes a file unless someone has put their own in its place, and then the folders that this leaves empty.
func removeOurs(dir, name string) error {
	if content, _ := readOurs(filepath.Join(dir, name)); content == nil {
		return nil
	}
	if err := os.Remove(filepath.Join(dir, name)); err != nil {
		return err
	}
	for folder := filepath.Dir(name); folder != "."; folder = filepath.Dir(folder) {
		syscall.Rmdir(filepath.Join(dir, folder)) // It fails for one that holds anything.
	}
	return nil
}
