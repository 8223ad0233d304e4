package machine

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/kept"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/release"
)

// The machine trusts the name on a command, which a replica took from its sender's
// certificate. It uses the name in three ways: the rules can read it, ids are
// private to it and its successors, and an operator can revoke it.

// Revocation says that a name is no longer accepted. It is permanent.
type Revocation struct {
	Name  string
	Index uint64 // later commands in that name are refused
	Time  int64
	By    string
}

// revocations are immutable, like the upgrades that hold them.
type revocations struct {
	byName map[string]Revocation
	sum    table.Sum // kept apart, so that only a revocation hashes them
}

func newRevocations(byName map[string]Revocation) revocations {
	r := revocations{byName: byName}
	if len(byName) > 0 {
		var e encoder
		r.encode(&e)
		r.sum = table.Hash(e, 0)
	}
	return r
}

func (r revocations) encode(e *encoder) {
	e.count(len(r.byName))
	for _, name := range slices.Sorted(maps.Keys(r.byName)) {
		one := r.byName[name]
		e.string(name)
		e.uint64(one.Index)
		e.int64(one.Time)
		e.string(one.By)
	}
}

func decodeRevocations(d *decoder) revocations {
	byName := map[string]Revocation{}
	for range d.count() {
		one := Revocation{Name: d.string(), Index: d.uint64(), Time: d.int64(), By: d.string()}
		byName[one.Name] = one
	}
	return newRevocations(byName)
}

// revoke cannot lock out every operator. Its sender is not revoked, or the command would
// have been refused, and may not revoke itself. So the last one to revoke is always left.
// An upgrade that was scheduled in the name lapses, since nothing may be done in it any more.
func (m *Machine) revoke(c *Command) {
	u := *m.upgrades
	if c.Name == c.By || c.Name == "" {
		m.refuse(protocol.CannotRevoke, "an operator cannot revoke its own credentials, since no operator might be left; use another operator's")
	} else if _, already := u.revoked.byName[c.Name]; !already {
		byName := map[string]Revocation{c.Name: {c.Name, m.receipt.Index, m.time, c.By}}
		maps.Copy(byName, u.revoked.byName)
		u.revoked = newRevocations(byName)
		if u.schedule.Pending() && u.schedule.By == c.Name {
			u.schedule = u.schedule.lapse(protocol.Revoked)
		}
		m.publish(u)
	}
}

// refuseRevoked answers a command in a revoked name, and reports whether it was one. This comes
// before looking for a resend, so even a replica that has yet to hear of it gives no receipt away.
func (u *upgrades) refuseRevoked(d *draft) bool {
	r, revoked := u.revoked.byName[string(d.by)]
	if revoked {
		d.receipt.refuse(protocol.Revoked, "the credentials of %s were revoked at index %d; ask an operator for new ones", r.Name, r.Index)
	}
	return revoked
}

// stemOf returns the name under which a sender's ids are kept: shop, for both shop and shop+2.
// So a revoked name's receipts must stay, and its stem may go on making more.
func (u *upgrades) stemOf(by []byte) []byte {
	if mark := bytes.IndexByte(by, protocol.SuccessorMark); mark > 0 && release.SuccessorsShareIDs.At(u.level) {
		return by[:mark]
	}
	return by
}

// HasReceipts reports whether any receipt or sequence is kept for a name, or for its successors.
func (m *Machine) HasReceipts(stem string) bool {
	var id ID
	owner := ownerOf([]byte(stem), m.seed)
	copy(id[:], owner[:])
	return m.receipts.Share(id)+m.receipts.ShortShare(id) > 0
}

// identify gives a draft that has an id its private id and its fingerprint, as if the stem of its sender's name had sent it.
func (w *worker) identify(d *draft) {
	stem := w.upgrades.stemOf(d.by)
	if len(stem) < len(d.by) {
		asSent := decoder{rest: d.request}
		asSent.bytes()
		d.request = slices.Concat(binary.AppendUvarint(nil, uint64(len(stem))), stem, asSent.all())
	}
	d.lookup.ID, d.fingerprint = w.privateID(d.ID, stem), w.fingerprint(d.Kind, d.request)
}

// privateIDOf is for inspection, between commands.
func (m *Machine) privateIDOf(c *Command) ID {
	return m.workers[0].privateID(c.ID, m.upgrades.stemOf([]byte(c.By)))
}

// privateID returns the id under which a sender's receipt is kept. Two senders that choose the
// same id get different ones, so neither can read the other's receipt, or take its id first.
// All of one sender's begin alike, which is how the set of receipts tells their owner.
func (w *worker) privateID(id ID, stem []byte) ID {
	w.buf = append(append(w.buf[:0], id[:]...), stem...)
	private, owner := bytesOf(table.Hash(w.buf, w.seed)), ownerOf(stem, w.seed)
	copy(private[:], owner[:])
	return private
}

func ownerOf(name []byte, seed uint64) [kept.OwnerBytes]byte {
	hash := bytesOf(table.Hash(name, seed))
	return [kept.OwnerBytes]byte(hash[:])
}
