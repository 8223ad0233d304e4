package machine

import "fmt"

// Outcome says what became of a command.
type Outcome uint8

// The outcomes.
const (
	OK       Outcome = iota
	Declined         // the rules said no; their writes were discarded
	Failed           // the rules trapped or met a limit; their writes were discarded
	Refused          // it was ordered but had no effect, and no receipt is kept
	Expired          // it was ordered after its deadline; an earlier copy may have run
)

var outcomeNames = [...]string{"ok", "declined", "failed", "refused", "expired"}

func (o Outcome) String() string {
	if o > Expired {
		return fmt.Sprintf("outcome %d", uint8(o))
	}
	return outcomeNames[o]
}

// Receipt is the answer to a command. A resend takes an index of its own, but
// gets the first receipt, with the first index, version and time.
type Receipt struct {
	Index uint64
	// Version was active at Index. An activation names the version that it replaced.
	Version   uint32
	Time      int64
	Outcome   Outcome
	Reason    string // the rules' reason, or a fixed code
	Detail    string // for people, when Refused or Expired
	Retryable bool   // the same command may succeed later
	Reply     []byte
}

func (r *Receipt) refuse(reason, format string, args ...any) {
	r.Outcome, r.Reason, r.Detail = Refused, reason, fmt.Sprintf(format, args...)
}

func (r *Receipt) refuseForNow(reason, format string, args ...any) {
	r.refuse(reason, format, args...)
	r.Retryable = true
}

// Reasons for refusing any command with an id.
const (
	IDReused       = "id_reused"        // the id was used for another command
	DeadlineTooFar = "deadline_too_far" // beyond Limits.LongLife
	ReceiptsFull   = "receipts_full"    // retryable
)

// DeadlinePassed is the reason of every Expired receipt.
const DeadlinePassed = "deadline_passed"

// Reasons for refusing a Call.
const (
	UnknownMethod = "unknown_method"
	BadArguments  = "bad_arguments"
	TooLarge      = "too_large"    // the arguments, or a staged module
	RecordStuck   = "record_stuck" // retryable, after a repair
	StateFull     = "state_full"   // retryable, after deletes
)

// Reasons for which the machine fails a Call. The sandbox has others.
const (
	BadKey         = "bad_key" // empty, or beyond Limits.KeyBytes
	RecordTooLarge = "record_too_large"
	ReplyTooLarge  = "reply_too_large"
	TooManyRecords = "too_many_records"
)

// Reasons for refusing a step of an upgrade.
const (
	BadChunk          = "bad_chunk" // it does not fit the module; or, Failed, the whole does not match its hash
	NotStaged         = "not_staged"
	UnknownVoter      = "unknown_voter"
	NotReady          = "not_ready"      // retryable: no majority has compiled it yet
	ModuleRefused     = "module_refused" // a majority refuses it, or is unable to run it
	WrongPredecessor  = "wrong_predecessor"
	WrongRules        = "wrong_rules"        // the module has another name
	WrongLayout       = "wrong_layout"       // it skips or lowers a layout
	RecordChanged     = "record_changed"     // the same layout with another record type
	MissingConversion = "missing_conversion" // none, or from another record type
	ArgumentsChanged  = "arguments_changed"
	MigrationRunning  = "migration_running" // retryable
	NothingToRepair   = "nothing_to_repair"
	CannotRollBack    = "cannot_roll_back"
	AlreadyScheduled  = "already_scheduled"
	NothingScheduled  = "nothing_scheduled"
	NoMigration       = "no_migration"
)

// Halt says that this host cannot apply a command. The commands before Index
// are applied, and nothing from Index on.
type Halt struct {
	Index uint64
	Cause error
}

func (h *Halt) Error() string { return fmt.Sprintf("halted before index %d: %v", h.Index, h.Cause) }

func (h *Halt) Unwrap() error { return h.Cause }
