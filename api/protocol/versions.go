package protocol

import (
	"fmt"
	"time"
)

// Version is a module and the range of indexes that it ruled, as callers see them.
type Version struct {
	Number      uint32    `json:"version"`
	Name        string    `json:"name"`
	Label       string    `json:"label"`
	Layout      uint32    `json:"layout"`
	Module      string    `json:"module"` // its SHA-256
	Size        uint32    `json:"size"`
	First       uint64    `json:"first_index"`
	Last        uint64    `json:"last_index"`            // 0 while it is active
	ActivatedAt time.Time `json:"activated_at,omitzero"` // zero for version 1
	By          string    `json:"by"`
	Repair      bool      `json:"repair"`
	// Migrated is the index at which the migration that it started or repaired ended, or 0.
	Migrated uint64 `json:"migrated_index"`
	// Rehearsal is what came of its rehearsal, in a line. It is empty if there was none.
	Rehearsal string `json:"rehearsal"`
	// Why is "genesis", "upgrade", "repair", "schedule", "rollback" or "probation".
	Why       string    `json:"why"`
	Restores  uint32    `json:"restores,omitempty"` // the version whose rules it brought back
	Probation Probation `json:"probation,omitzero"`
	// Unproven says that it has yet to pass its probation, which runs, or would begin again if a probation brought its rules back.
	Unproven bool `json:"unproven,omitempty"`
}

// Why says what brought a version about.
type Why string

// The causes.
const (
	ByGenesis   Why = "genesis"
	ByUpgrade   Why = "upgrade"
	ByRepair    Why = "repair"
	BySchedule  Why = "schedule"
	ByRollback  Why = "rollback"
	ByProbation Why = "probation" // the version before failed its own
)

// Terms are those of a probation: of a version's first Window calls, at most Allowed
// may fail. Only calls that ran count, so resends and refusals do not. Zero means no probation.
type Terms struct {
	Window  uint32 `json:"window"`
	Allowed uint32 `json:"allowed"`
}

// UsualTerms allow 1% of 10,000 calls to fail. The machine never assumes them: a command names its own.
var UsualTerms = Terms{Window: 10_000, Allowed: 100}

// Lenient reports whether the terms allow a greater share of calls to fail than the usual ones.
func (t Terms) Lenient() bool {
	return uint64(t.Allowed)*uint64(UsualTerms.Window) > uint64(UsualTerms.Allowed)*uint64(t.Window)
}

// Tally counts the calls that have run in a probation, and those of them that failed.
type Tally struct {
	Calls    uint32 `json:"calls"`
	Failures uint32 `json:"failures"`
}

// Verdict says what came of a probation. It is empty if there was none.
type Verdict string

// The verdicts.
const (
	ProbationRunning   Verdict = "running"
	ProbationPassed    Verdict = "passed"
	ProbationFailed    Verdict = "failed"
	ProbationOverruled Verdict = "overruled" // it failed, and an operator chose to go on
	ProbationCutShort  Verdict = "cut short" // another version came first
)

// Probation is a version's trial by its first calls.
type Probation struct {
	Verdict Verdict `json:"verdict"`
	Terms
	Tally // in a list of versions, zero until the verdict
	// ExpectedRises names the methods in which the operator announced more declined or failed calls, with commas between them.
	ExpectedRises string `json:"expected_rises,omitempty"`
	Jump          Jump   `json:"jump,omitzero"` // if that is why it failed, or is inconclusive
	// Inconclusive says that it has passed a limit, but that one untrusted caller or an old flaw may be why. The version then stays, with an alarm.
	Inconclusive bool   `json:"inconclusive,omitempty"`
	TrippedBy    string `json:"tripped_by,omitempty"` // the sender of the call that passed the limit
	// Discounted is how many of the calls proved nothing when it was cut short, since it was inconclusive, or one untrusted caller had sent them.
	Discounted uint32 `json:"-"`
}

// NoWayBack says that the active version could not return after an upgrade, and why. Such an upgrade can have no probation.
func NoWayBack(active uint32, reason string) string {
	return fmt.Sprintf("neither a failed probation nor a rollback could bring back version %d, since that would be refused as an upgrade (%s)", active, reason)
}

// A Moment is a place in a cluster's log.
type Moment struct {
	Index   uint64 `json:"index"`
	Time    int64  `json:"time"`    // as logged, in nanoseconds
	Version uint32 `json:"version"` // that was active
}
