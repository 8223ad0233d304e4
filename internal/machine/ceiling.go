package machine

import (
	"fmt"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/kept"
	"example.com/rulebook/internal/release"
)

// A Ceiling holds the state below its quotas, while the voters are short of disk or memory. The leader sets it and lifts it,
// with a SetCeiling command, and the quotas that an operator chose stay as they are. A part that is zero bounds nothing.
type Ceiling struct {
	Quotas
	// NewRecords is lower than Records. Beyond it no call may add to the number of records, and a sweep that adds bytes
	// pauses. That leaves the rest of the room to calls that only lengthen a record, such as charges.
	NewRecords int64
}

// Parts returns each of its numbers.
func (c *Ceiling) Parts() [4]*int64 {
	return [...]*int64{&c.NewRecords, &c.Records, &c.Receipts, &c.LongReceipts}
}

// Cap returns the quotas, with their limits as low as the ceiling has them.
func (c Ceiling) Cap(quotas []status.Quota) []status.Quota {
	records, receipts, long := status.Each(quotas)
	records.Limit, receipts.Limit, long.Limit = capped(records.Limit, c.Records), capped(receipts.Limit, c.Receipts), capped(long.Limit, c.LongReceipts)
	return []status.Quota{records, receipts, long}
}

func (e *encoder) ceiling(c Ceiling) {
	for _, part := range c.Parts() {
		e.int64(*part)
	}
}

func (d *decoder) ceiling() (c Ceiling) {
	for _, part := range c.Parts() {
		*part = d.int64()
	}
	return c
}

func (m *Machine) setCeiling(c Ceiling) {
	u := *m.upgrades
	if !release.DiskCeiling.At(u.level) {
		m.refuse(protocol.WrongLevel, "a ceiling needs format level %d, and the cluster is at level %d", release.DiskCeiling, u.level)
		return
	}
	u.ceiling = c
	m.publish(u)
	m.resumeIfRoom()
}

// resumeIfRoom resumes a sweep that the ceiling has paused, once both that and the quota leave room.
func (m *Machine) resumeIfRoom() {
	u := *m.upgrades
	if g := u.migration; g != nil && g.AwaitsRoom && m.room()+u.overdraft(u.ceiling.NewRecords) > 0 {
		u.pause(false)
		m.publish(u)
	}
}

// capped lowers a quota to one part of a ceiling.
func capped(quota, part int64) int64 {
	if part <= 0 {
		return quota
	}
	return min(quota, part)
}

// withheld returns how much of the records' quota the ceiling keeps from a call.
func (u *upgrades) withheld(addsRecords bool) int64 {
	most := capped(u.limits.StateBytes, u.ceiling.Records)
	if addsRecords {
		most = capped(most, u.ceiling.NewRecords)
	}
	return u.limits.StateBytes - most
}

// overdraft returns by how much conversions may exceed the records' quota, under one part of the ceiling. It may be negative.
func (u *upgrades) overdraft(part int64) int64 {
	quota := u.limits.StateBytes
	return capped(quota+quota/Overdraft, part) - quota
}

// UnderCeiling is the detail of every refusal that is the ceiling's, and not a quota's.
const UnderCeiling = "the voters' memory or disks have no room for what the call would add; try again once they have. `rulebook status` says how much they need"

// refuseReceipt gives some advice, unless a higher quota would not help.
func (u *upgrades) refuseReceipt(r *Receipt, class kept.Class, advice string, args ...any) {
	if r.refuseForNow(protocol.ReceiptsFull, advice, args...); u.quota(class) < [...]int64{kept.Short: u.limits.ReceiptBytes, kept.Long: u.limits.LongReceiptBytes}[class] {
		r.Detail = UnderCeiling
	}
}

// whyFull explains to a call that its writes do not fit.
func (u *upgrades) whyFull(addsRecords bool) string {
	if u.withheld(addsRecords) > 0 {
		return UnderCeiling
	}
	return fmt.Sprintf("the records have reached their limit of %d bytes; delete some first", u.limits.StateBytes)
}

// whyOverdrawn explains to a call that its conversions do not fit.
func (u *upgrades) whyOverdrawn() string {
	if u.overdraft(u.ceiling.Records) < u.overdraft(0) {
		return UnderCeiling
	}
	return fmt.Sprintf("the timers, jobs or conversions that are due would take the records too far past their limit of %d bytes; have an operator raise the quota", u.limits.StateBytes)
}
