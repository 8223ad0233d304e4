package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/durable"
)

// Voters returns the file's list of them, with the addresses that this copy has.
func (f File) Voters() voters.List {
	l := voters.List{Revision: f.Revision}
	for _, r := range f.Replicas {
		l.Members = append(l.Members, voters.Member(r))
	}
	return l
}

// FirstVoters returns the list that the cluster began with.
func (f File) FirstVoters() voters.List {
	l := voters.List{Members: f.Voters().Members[:f.Founders()]}
	for i := range l.Members {
		l.Members[i].Stage = voters.Voter
	}
	return l
}

// Following returns the file with a list of voters, if that is later than its own.
func (f File) Following(l voters.List) File {
	if !l.After(f.Revision) {
		return f
	}
	return f.Adopting(l)
}

// Adopting returns the file with a list of voters, whatever its revision. A member never changes
// its addresses, so the file keeps those that it has, which may lead through a proxy. It drops any observer that is in a member's way.
func (f File) Adopting(l voters.List) File {
	f.Founded, f.Revision, f.Replicas = f.Founders(), l.Revision, slices.Clone(f.Replicas)
	for i := len(l.Members); i < len(f.Replicas); i++ {
		f.Replicas[i].Stage = voters.Removed // an override has lost its admission
	}
	for i, m := range l.Members {
		switch {
		case i == len(f.Replicas):
			f.Replicas = append(f.Replicas, Replica(m))
		case f.Replicas[i].Name != m.Name:
			f.Replicas[i] = Replica(m)
		default:
			f.Replicas[i].Stage = m.Stage
		}
	}
	f.Observers = slices.DeleteFunc(slices.Clone(f.Observers), func(o Replica) bool { return slices.ContainsFunc(f.Replicas, o.givesWayTo) })
	return f
}

// givesWayTo reports whether a member has taken an observer's name, or one of its ports.
func (r Replica) givesWayTo(m Replica) bool {
	taken := func(address string) bool {
		return m.Stage != voters.Removed && (address == m.Client || address == m.Peer)
	}
	return strings.EqualFold(r.Name, m.Name) || taken(r.Client) || taken(r.Peer)
}

// FollowSaved brings the cluster file at path up to date with the list of a cluster that serves, if there is a file there.
func FollowSaved(path, id string, l voters.List) error {
	f, err := Load(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && (f.ID != id || !l.Replaces(f.Revision)) {
		return nil
	} else if err != nil {
		return err
	}
	return f.Adopting(l).Save(path)
}

// FollowInClients is FollowSaved for each caller's and operator's folder in a cluster's. Replicas keep their own lists.
func FollowInClients(dir, id string, l voters.List) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		folder := filepath.Join(dir, entry.Name())
		if c, unreadable := LoadCredentials(folder); unreadable == nil && !c.Role.IsReplica() {
			err = errors.Join(err, FollowSaved(filepath.Join(folder, FileName), id, l))
		}
	}
	return err
}

// SaveSealed is Save with a checksum, for a copy that nobody edits. Load ignores the checksum.
func (f File) SaveSealed(path string) error {
	return f.saveAs(path, sealedFile{f, f.checksum()})
}

// LoadSealed is Load, but fails if the file does not match its checksum. Release 1.1.0 wrote none.
func LoadSealed(path string) (File, error) {
	f, err := Load(path)
	if err != nil {
		return f, err
	}
	var sealed sealedFile
	data, err := os.ReadFile(path)
	if err == nil && (json.Unmarshal(data, &sealed) != nil || sealed.Checksum != "" && sealed.Checksum != sealed.checksum()) {
		err = fmt.Errorf("%s is damaged: it does not match its checksum", path)
	}
	return sealed.File, err
}

type sealedFile struct {
	File
	Checksum string `json:"checksum"`
}

func (f File) checksum() string {
	text, _ := json.Marshal(f.Voters()) // plain data cannot fail
	return durable.Checksum(text)
}
