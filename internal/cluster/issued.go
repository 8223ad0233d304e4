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
	"example.com/rulebook/internal/text"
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

// FellowOperators returns a folder of credentials, and those beside it that hold an operator's certificate of the same cluster.
func FellowOperators(folder string) []string {
	folders := []string{folder}
	own, err := LoadCredentials(folder)
	if err != nil {
		return folders
	}
	entries, _ := os.ReadDir(filepath.Join(folder, "..")) // which its holder need not be allowed to list
	for _, entry := range entries {
		other := filepath.Join(folder, "..", entry.Name())
		certificates, err := text.ReadCertificates(filepath.Join(other, CertificateFile))
		if err != nil || other == filepath.Clean(folder) {
			continue
		}
		if m, err := own.verify(certificates[0]); err == nil && m.Role == Operator {
			folders = append(folders, other)
		}
	}
	return folders
}

// revokedFile, in an operator's folder, has the names that NoteRevoked was given.
const revokedFile = "revoked"

// NoteRevoked records in an operator's folder that some names are revoked. Several processes may do so at once.
func NoteRevoked(folder string, names ...string) error {
	defer lockFolder(folder, true)()
	var noted Revocations
	if err := noted.Load(filepath.Join(folder, revokedFile)); err != nil {
		return err
	}
	for _, name := range names {
		noted.Add(name)
	}
	return noted.Save(filepath.Join(folder, revokedFile))
}

// NotedRevoked returns those names.
func NotedRevoked(folder string) ([]string, error) {
	var noted Revocations
	err := noted.Load(filepath.Join(folder, revokedFile))
	return noted.Saved(), err
}
