package machine

import (
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/kept"
	"example.com/rulebook/internal/machine/settings"
)

// Usage says how much the state holds.
type Usage struct {
	Layout  uint32 // the active one
	Records uint64 // in all
	// Unconverted of the records await the running pass, the stuck ones included. They are in the layout before, unless the pass KeepsLayout.
	Unconverted      uint64
	KeepsLayout      bool
	Bytes            uint64 // of keys and records
	Receipts         uint64
	ReceiptBytes     uint64         // in all
	LongReceiptBytes uint64         // of those, the long-lived receipts'
	Probation        protocol.Tally // so far, if the active version is on probation
}

// Layouts counts the records by layout.
func (u Usage) Layouts() map[uint32]uint64 {
	if u.KeepsLayout {
		return map[uint32]uint64{u.Layout: u.Records}
	}
	counts := map[uint32]uint64{u.Layout: u.Records - u.Unconverted}
	if u.Unconverted > 0 {
		counts[u.Layout-1] = u.Unconverted
	}
	return counts
}

// Quotas says how full each quota is under some limits.
func (u Usage) Quotas(l *settings.Limits) []status.Quota {
	return []status.Quota{
		{Name: status.Records, Used: int64(u.Bytes + settings.RecordOverhead*u.Records), Limit: l.StateBytes},
		{Name: status.Receipts, Used: int64(u.ReceiptBytes - u.LongReceiptBytes), Limit: l.ReceiptBytes},
		{Name: status.LongReceipts, Used: int64(u.LongReceiptBytes), Limit: l.LongReceiptBytes},
	}
}

// Size returns about how many bytes a snapshot of the state has, before it is compressed.
func (u Usage) Size() uint64 { return u.Bytes + u.ReceiptBytes }

// Uncompressed returns the bytes that the records and the receipts take in a snapshot, if nothing can be compressed.
func (u Usage) Uncompressed() int64 {
	const recordHeader, receiptIndex = 8, 16 // Size lacks the one, and a snapshot the other
	return int64(u.Size()+recordHeader*u.Records) - int64(receiptIndex*u.Receipts)
}

// Usage returns how much the state holds.
func (m *Machine) Usage() Usage {
	long := m.receipts.Bytes(kept.Long) - m.waived()
	return Usage{
		Layout:           m.catalog.Layout(),
		Records:          m.table.Len(),
		Unconverted:      m.unconverted(),
		KeepsLayout:      m.catalog.Migration != nil && m.catalog.Migration.From == m.catalog.Migration.To,
		Bytes:            m.table.Bytes(),
		Receipts:         m.receipts.Len(),
		ReceiptBytes:     m.receipts.Bytes(kept.Short) + long,
		LongReceiptBytes: long,
		Probation:        m.tally,
	}
}
