package cluster

import (
	"encoding/json"
	"os"
	"path/filepath"

	"example.com/rulebook/internal/durable"
)

// observersFolder, in the authority's, has a file for each observer that was issued. No voter knows of one until it has connected.
const observersFolder = "observers"

// NoteObserver records in a cluster's folder where an observer is to run, wherever its credentials are kept.
func NoteObserver(dir string, observer Replica) error {
	folder := filepath.Join(dir, AuthorityFolder, observersFolder)
	if err := durable.OS.MakeFolder(folder); err != nil {
		return err
	}
	text, _ := json.Marshal(observer) // plain data cannot fail
	return durable.OS.WriteFile(filepath.Join(folder, observer.Name), text, 0o600)
}

// IssuedObservers returns those that the cluster's folder around some credentials has noted, or still holds.
// It passes over what it cannot read, since those credentials may lie anywhere.
func IssuedObservers(credentials string) (observers []Replica) {
	dir := filepath.Join(credentials, "..")
	own, unread := Load(filepath.Join(credentials, FileName))
	f, err := Load(filepath.Join(dir, FileName))
	if unread != nil || err != nil || f.ID != own.ID {
		return nil
	}
	notes := filepath.Join(dir, AuthorityFolder, observersFolder)
	entries, _ := os.ReadDir(notes)
	for _, entry := range entries {
		var o Replica
		if text, _ := os.ReadFile(filepath.Join(notes, entry.Name())); json.Unmarshal(text, &o) == nil && o.Validate() == nil {
			observers = append(observers, o)
		}
	}
	holders, _ := findHolders(dir, f)
	for _, h := range holders {
		if o, listed := h.file.Find(h.Name); listed && h.Role == Observer {
			observers = append(observers, o)
		}
	}
	return observers
}
