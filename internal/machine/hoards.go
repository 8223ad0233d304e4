package machine

import (
	"slices"
	"time"

	"example.com/rulebook/internal/machine/kept"
	"example.com/rulebook/internal/release"
)

// A revoked name's long-lived receipts must stay, since a successor may resend its calls. From level 5 they take no room from other callers.
// The quota may then be exceeded by that much, and the ceiling keeps it within the voters' disks and memory.

// hoarders returns the owners of the names that were revoked so lately that they may still have receipts.
func (m *Machine) hoarders() (owners []ID) {
	u := m.upgrades
	if !release.HoardsGiveWay.At(u.level) {
		return nil
	}
	const rounding = int64(3 * time.Minute) // of a receipt's end, with its grace
	for name, r := range u.revoked.byName {
		if m.time-r.Time > u.limits.LongLife+rounding {
			continue
		}
		var id ID
		*(*[kept.OwnerBytes]byte)(id[:]) = ownerOf(u.stemOf([]byte(name)), m.seed)
		if !slices.Contains(owners, id) {
			owners = append(owners, id)
		}
	}
	return owners
}

// hoarded returns the bytes that some owners hold, beside what is waived of their sequences.
func (m *Machine) hoarded(owners []ID) (bytes uint64) {
	for _, id := range owners {
		bytes += m.receipts.Share(id) - m.receipts.Margin([kept.OwnerBytes]byte(id[:]))
	}
	return bytes
}

// hasRoomBesideHoards is for a long-lived receipt that the quota has no room for. A hoarder's successor gains nothing, or it would have no bound.
func (m *Machine) hasRoomBesideHoards(private ID) bool {
	u, owners := m.upgrades, m.hoarders()
	if clear(private[kept.OwnerBytes:]); owners == nil || slices.Contains(owners, private) {
		return false
	}
	held := int64(m.receipts.Bytes(kept.Long) - m.waived())
	return held < capped(u.limits.LongReceiptBytes+int64(m.hoarded(owners)), u.ceiling.LongReceipts)
}
