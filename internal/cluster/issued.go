package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/rulebook/internal/durable"
)

// issuedFile, in the authority's folder, has a line for each name that NoteIssued was given.
// Credentials are issued offline, so no replica knows of a name until it connects.
const issuedFile = "issued"

// NoteIssued records in a cluster's folder that a name has credentials, wherever those are kept.
func NoteIssued(dir, name string) error {
	f, err := durable.Append(filepath.Join(dir, AuthorityFolder, issuedFile))
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(f, name)
	return errors.Join(err, durable.Sync(f), f.Close())
}

// WasIssued reports whether the folder of the cluster with an id has noted a name, or holds its credentials.
func WasIssued(dir, id, name string) (bool, error) {
	f, err := Load(filepath.Join(dir, FileName))
	if err != nil {
		return false, err
	}
	if f.ID != id {
		return false, fmt.Errorf("%s is the folder of another cluster", dir)
	}
	if c, err := LoadCredentials(filepath.Join(dir, name)); err == nil && c.Name == name && c.File.ID == id {
		return true, nil // whatever else there cannot be read
	}
	noted, err := os.ReadFile(filepath.Join(dir, AuthorityFolder, issuedFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	if slices.Contains(strings.Fields(string(noted)), name) {
		return true, nil
	}
	holders, err := findHolders(dir, f)
	return slices.ContainsFunc(holders, func(h holder) bool { return h.Name == name }), err
}
