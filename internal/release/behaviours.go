package release

// A Behaviour is something that depends on the format level. Its value is the first level that has it.
//
// Code asks for a behaviour by name, as in release.WideFingerprints.At(level), and compares no levels itself.
// What a level lacks stays in the code for as long as that level is read, since its logs must replay as they ran.
type Behaviour int

// At reports whether a level has the behaviour.
func (b Behaviour) At(level int) bool { return level >= int(b) }

// Level 2.
const (
	// VotersInState keeps the list of voters in the state, and lets it change. Before, they were fixed for life.
	VotersInState Behaviour = 2
)

// Level 3: voters and observers.
const (
	// SignedVoters keeps an operator's signed order for each promotion and removal.
	SignedVoters Behaviour = 3
	// ExplicitRelays keeps the entry `*` in the list of relays, and lets `-` allow nothing. An empty list is then an unset one.
	ExplicitRelays Behaviour = 3
)

// Level 3: receipts and quotas.
const (
	// WideFingerprints keeps eight bytes of a command's hash in its receipt, and not four.
	WideFingerprints Behaviour = 3
	// CanonicalResends knows a resend however its arguments are spelt.
	CanonicalResends Behaviour = 3
	// ReceiptGrace lets a command ask that its receipt stay for a minute after its kept_until.
	ReceiptGrace Behaviour = 3
	// ReceiptOverdraft lets a caller that holds little of the quota of short receipts overdraw it.
	ReceiptOverdraft Behaviour = 3
	// WaivedSequences counts a revoked name's sequences only at the memory that they take.
	WaivedSequences Behaviour = 3
	// BoundedConversions lets conversions take the records only an eighth beyond their quota.
	BoundedConversions Behaviour = 3
)

// Level 3: upgrades.
const (
	// RollbackSkipsRepeats has a rollback pass over earlier versions of the active module.
	RollbackSkipsRepeats Behaviour = 3
	// RepairKeepsPause leaves a paused sweep paused after a repair.
	RepairKeepsPause Behaviour = 3
	// DroppedRepairHolds converts no record after a repair is rolled back, until another repair.
	DroppedRepairHolds Behaviour = 3
	// SuspectConversions asks for a repair while a failed probation holds a migration.
	SuspectConversions Behaviour = 3
	// ReplaceableStuckRecords lets a call delete or replace a stuck record that it has not read.
	ReplaceableStuckRecords Behaviour = 3
	// NoScheduleBehindMigration refuses to schedule a change of layout while a migration runs.
	NoScheduleBehindMigration Behaviour = 3
	// ScheduleAwaitsVotes has a schedule that is due wait for votes that are still to come.
	ScheduleAwaitsVotes Behaviour = 3
	// LateRepairUpgrades turns a scheduled repair whose migration has ended into a plain upgrade.
	LateRepairUpgrades Behaviour = 3
)

// Level 3: the sandbox.
const (
	// BulkyArgumentsRefused blames the caller, and not the rules, if large arguments leave a call too little memory or fuel.
	BulkyArgumentsRefused Behaviour = 3
	// ReadableRecords places a large record without spare capacity, and stores none that could not be read again.
	ReadableRecords Behaviour = 3
)

// Level 4: the sandbox.
const (
	// EngineDetours has the meter replace the instructions that the engine's compiler can get wrong.
	EngineDetours Behaviour = 4
	// HostLevel2 lets a module with tables, timers, jobs, events or sheets become a version.
	HostLevel2 Behaviour = 4
	// RaiseForgetsRefusals has a raise of the level unstage the modules that some voter has refused, and none is ready for.
	RaiseForgetsRefusals Behaviour = 4
)

// Level 4: voters.
const (
	// PatienceInState keeps, in the state, how long a voter may be silent before it is excused. Before, silence alone excuses none.
	PatienceInState Behaviour = 4
	// RemovedLearnersKnown remembers which removed members never voted. Before, each counts as a removed voter.
	RemovedLearnersKnown Behaviour = 4
)

// Level 4: entries.
const (
	// Entries lets a key own rows of several tables, kept rows and timers, and adds jobs, wakes and events.
	Entries Behaviour = 4
)

