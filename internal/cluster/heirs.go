package cluster

import (
	"fmt"
	"path/filepath"
)

// PastNames is what a restored state knows of the old cluster's names.
type PastNames struct {
	Revoked, HasReceipts func(name string) bool
	Successors           bool // may call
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
		c, err := authority.Issue(f, past.heirOf(role), role)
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
// so it succeeds the last of those names that has receipts.
func (past PastNames) heirOf(role Role) string {
	name, used := string(role), string(role)
	for n := 2; past.Revoked(name); n++ {
		if name = fmt.Sprint(role, "-", n); past.HasReceipts(name) {
			used = name
		}
	}
	if role != Caller || !past.Successors {
		return name
	}
	for past.Revoked(used) {
		used = SuccessorOf(used)
	}
	return used
}
