package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"example.com/rulebook/internal/durable"
)

// A caller is allowed more by a second certificate under its name, which cannot go where the first one lies.
// So the authority's folder keeps each caller's latest grant, lest a rotation renew only the first.

func grantFile(dir, name string) string { return filepath.Join(dir, AuthorityFolder, name+".grant") }

// NoteGrant records in a cluster's folder what a caller's latest credentials allow.
func NoteGrant(dir, name string, grant Grant) error {
	text, err := json.Marshal(grant)
	if err != nil {
		return err
	}
	return durable.OS.WriteFile(grantFile(dir, name), text, 0o600)
}

// checkGrants refuses if a caller's latest grant allows more than any folder here. Only the operator knows whether that one is meant to end.
func checkGrants(dir string, holders []holder) error {
	for _, h := range holders {
		text, err := os.ReadFile(grantFile(dir, h.Name))
		if h.Role != Caller || errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		var latest Grant
		if err := json.Unmarshal(text, &latest); err != nil {
			return fmt.Errorf("%s is damaged: %w", grantFile(dir, h.Name), err)
		}
		hasIt := func(other holder) bool { return other.Member == h.Member && other.grant.covers(latest) }
		if !slices.ContainsFunc(holders, hasIt) {
			return fmt.Errorf("nothing was changed, since %s was last issued credentials that allow more than those in %s. "+
				"To keep that permission, put their folder in its place. To end it, delete %s", h.Name, h.folder, grantFile(dir, h.Name))
		}
	}
	return nil
}

// covers reports whether g allows all that another grant does.
func (g Grant) covers(other Grant) bool {
	return (g.Archiver || !other.Archiver) &&
		!slices.ContainsFunc(other.Methods, func(method string) bool { return !g.MayCall(method) }) &&
		!slices.ContainsFunc(other.Reads, func(topic Topic) bool { return !g.MayRead(topic) })
}