// Level 4: upgrades.
const (
	// ProbationNeedsAWayBack refuses a probation for rules that keep the layout and make a method read-only, since it could undo nothing.
	ProbationNeedsAWayBack Behaviour = 4
	// ProbationComparesMethods counts how each method's calls end, and fails a probation if a share of declined or failed ones jumps.
	ProbationComparesMethods Behaviour = 4
)

// Level 4: quotas.
const (
	// LargeQuotas lets the quota of records reach 256 GiB, and those of receipts 128 GiB. Before, they end at 24 and 12.
	LargeQuotas Behaviour = 4
	// DiskCeiling lets the leader hold the state below its quotas, while the disks are short of room.
	DiskCeiling Behaviour = 4
)

// Level 5: observers.
const (
	// RaiseClosesRelays has a raise of the level turn a list of relays that was never set, and so allows every call, into one that allows none.
	RaiseClosesRelays Behaviour = 5
)

// Level 5: callers.
const (
	// SuccessorsShareIDs keeps the receipts and sequences of a name such as shop+2 with those of shop. Before, no replica takes a call in such a name.
	SuccessorsShareIDs Behaviour = 5
)

// Level 5: voters.
const (
	// RemovalsAreCalledOff lets the leader make a leaver a voter again. An operator's command of an earlier release would take that for success.
	RemovalsAreCalledOff Behaviour = 5
)

// Level 5: steps.
const (
	// StepsKeepTheirPlaces has a repair replace only the code of outstanding steps. Before, it also moves them to its own version, which can reorder them.
	StepsKeepTheirPlaces Behaviour = 5
	// WritesAwaitConversions lets a call get rid of a stuck entry only if that leaves nothing which its conversion could make, and then whatever the entry holds.
	WritesAwaitConversions Behaviour = 5
	// AnswersRestOnStoredSteps refuses any call whose steps have no room. Before, it is answered from steps that are then dropped, unless it writes their keys.
	AnswersRestOnStoredSteps Behaviour = 5
	// PassesCountAsCatchingUp bounds the fuel of one call's jobs and conversions, with that of its timers.
	PassesCountAsCatchingUp Behaviour = 5
	// QuotaResumesSweep has a change of the quota resume a sweep that awaits room, as a change of the ceiling does.
	QuotaResumesSweep Behaviour = 5
	// ListsOwnTheirKeptRows deletes a list's kept rows when it is emptied.
	ListsOwnTheirKeptRows Behaviour = 5
	// KeptRowsCountApart gives a key's kept rows a limit of their own. Before, they take room from its other rows.
	KeptRowsCountApart Behaviour = 5
	// DroppedTablesAreReused gives the id of a table that has been dropped to the next rows that are kept.
	DroppedTablesAreReused Behaviour = 5
	// TimersCheckTheirKeys fails a call that sets a timer under a key which could not be stored.
	TimersCheckTheirKeys Behaviour = 5
	// RepairsSpareLaterPasses keeps a scheduled repair from a job that began after it was scheduled.
	RepairsSpareLaterPasses Behaviour = 5
	// SchedulesKeepTheirTime dates a scheduled version, and its conversion, at the set time. Before, they have that of the next command.
	SchedulesKeepTheirTime Behaviour = 5
	// DroppedRepairHoldsSteps holds the timers and the job that a repair took over, if it is rolled back. Before, they keep its code.
	DroppedRepairHoldsSteps Behaviour = 5
	// ProbationLeavesJobs keeps a failed probation from pausing a job or a drop, and the resuming of one from overruling that probation.
	ProbationLeavesJobs Behaviour = 5
	// RollbacksKeepTheirVerdicts leaves a version failed if its probation rolled it back. Before, resuming a sweep with its module overrules that too.
	RollbacksKeepTheirVerdicts Behaviour = 5
	// JobsMarkFailures notes in an entry each job that has failed for it, and lets an operator retry the job there.
	JobsMarkFailures Behaviour = 5
)

