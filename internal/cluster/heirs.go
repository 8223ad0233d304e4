package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// PastNames is what a restored state knows of the old cluster's names.
type PastNames struct {
	Revoked, HasReceipts func(name string) bool
}

// AvoidRevoked follows Init for a cluster whose state comes from a backup. If operator or caller is revoked in that, its folder gets another name.
func AvoidRevoked(dir string, f File, past PastNames) error {
	if !exists(dir, AuthorityFolder) {
		return nil // a development cluster has no credentials
	}
	for _, r := range f.Replicas {
		if past.Revoked(r.Name) {
			return fmt.Errorf("the name %s was revoked before the backup was taken: give the replica another", r.Name)
		}
	}
	authority, err := LoadAuthority(filepath.Join(dir, AuthorityFolder))
	if err != nil {
		return err
	}
	for _, role := range []Role{Operator, Caller} {
		name := past.heirOf(role)
		if name == "" {
			return os.RemoveAll(filepath.Join(dir, string(role)))
		}
		c, err := authority.Issue(f, name, role)
		if err != nil {
			return err
		}
		if err := c.Save(filepath.Join(dir, string(role))); err != nil {
			return err
		}
	}
	return nil
}

// heirOf returns the first free name among those of the form operator-2. But a caller must keep its idempotency keys,
// so it succeeds the one of those names that has receipts. If several have, only the operator knows which is meant, and it returns "".
func (past PastNames) heirOf(role Role) string {
	names := []string{string(role)}
	for past.Revoked(names[len(names)-1]) {
		names = append(names, fmt.Sprint(role, "-", len(names)+1))
	}
	if role != Caller {
		return names[len(names)-1]
	}
	used := slices.DeleteFunc(names, func(name string) bool { return !past.HasReceipts(name) })
	if len(used) > 1 {
		return ""
	}
	heir := append(used, string(role))[0]
	for past.Revoked(heir) {
		heir = SuccessorOf(heir)
	}
	return heir
}
