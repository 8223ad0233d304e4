package node

import (
	"path/filepath"
	"sync"

	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine"
)

// revocations keeps the names that this replica turns away in step with the released state.
type revocations struct {
	cluster.Revocations
	path   string
	seen   int  // names in the last catalog. They only grow
	pruned bool // of the names that an override has lost
	saving sync.WaitGroup
}

func (n *Node) loadRevocations(folder string) {
	n.revoked.path = filepath.Join(folder, "revoked")
	if err := n.revoked.Load(n.revoked.path); err != nil {
		n.log.Warn("cannot read which credentials are revoked, so that is unknown until this replica serves", "error", err)
	}
}

// followRevocations runs on the loop, after anything that may have released a command.
func (n *Node) followRevocations(catalog *machine.Catalog) {
	r := &n.revoked
	if catalog == nil {
		return
	}
	lost := false
	if !r.pruned && n.replica.Settled() {
		r.pruned, lost = true, r.KeepOnly(func(name string) bool { _, ok := catalog.Revoked[name]; return ok })
	}
	if lost {
		n.log.Warn("the cluster's history lacks a revocation that this replica had saved, so those credentials work again; see `rulebook status`")
	} else if len(catalog.Revoked) == r.seen {
		return
	}
	r.seen = len(catalog.Revoked)
	for name, revocation := range catalog.Revoked {
		if r.Add(name) {
			n.log.Info("revoked credentials", "name", name, "by", revocation.By, "index", revocation.Index)
		}
	}
	r.saving.Go(func() {
		if err := n.disk.Await(func() error { return r.Save(r.path) }); err != nil {
			n.log.Error("cannot save which credentials are revoked, so after a restart that is unknown until this replica serves", "error", err)
		}
	})
}

// Revocations returns the names that this replica knows to be revoked.
func (n *Node) Revocations() *cluster.Revocations { return &n.revoked.Revocations }
