package machine

import (
	"bytes"
	"encoding/binary"
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/kept"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/outcomes"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/machine/table"
)

// The machine trusts the name on a command, which a replica took from its sender's
// certificate. It uses the name in three ways: the rules can read it, ids are
// private to it and its successors, and an operator can revoke it.

// HasReceipts reports whether any receipt or sequence is kept for a name, or for its successors.
func (m *Machine) HasReceipts(stem string) bool {
	var id command.ID
	owner := ownerOf([]byte(stem), m.seed)
	copy(id[:], owner[:])
	return m.receipts.Share(id)+m.receipts.ShortShare(id) > 0
}

// A sender is what follows from the name on a command, under some catalog.
type sender struct {
	name, stem []byte
	catalog    *lifecycle.Catalog
	owner      [kept.OwnerBytes]byte
	caller     outcomes.Caller
}

// senderOf returns a sender that is valid until it is next called. Commands come in parcels, so the name is often the last one.
func (w *worker) senderOf(name []byte) *sender {
	s := &w.sender
	if s.catalog != w.catalog || !bytes.Equal(s.name, name) {
		s.name, s.catalog = append(s.name[:0], name...), w.catalog
		s.stem = w.catalog.StemOf(s.name)
		s.owner, s.caller = ownerOf(s.stem, w.seed), w.callerOf(name)
	}
	return s
}

// identify gives a draft that has an id its private id and its fingerprint, as if the stem of its sender's name had sent it.
func (w *worker) identify(d *draft) {
	s := w.senderOf(d.By)
	if stem := s.stem; len(stem) < len(d.By) {
		asSent := codec.Decoder{Rest: d.Request}
		asSent.Bytes()
		d.Request = slices.Concat(binary.AppendUvarint(nil, uint64(len(stem))), stem, asSent.All())
	}
	d.lookup.ID, d.fingerprint = w.privateID(d.ID, s.stem, s.owner), w.fingerprint(d.Kind, d.Request)
}

// privateIDOf is for inspection, between commands.
func (m *Machine) privateIDOf(c *command.Command) command.ID {
	stem := m.catalog.StemOf([]byte(c.By))
	return m.workers[0].privateID(c.ID, stem, ownerOf(stem, m.seed))
}

// privateID returns the id under which a sender's receipt is kept. Two senders that choose the
// same id get different ones, so neither can read the other's receipt, or take its id first.
// All of one sender's begin alike, which is how the set of receipts tells their owner.
func (w *worker) privateID(id command.ID, stem []byte, owner [kept.OwnerBytes]byte) command.ID {
	w.buf = append(append(w.buf[:0], id[:]...), stem...)
	private := bytesOf(table.Hash(w.buf, w.seed))
	copy(private[:], owner[:])
	return private
}

func ownerOf(name []byte, seed uint64) [kept.OwnerBytes]byte {
	hash := bytesOf(table.Hash(name, seed))
	return [kept.OwnerBytes]byte(hash[:])
}

// refuseSender answers a command that its sender, or an observer on its way, may not send, and reports whether it was one.
// This comes before looking for a resend, so even a replica that has yet to hear of a revocation gives no receipt away.
// If an observer is at fault, the sender may be innocent, and can try another way.
func (d *draft) refuseSender(s *settings.Settings) bool {
	if len(s.Revoked) == 0 && len(d.Stamps) == 0 {
		return false
	}
	if r, revoked := s.Revoked[string(d.By)]; revoked {
		d.receipt.refuse(protocol.Revoked, "the credentials of %s were revoked at index %d; ask an operator for new ones", r.Name, r.Index)
		return true
	}
	if len(d.Stamps) == 0 {
		return false
	}
	for observer := range command.Stamps(d.Stamps) {
		if r, revoked := s.Revoked[string(observer)]; revoked {
			d.receipt.refuseForNow(protocol.RelayRevoked,
				"the command came through observer %s, which was revoked at index %d; try another replica", r.Name, r.Index)
			return true
		}
	}
	isPing := d.Kind == command.KindPing
	leavesNoTrace := isPing && d.ID == command.ID{}
	if leavesNoTrace || s.MayRelay(d.By, d.Method, isPing) {
		return false
	}
	d.receipt.refuseForNow(protocol.NotRelayed,
		"observers may not pass on this %v for %.64q; send it to a voter, or have an operator run `rulebook relays`", d.Kind, d.By)
	return true
}
