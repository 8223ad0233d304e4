package machine

// Limits bound what the state may hold and what a command may do. They are
// fixed at genesis and replicated. A zero field takes its default.
type Limits struct {
	KeyBytes    int64 `json:"key_bytes"`    // at most 255, the default
	RecordBytes int64 `json:"record_bytes"` // at most 64 KiB, the default
	ArgsBytes   int64 `json:"args_bytes"`   // 64 KiB
	ReplyBytes  int64 `json:"reply_bytes"`  // at most 128 KiB, the default
	Writes      int64 `json:"writes"`       // records that one command may write: 1,024
	// StateBytes bounds keys and records together: 16 GiB. It refuses only
	// commands that would add bytes, so deletes, sweeps and upgrades go on.
	StateBytes int64 `json:"state_bytes"`

	// A receipt whose deadline is within ShortLife (10 minutes) counts against
	// ReceiptBytes (4 GiB, a minute of 500,000 commands a second and to spare).
	// Others, up to LongLife (25 hours), count against LongReceiptBytes (512 MiB).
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
	SweepFuel    int64 `json:"sweep_fuel"`

	DigestEvery int64 `json:"digest_every"` // 10,000 commands
}
