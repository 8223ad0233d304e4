package node

import (
	"crypto/x509"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"

	"example.com/rulebook/api/status"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine/lifecycle"
)

// revocations keeps the names that this replica turns away in step with the released state.
type revocations struct {
	cluster.Revocations
	path   string
	seen   int                      // names in the last catalog. They only grow
	pruned bool                     // of the names that an override has lost
	lost   atomic.Pointer[[]string] // those names
	saving sync.WaitGroup
}

func (n *Node) loadRevocations(folder string) {
	n.revoked.path = filepath.Join(folder, "revoked")
	if err := n.revoked.Load(n.revoked.path); err != nil {
		n.log.Warn("cannot read which credentials are revoked, so that is unknown until this replica serves", "error", err)
	}
}

// followRevocations runs on the loop, after anything that may have released a command.
func (n *Node) followRevocations(catalog *lifecycle.Catalog) {
	r := &n.revoked
	if catalog == nil {
		return
	}
	var lost []string
	if !r.pruned && n.replica.Settled() {
		r.pruned, lost = true, r.KeepOnly(func(name string) bool { _, ok := catalog.Revoked[name]; return ok })
	}
	if len(lost) > 0 {
		r.lost.Store(new(lost))
		n.log.Warn("the cluster's history lacks a revocation that this replica had saved, so those credentials work again; see `rulebook status`", "names", lost)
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
		n.saveUntilDone("cannot save which credentials are revoked, so after a restart that is unknown until this replica serves", func() error { return r.Save(r.path) })
	})
}

// Revocations returns the names that this replica knows to be revoked.
func (n *Node) Revocations() *cluster.Revocations { return &n.revoked.Revocations }

// describeLostRevocations raises an alarm for each, until it is repeated or the replica restarts.
func (n *Node) describeLostRevocations(s *status.Status, catalog *lifecycle.Catalog) {
	if lost := n.revoked.lost.Load(); lost != nil {
		for _, name := range *lost {
			if _, repeated := catalog.Revoked[name]; !repeated {
				s.Alarms = append(s.Alarms, fmt.Sprintf("an override has lost the revocation of %s, whose credentials work again: run `rulebook revoke %[1]s`", name))
			}
		}
	}
}

// describeOrders says who signed the state's orders, whose signatures were checked before they were logged.
// It raises an alarm for a promotion that a revocation has made void. One that a rotation has voided lives on in the voter's certificate.
func (n *Node) describeOrders(s *status.Status, catalog *lifecycle.Catalog) {
	if n.credentials != nil {
		s.RemovedWithKeys = n.credentials.RemovedWithKeys(catalog.Voters, catalog.NeverVoted)
		s.Unremovable = n.credentials.Unremovable(catalog.Voters, catalog.NeverVoted)
	}
	for _, o := range catalog.Voters.Orders {
		certificate, err := x509.ParseCertificate(o.Certificate)
		if err != nil {
			continue // in development, nobody signs
		}
		by := certificate.Subject.CommonName
		s.Orders = append(s.Orders, status.Order{Step: o.Step, Name: o.Name, Era: o.Era, By: by})
		if _, revoked := catalog.Revoked[by]; !revoked || o.Step != voters.Promote || s.State != status.Serving || n.credentials == nil {
			continue
		}
		if _, err := n.credentials.Signer(o); err == nil {
			s.Alarms = append(s.Alarms, fmt.Sprintf("the promotion of %s was signed by %s, who is revoked, so a voter that missed it may not believe it. "+
				"To sign it anew, run `rulebook voters --dir DIR`, and then `rulebook revoke %[2]s` again", o.Name, by))
		}
	}
}
