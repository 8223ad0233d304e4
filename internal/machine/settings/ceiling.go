package settings

import (
	"fmt"
	"math"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/refusal"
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
	records.Limit, receipts.Limit, long.Limit = Capped(records.Limit, c.Records), Capped(receipts.Limit, c.Receipts), Capped(long.Limit, c.LongReceipts)
	return []status.Quota{records, receipts, long}
}

// Capped lowers a quota to one part of a ceiling.
func Capped(quota, part int64) int64 {
	if part <= 0 {
		return quota
	}
	return min(quota, part)
}

// Withheld returns how much of the records' quota the ceiling keeps from a call.
func (s *Settings) Withheld(addsRecords bool) int64 {
	most := Capped(s.Limits.StateBytes, s.Ceiling.Records)
	if addsRecords {
		most = Capped(most, s.Ceiling.NewRecords)
	}
	return s.Limits.StateBytes - most
}

// Overdraft returns by how much conversions may exceed the records' quota, under one part of the ceiling. It may be negative.
func (s *Settings) Overdraft(part int64) int64 {
	quota := s.Limits.StateBytes
	return Capped(quota+quota/Overdraft, part) - quota
}

// NoRoom is the room that a call needs if it adds no bytes. Such a call runs however full the state is.
const NoRoom = math.MinInt64

// RoomToConvert is the room that conversions need to add so many bytes, under one part of the ceiling. Below level 3, nothing bounds them.
func (s *Settings) RoomToConvert(growth, ceiling int64) int64 {
	if growth <= 0 || !release.BoundedConversions.At(s.Level) {
		return NoRoom
	}
	return growth - s.Overdraft(ceiling)
}

// UnderCeiling is the detail of every refusal that is the ceiling's, and not a quota's.
const UnderCeiling = "the voters' memory or disks have no room for what the call would add; try again once they have. `rulebook status` says how much they need"

// WhyFull explains to a call that its writes do not fit.
func (s *Settings) WhyFull(addsRecords bool) string {
	if s.Withheld(addsRecords) > 0 {
		return UnderCeiling
	}
	return fmt.Sprintf("the records have reached their limit of %d bytes; delete some first", s.Limits.StateBytes)
}

// WhyOverdrawn explains to a call that its conversions do not fit.
func (s *Settings) WhyOverdrawn() string {
	if s.Overdraft(s.Ceiling.Records) < s.Overdraft(0) {
		return UnderCeiling
	}
	return fmt.Sprintf("the timers, jobs or conversions that are due would take the records too far past their limit of %d bytes; have an operator raise the quota", s.Limits.StateBytes)
}

// WithCeiling replaces the ceiling.
func (s Settings) WithCeiling(c Ceiling) (Settings, error) {
	if !release.DiskCeiling.At(s.Level) {
		return s, refusal.New(protocol.WrongLevel, "a ceiling needs format level %d, and the cluster is at level %d", release.DiskCeiling, s.Level)
	}
	s.Ceiling = c
	return s, nil
}

// Encode writes what DecodeCeiling reads.
func (c Ceiling) Encode(e *codec.Encoder) {
	for _, part := range c.Parts() {
		e.Int64(*part)
	}
}

// DecodeCeiling reads what Encode wrote.
func DecodeCeiling(d *codec.Decoder) (c Ceiling) {
	for _, part := range c.Parts() {
		*part = d.Int64()
	}
	return c
}
