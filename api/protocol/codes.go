// Package protocol holds what the state machine and its callers must agree on:
// why a command is refused, how modules and states are hashed, and how versions
// come and go. All of it is replicated or sent to clients, so no value may change.
//
// Package api adds the codes of refusals that are made at a replica's port.
package protocol

// Reasons why a replica does not serve a command. All are retryable, there or at another.
const (
	Halted     = "halted"
	Joining    = "joining"
	NoMajority = "no_majority"
	Overloaded = "overloaded"
	Stopping   = "stopping"
)

// MemoryFull refuses a call that could add to a state which nearly fills a voter's memory. It is retryable, but every replica says the same.
const MemoryFull = "memory_full"

// DiskFull refuses every call while the log is about to fill the disks of a majority. It is retryable in the same way.
const DiskFull = "disk_full"

// Reasons for refusing any command with an id.
const (
	IDReused       = "id_reused"        // the id was used for another command
	DeadlineTooFar = "deadline_too_far" // further ahead than any receipt is kept
	OutOfSequence  = "out_of_sequence"  // the call has run already, or one before it has not
	ReceiptsFull   = "receipts_full"    // retryable
)

// Reasons that concern credentials.
const (
	Revoked      = "revoked"       // the sender's credentials were revoked
	RelayRevoked = "relay_revoked" // those of an observer that passed the command on were
	NotRelayed   = "not_relayed"   // retryable at a voter: observers may not pass the command on
	BadRelays    = "bad_relays"    // the list of what they may pass on is malformed
	CannotRevoke = "cannot_revoke" // they are the sender's own, or a voter's
)

// BadQuota refuses a quota that no host could hold.
const BadQuota = "bad_quota"

// BadPatience refuses a patience with silent voters that is too short.
const BadPatience = "bad_patience"

// WrongLevel refuses a format level that is lower than the cluster's, or that a replica may not support.
const WrongLevel = "wrong_level"

// SuccessorMark is the sign in a caller's name such as shop+2. Names that are alike up to that sign share their commands' ids.
const SuccessorMark = '+'

// NoRelays is the entry in the list of relays that allows nothing. It is a new cluster's whole list.
const NoRelays = "-"

// TooManyArchives ends a replica's reason for having no room, if it ignores the archive that was reported on.
const TooManyArchives = "archives already, so retire one, or use another name"

// NotAnExporter refuses to take or to give the notes of a Kafka topic, since the sender is not known to export it.
const NotAnExporter = "not_an_exporter"

// EarlierTopics stands for the Kafka topics of which a cluster could keep no note. From format level 5 on it is always found.
// Its note is the logged time through which there may be one, in nanoseconds: the present if the cluster was raised to that level, and otherwise 0.
const EarlierTopics = "*"

// VotersChanged refuses a list of voters that does not follow the present one. It is retryable.
const VotersChanged = "voters_changed"

// DeadlinePassed is the reason of every expired receipt.
const DeadlinePassed = "deadline_passed"

// Reasons for refusing a call.
const (
	UnknownMethod = "unknown_method"
	BadArguments  = "bad_arguments"
	TooLarge      = "too_large"    // the arguments, or a staged module
	RecordStuck   = "record_stuck" // retryable, after a repair
	CatchingUp    = "catching_up"  // retryable: a key has more overdue timers than one call may run, or its batch has replaced all that one may
	StateFull     = "state_full"   // retryable, after deletes
	Skipped       = "skipped"      // its arguments are too bulky to run, and its sequence goes on without it
	KeyCollides   = "key_collides" // too many stored keys hash like a new one
)

// Reasons for which the machine fails a call. The sandbox has others.
const (
	BadKey         = "bad_key" // empty, or too long
	RecordTooLarge = "record_too_large"
	ReplyTooLarge  = "reply_too_large"
	NoParentRow    = "no_parent_row" // it left a list or a timer on a key that lacks the row which owns it
	TooManyRecords = "too_many_records"
	TooManyEvents  = "too_many_events"
)

// Reasons for refusing a job, the dropping of kept rows, and a wake.
const (
	UnknownJob   = "unknown_job"
	UnknownTable = "unknown_table"
	TimersPaused = "timers_paused" // retryable
)

// Reasons for refusing a step of an upgrade.
const (
	BadChunk          = "bad_chunk" // it does not fit the module; or the whole does not match its hash
	NotStaged         = "not_staged"
	UnknownVoter      = "unknown_voter"
	NotReady          = "not_ready"      // retryable: no majority has compiled it yet
	ModuleRefused     = "module_refused" // a majority refuses it, or is unable to run it
	WrongPredecessor  = "wrong_predecessor"
	WrongRules        = "wrong_rules"        // the module has another name
	WrongLayout       = "wrong_layout"       // it skips or lowers a layout
	RecordChanged     = "record_changed"     // the same layout with another record type
	MissingConversion = "missing_conversion" // none, or from another record type
	SheetMissing      = "sheet_missing"      // the module lacks the rows of a sheet that has some now
	ArgumentsChanged  = "arguments_changed"
	MigrationRunning  = "migration_running" // retryable
	NothingToRepair   = "nothing_to_repair"
	RepairNeeded      = "repair_needed"
	CannotRollBack    = "cannot_roll_back"
	AlreadyScheduled  = "already_scheduled"
	ScheduleVoided    = "schedule_voided"
	TimePassed        = "time_passed" // a schedule reached the log at or after its own time
	NothingScheduled  = "nothing_scheduled"
	NoMigration       = "no_migration"
)
