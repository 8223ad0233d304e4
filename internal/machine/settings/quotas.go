package settings

import (
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/kept"
	"example.com/rulebook/internal/machine/pages"
	"example.com/rulebook/internal/machine/refusal"
	"example.com/rulebook/internal/release"
)

// Quotas are the limits on how much the state holds, in bytes. A SetQuotas command changes them.
// A full quota refuses only the commands that would add to it, so lowering one discards nothing.
type Quotas struct {
	Records      int64 // Limits.StateBytes
	Receipts     int64 // Limits.ReceiptBytes
	LongReceipts int64 // Limits.LongReceiptBytes
}

// MostForUsualCrowds is the quota of records above which the table makes room for billions of keys.
const MostForUsualCrowds = 256 << 30

// MostQuotasAt returns the largest value of each quota at a format level. A host can address that much, and its memory may hold less.
func MostQuotasAt(level int) Quotas {
	// Records have one pool, and all receipts another. The rest of each is for overdrafts, indexes, gaps, and what views and undo logs hold.
	const records, receipts = pages.MaxBytes / 4, kept.MaxBytes / 8
	switch {
	case release.TebibyteOfRecords.At(level):
		return Quotas{records, receipts, receipts}
	case release.LargeQuotas.At(level):
		return Quotas{MostForUsualCrowds, receipts, receipts}
	}
	return Quotas{24 << 30, 12 << 30, 12 << 30}
}

// QuotasFor returns the largest quotas that fit a machine's memory, and a format level.
func QuotasFor(memory int64, level int) Quotas {
	records, receipts, long := status.QuotasFor(memory)
	most := MostQuotasAt(level)
	return Quotas{min(records, most.Records), min(receipts, most.Receipts), min(long, most.LongReceipts)}
}

// Limits returns the usual limits, with these quotas.
func (q Quotas) Limits() Limits {
	return Limits{StateBytes: q.Records, ReceiptBytes: q.Receipts, LongReceiptBytes: q.LongReceipts}
}

// Quotas returns the limits that are quotas.
func (l *Limits) Quotas() Quotas { return Quotas{l.StateBytes, l.ReceiptBytes, l.LongReceiptBytes} }

// Overdraft is the part of their quota, one in so many, by which receipts, or records that are converted, may exceed it.
const Overdraft = status.Overdraft

// ReceiptQuota returns the bytes that the receipts of a class may take.
func (s *Settings) ReceiptQuota(class kept.Class) int64 {
	if class == kept.Long {
		return Capped(s.Limits.LongReceiptBytes, s.Ceiling.LongReceipts)
	}
	return Capped(s.Limits.ReceiptBytes, s.Ceiling.Receipts)
}

// CeilingLowers reports whether the ceiling, and not the quota, bounds the receipts of a class.
func (s *Settings) CeilingLowers(class kept.Class) bool {
	if class == kept.Long {
		return s.ReceiptQuota(class) < s.Limits.LongReceiptBytes
	}
	return s.ReceiptQuota(class) < s.Limits.ReceiptBytes
}

// WithQuotas changes all the quotas in q that are not zero, or none of them.
func (s Settings) WithQuotas(q Quotas) (Settings, error) {
	limits, most := s.Limits, MostQuotasAt(s.Level)
	for _, f := range []struct {
		name        string
		limit       *int64
		value, most int64
	}{
		{"records", &limits.StateBytes, q.Records, most.Records},
		{"receipts", &limits.ReceiptBytes, q.Receipts, most.Receipts},
		{"long-lived receipts", &limits.LongReceiptBytes, q.LongReceipts, most.LongReceipts},
	} {
		if f.value < 0 || f.value > f.most {
			return s, refusal.New(protocol.BadQuota,
				"the quota of %s must be between 1 byte and %d GiB, not %d bytes; no quota was changed", f.name, f.most>>30, f.value)
		}
		if f.value > 0 {
			*f.limit = f.value
		}
	}
	s.Limits = limits
	return s, nil
}
