package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// The names in a cluster's folder. A credentials folder holds FileName and the
// three files; a replica's also holds DataFolder.
const (
	AuthorityFile   = "ca.pem"
	CertificateFile = "cert.pem"
	KeyFile         = "key.pem"
	AuthorityFolder = "authority"
	DataFolder      = "data"
	// RestoredFile says which state a restored cluster began with.
	RestoredFile = "restored.json"
	// FirstStateFile stands in for the first disks of a cluster that starts on empty volumes.
	FirstStateFile = "first-state"
)

// Init lays out a new cluster in dir, which must be empty or absent:
//
//	cluster.json
//	authority/           the key that admits members
//	operator/, caller/   a credentials folder for each role
//	NAME/                a credentials folder for each replica
//
// The caller then creates each replica's first disk in DataDir, or else one FirstStateFile for them all.
// A cluster that is restored has the Lineage of the old one.
func Init(dir string, f File, former ...string) error {
	if err := f.Validate(); err != nil {
		return err
	}
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(entries) > 0 {
		return fmt.Errorf("%s is not empty, and nothing in it was changed: choose a new folder", dir)
	}
	authority, err := NewAuthority(f.ID, former...)
	if err != nil {
		return err
	}
	if err := authority.Save(filepath.Join(dir, AuthorityFolder)); err != nil {
		return err
	}
	members := []Member{{string(Operator), Operator}, {string(Caller), Caller}}
	for _, r := range f.Replicas {
		members = append(members, Member{r.Name, Voter})
	}
	for _, m := range members {
		c, err := authority.Issue(f, m.Name, m.Role)
		if err != nil {
			return err
		}
		if err := c.Save(filepath.Join(dir, m.Name)); err != nil {
			return err
		}
	}
	return f.Save(filepath.Join(dir, FileName))
}

// ListFrontDoor adds an observer to the copies of the cluster file in dir that
// clients use, so that they send commands to it too.
func ListFrontDoor(dir string, observer Replica) error {
	for _, role := range []Role{Caller, Operator} {
		path := filepath.Join(dir, string(role), FileName)
		f, err := Load(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		if err := f.With(observer).Save(path); err != nil {
			return err
		}
	}
	return nil
}

// DataDir returns where a replica's disk lies in a cluster's folder.
func DataDir(dir, replica string) string { return filepath.Join(dir, replica, DataFolder) }