// Level 5: memory.
const (
	// BatchesHaveAnAllowance refuses the calls of a batch that has replaced 64 MiB of records, since every replica must keep those until it is final.
	BatchesHaveAnAllowance Behaviour = 5
)

// Level 5: archives and topics.
const (
	// Outlets keeps each archive's place, and a note of each Kafka topic, in the state. Before, each replica remembers the archives for itself.
	// It also has snapshots carry the hashes by which an earlier history's archive is checked.
	Outlets Behaviour = 5
)

// Level 5: files of calls.
const (
	// Claims lets a ping tie an id to a number, as a file's key is tied to its calls. Before, it only asks for a position.
	Claims Behaviour = 5
	// AnswersOutlastSnapshots has a snapshot carry the latest answers of each sequence, outside its digest.
	AnswersOutlastSnapshots Behaviour = 5
)

// Level 5: quotas.
const (
	// HoardsGiveWay keeps a revoked name's long-lived receipts from counting against other callers, and any name's receipts beyond half of their quota.
	HoardsGiveWay Behaviour = 5
	// CeilingTakesPrecautions has the ceiling keep room for overwrites and for an absent archiver. Before, that could have stopped writes in mid-roll.
	CeilingTakesPrecautions Behaviour = 5
)

// Level 5: upgrades.
const (
	// WithdrawnVotesAreAwaited has an activation wait for a voter that is compiling again. Before, that voter counts as incapable.
	WithdrawnVotesAreAwaited Behaviour = 5
	// SchedulesAreSpared refuses an activation or a rollback that would void a schedule, unless the command says that it may.
	SchedulesAreSpared Behaviour = 5
	// OnlyNewFailuresCount keeps a probation from counting a failure that the earlier rules have too.
	OnlyNewFailuresCount Behaviour = 5
	// ProbationOutlastsUpgrades takes a version that has not passed its probation for no measure of the next, and tries it again if it returns.
	ProbationOutlastsUpgrades Behaviour = 5
)

// Level 6: topics.
const (
	// TopicsKeepTheirExporters takes notes of a Kafka topic only from its first exporter, or from those that an operator names. Before, any reader's count.
	TopicsKeepTheirExporters Behaviour = 6
)

// Level 6: quotas.
const (
	// SuccessorsKeepTheirRoom gives a revoked name's successor the same room for long-lived receipts as any caller. Before, it has only the overdraft.
	SuccessorsKeepTheirRoom Behaviour = 6
	// TebibyteOfRecords lets the quota of records reach 1 TiB. Before, it ends at 256 GiB.
	TebibyteOfRecords Behaviour = 6
)

// Level 6: upgrades.
const (
	// ProbationJudgesCallers lets no untrusted caller decide a probation alone, and keeps a list of the trusted ones. Before, a shadow judges the rows.
	ProbationJudgesCallers Behaviour = 6
	// SchedulesAwaitWithdrawnVotes has a schedule that is due wait for a voter that is compiling again. Before, that voter counts as incapable.
	SchedulesAwaitWithdrawnVotes Behaviour = 6
)

// Level 6: voters.
const (
	// ManyVoters lets a cluster have 255 voters in its life. Before, it can have 63.
	ManyVoters Behaviour = 6
)

// Level 6: archives.
const (
	// SignedArchives keeps the moment of the raise in the state. A reader with credentials requires an archive to be signed from there on.
	SignedArchives Behaviour = 6
)

// Level 6: snapshots.
const (
	// SnapshotsHaveLexicons lets a snapshot's file code its records by their common words. Before, all its blocks are in s2.
	SnapshotsHaveLexicons Behaviour = 6
)

// Level 7: imports.
const (
	// OldRowsAreImported lets the registry hold the type of old rows that came with an import. Before, a version must have had their layout.
	OldRowsAreImported Behaviour = 7
)

// Level 7: upgrades.
const (
	// NoCallerLacksAPast has a probation measure a caller with few earlier calls by the others' failures. Before, it may be allowed almost none.
	NoCallerLacksAPast Behaviour = 7
	// WritesHaveRooms gives each party its own room in a probation's list of writes, afresh. Before, anyone could fill the list, for later ones too.
	WritesHaveRooms Behaviour = 7
)
