package machine

import (
	"slices"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/kept"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
)

// A revoked name's long-lived receipts must stay, since a successor may resend its calls. From level 5 they take no room from other callers.
// Nor does whatever any other name holds beyond half of either quota of receipts.
// The quota may then be exceeded by that much, and the ceiling keeps it within the voters' disks and memory.

// hoarders returns the owners of the names that were revoked so lately that they may still have receipts.
func (m *Machine) hoarders() (owners []command.ID) {
	c := m.catalog
	const rounding = int64(3 * time.Minute) // of a receipt's end, with its grace
	for name, r := range c.Revoked {
		if m.time-r.Time > c.Limits.LongLife+rounding {
			continue
		}
		var id command.ID
		*(*[kept.OwnerBytes]byte)(id[:]) = ownerOf(c.StemOf([]byte(name)), m.seed)
		if !slices.Contains(owners, id) {
			owners = append(owners, id)
		}
	}
	return owners
}

// hoarded returns the bytes that some owners hold, beside what is waived of their sequences.
func (m *Machine) hoarded(owners []command.ID) (bytes uint64) {
	for _, id := range owners {
		bytes += m.receipts.Share(id) - m.receipts.Margin([kept.OwnerBytes]byte(id[:]))
	}
	return bytes
}

// largestShare returns the most that any owner but those holds of the quota.
func (m *Machine) largestShare(but []command.ID) (most uint64) {
	for id := range m.receipts.Owners {
		share, owner := m.receipts.Share(id), [kept.OwnerBytes]byte(id[:])
		if share <= most || slices.Contains(but, command.ID(id)) {
			continue
		}
		for name := range m.catalog.Revoked {
			if ownerOf([]byte(name), m.seed) == owner {
				share -= m.receipts.Margin(owner) // which is waived
				break
			}
		}
		most = max(most, share)
	}
	return most
}

// hasRoomBesideHoards is for a long-lived receipt that the quota has no room for.
// A hoarder's successor gains nothing from its own stem's receipts, or it would have no bound. Below level 6, it gains nothing at all.
func (m *Machine) hasRoomBesideHoards(private command.ID) bool {
	c := m.catalog
	if !release.HoardsGiveWay.At(c.Level) {
		return false
	}
	owners, quota := m.hoarders(), c.Limits.LongReceiptBytes
	clear(private[kept.OwnerBytes:])
	if at := slices.Index(owners, private); at >= 0 {
		if !release.SuccessorsKeepTheirRoom.At(c.Level) {
			return false
		}
		owners = slices.Delete(owners, at, at+1)
	}
	room := quota + int64(m.hoarded(owners))
	if own := m.receipts.Share(private); int64(own) < quota/2 {
		room += beyondHalf(m.largestShare(owners), quota)
	}
	return int64(m.receipts.Bytes(kept.Long)-m.waived()) < settings.Capped(room, c.Ceiling.LongReceipts)
}

// mayBorrow is for a short-lived receipt that the quota has no room for. That quota is large, so the memory is borrowed from the records'.
func (m *Machine) mayBorrow(private command.ID) bool {
	c := m.catalog
	quota := c.Limits.ReceiptBytes
	if !release.HoardsGiveWay.At(c.Level) || int64(m.receipts.ShortShare(private)) >= quota/2 {
		return false
	}
	loan := min(beyondHalf(m.receipts.LargestShortShare(), quota), status.LargestLoan(quota, m.room()))
	return int64(m.receipts.Bytes(kept.Short)) < settings.Capped(quota+loan, c.Ceiling.Receipts)
}

// beyondHalf returns how much of a quota's second half a share takes.
func beyondHalf(share uint64, quota int64) int64 { return max(min(int64(share), quota)-quota/2, 0) }
