package settings

import (
	"fmt"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/table"
)

// Limits bound what the state may hold and what a command may do. They are replicated,
// and all but the Quotas are fixed at genesis. A zero field takes its default.
type Limits struct {
	KeyBytes    int64 `json:"key_bytes"`    // at most 255, the default
	RecordBytes int64 `json:"record_bytes"` // at most 64 KiB, the default
	ArgsBytes   int64 `json:"args_bytes"`   // 64 KiB
	ReplyBytes  int64 `json:"reply_bytes"`  // at most 128 KiB, the default
	Touches     int64 `json:"touches"`      // records that one command may read or write, and so convert: 128
	// StateBytes bounds keys and records, with 32 bytes more for each: 16 GiB. It refuses
	// only commands that would add bytes, so deletes, sweeps and upgrades go on.
	StateBytes int64 `json:"state_bytes"`

	// A receipt that is kept for no more than ShortLife (6 minutes) counts against ReceiptBytes
	// (4 GiB, which is five minutes of 200,000 small replies a second). Others, up to LongLife
	// (25 hours), count against LongReceiptBytes (512 MiB), so they cannot crowd out the rest.
	ShortLife        int64 `json:"short_life_ns"`
	LongLife         int64 `json:"long_life_ns"`
	ReceiptBytes     int64 `json:"receipt_bytes"`
	LongReceiptBytes int64 `json:"long_receipt_bytes"`

	// A new module evicts the oldest staged ones if it needs their room.
	ModuleBytes   int64 `json:"module_bytes"`   // 16 MiB
	StagedModules int64 `json:"staged_modules"` // 8
	StagedBytes   int64 `json:"staged_bytes"`   // 64 MiB

	// A sweep step ends with the record that reaches either bound.
	SweepRecords int64 `json:"sweep_records"` // 4,096
	SweepFuel    int64 `json:"sweep_fuel"`    // 16 million

	DigestEvery int64 `json:"digest_every"` // 10,000 commands
}

// RecordOverhead is what a record counts against StateBytes beside its key and value.
const RecordOverhead = 32

// limit is one field of Limits, with its default and the most that a host supports.
type limit struct {
	name        string
	value       *int64
	usual, most int64
}

// each lists the limits of a format level, in the order of their encoding.
func (l *Limits) each(level int) []limit {
	const minute, hour = 60e9, 3600e9
	most := MostQuotasAt(level)
	return []limit{
		{"KeyBytes", &l.KeyBytes, table.MaxKey, table.MaxKey},
		{"RecordBytes", &l.RecordBytes, 64 << 10, 64 << 10},
		{"ArgsBytes", &l.ArgsBytes, 64 << 10, 1 << 20},
		{"ReplyBytes", &l.ReplyBytes, 128 << 10, 128 << 10},
		{"Touches", &l.Touches, 128, 1 << 16},
		{"StateBytes", &l.StateBytes, status.UsualRecords, most.Records},
		{"ShortLife", &l.ShortLife, 6 * minute, hour},
		{"LongLife", &l.LongLife, 25 * hour, 8 * 24 * hour},
		{"ReceiptBytes", &l.ReceiptBytes, status.UsualReceipts, most.Receipts},
		{"LongReceiptBytes", &l.LongReceiptBytes, status.UsualLongReceipts, most.LongReceipts},
		{"ModuleBytes", &l.ModuleBytes, 16 << 20, 64 << 20},
		{"StagedModules", &l.StagedModules, 8, 64},
		{"StagedBytes", &l.StagedBytes, 64 << 20, 1 << 30},
		{"SweepRecords", &l.SweepRecords, 4096, 1 << 16},
		{"SweepFuel", &l.SweepFuel, 16e6, 1e9},
		{"DigestEvery", &l.DigestEvery, 10_000, 1e9},
	}
}

// completeAt fills in the defaults and checks the rest, for a format level.
func (l *Limits) completeAt(level int) error {
	for _, f := range l.each(level) {
		if *f.value == 0 {
			*f.value = f.usual
		}
		if *f.value < 0 || *f.value > f.most {
			return fmt.Errorf("the limit %s is %d, and must be between 1 and %d", f.name, *f.value, f.most)
		}
	}
	return nil
}

// QuotaBytes returns what a stored entry counts against Limits.StateBytes.
func QuotaBytes(key []byte, valueBytes int) int64 {
	return int64(len(key)+valueBytes) + RecordOverhead
}
