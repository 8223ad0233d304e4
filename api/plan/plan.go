// Package plan describes what an upgrade would do, as a rehearsal found it.
//
// Each replica that rehearsed reports a [Plan] of its own. [Judge] merges them
// into one, and says what blocks the upgrade.
package plan

import (
	"encoding/json"
	"math/big"
	"time"

	"example.com/rulebook/api/protocol"
)

// Plan is what an upgrade would do.
type Plan struct {
	Active Rules `json:"active"`
	Next   Rules `json:"next"`
	Repair bool  `json:"repair"`
	// Waits is set if the activation would have to wait for the running migration.
	Waits bool `json:"waits"`
	// NoWayBack says why the active rules could not return, although the layout stays.
	NoWayBack string `json:"no_way_back,omitempty"`

	// Index and Time are those of the state that was rehearsed on.
	Index uint64    `json:"index"`
	Time  time.Time `json:"time"`

	Records  Records   `json:"records"`
	Commands Commands  `json:"commands"`
	Replicas []Replica `json:"replicas"`

	Outcome Outcome `json:"outcome"`
	// Blocks stop the upgrade unless it is forced. Warnings do not.
	Blocks   []Block  `json:"blocks"`
	Warnings []string `json:"warnings"`
	Seconds  float64  `json:"seconds"` // that the rehearsal took
}

// Outcome sums up a plan.
type Outcome string

// The outcomes. A plan has the first that fits, and only Blocked stops the upgrade.
const (
	Blocked      Outcome = "blocked"
	Inconclusive Outcome = "inconclusive" // no call was replayed
	Warned       Outcome = "warned"
	Passed       Outcome = "passed"
)

// Rules name one version.
type Rules struct {
	Version uint32        `json:"version"`
	Name    string        `json:"name"`
	Label   string        `json:"label"`
	Layout  uint32        `json:"layout"`
	Module  protocol.Hash `json:"module"`
}

// Records is what the next rules make of the records.
type Records struct {
	Converts bool   `json:"converts"` // if not, they stay as they are, and only their totals are compared
	Total    uint64 `json:"total"`    // in a repair, those that are still in the old layout
	// Sampled of them were tried, chosen by a hash of their keys. All that follows is of those.
	Sampled      uint64  `json:"sampled"`
	SampledShare float64 `json:"sampled_share"` // of Total, from 0 to 1

	Stuck         uint64   `json:"stuck"`
	StuckExamples []Mishap `json:"stuck_examples"`
	BytesBefore   uint64   `json:"bytes_before"` // of those that are not stuck
	BytesAfter    uint64   `json:"bytes_after"`
	Totals        []Total  `json:"totals"`    // those that both versions declare
	Uncounted     uint64   `json:"uncounted"` // records whose shares the active rules cannot give
	DroppedTotals []string `json:"dropped_totals"`
	// Fields are those that a conversion adds, removes or changes, the most often emptied first.
	Fields     []Field `json:"fields"`
	MoreFields int     `json:"more_fields,omitempty"` // left out of a long list
	// MigrationSeconds is a rough estimate for all of them, beside the present traffic.
	MigrationSeconds float64 `json:"migration_seconds"`
	Quota            Quota   `json:"quota,omitzero"` // if they are converted
}

// Quota is the quota of records, and the bytes of it that all of them take. After is scaled up from the sample.
type Quota struct {
	Limit  int64 `json:"limit"`
	Before int64 `json:"before"`
	After  int64 `json:"after"`
}

// Mishap is what went wrong with one record.
type Mishap struct {
	Key  string `json:"key"`
	What string `json:"what"`
}

// Total is an amount that an upgrade must not change.
type Total struct {
	Name   string   `json:"name"`
	Before *big.Int `json:"before"`
	After  *big.Int `json:"after"`
	// Changed counts the records whose share differs, so a loss cannot hide behind a gain.
	Changed  uint64   `json:"changed"`
	Examples []Mishap `json:"examples"`
	// The sums are over this many records, which are this share of them all.
	Compared      uint64  `json:"compared"`
	ComparedShare float64 `json:"compared_share"`
}

// Field is what a conversion does to one field of the sampled records.
type Field struct {
	Name string    `json:"name"` // such as balance or address.city; a list counts as one field
	Kind FieldKind `json:"kind"`
	// Changed counts the records in which it differs. A field that a layout lacks counts as empty there.
	Changed uint64 `json:"changed"`
	// Emptied counts those of them in which a kept field had a value, and becomes zero or empty.
	Emptied  uint64   `json:"emptied"`
	Examples []Change `json:"examples"`
}

// FieldKind says which layouts have a field.
type FieldKind string

// The kinds of field.
const (
	Kept    FieldKind = "kept"
	Added   FieldKind = "added"
	Removed FieldKind = "removed"
)

// Change is a field of one record, as JSON text that is shortened if it is long.
type Change struct {
	Key    string `json:"key"`
	Before string `json:"before,omitempty"`
	After  string `json:"after,omitempty"`
}

// Commands compares the answers to some real calls. The two versions each run
// all of them in order, from the same state, and each sees its own earlier writes.
type Commands struct {
	Replayed   int      `json:"replayed"`
	FirstIndex uint64   `json:"first_index"`
	LastIndex  uint64   `json:"last_index"`
	Methods    []Method `json:"methods"` // by name

	PerSecond float64 `json:"per_second"` // the present traffic
	Old       Cost    `json:"old_cost"`
	New       Cost    `json:"new_cost"`
	// Load is the share of a replica's time that this traffic would take under the next rules.
	Load float64 `json:"load"`
}

// Cost is that of an average command.
type Cost struct {
	Fuel         int64   `json:"fuel"`
	Microseconds float64 `json:"microseconds"` // of one core, conversions on touch included
}

// Method counts the calls of one method.
type Method struct {
	Name   string `json:"name"`
	Calls  int    `json:"calls"`
	Differ int    `json:"differ"` // the new failures included
	// NewFailures are calls that the active rules answer, and the next would fail or refuse.
	NewFailures int       `json:"new_failures"`
	Examples    []Example `json:"examples"`
}

// Example is a call whose answer would differ.
type Example struct {
	Index     uint64          `json:"index"`
	Arguments json.RawMessage `json:"arguments"`
	Old       Answer          `json:"old"`
	New       Answer          `json:"new"`
}

// Answer is what one version said to a call.
type Answer struct {
	Outcome string          `json:"outcome"` // "ok", "declined", "failed" or "refused"
	Reason  string          `json:"reason,omitempty"`
	Printed string          `json:"printed,omitempty"` // the first line, if it failed
	Reply   json.RawMessage `json:"reply,omitempty"`
}

// Replica is one of those that rehearsed.
type Replica struct {
	Name string `json:"name"`
	// Digest sums up every answer, write, conversion and share.
	Digest      protocol.Digest `json:"digest"`
	Interpreted *Interpreted    `json:"interpreted,omitempty"`
}

// Interpreted is the sample that a replica also ran in the interpreter.
type Interpreted struct {
	Commands int    `json:"commands"`
	Records  int    `json:"records"`
	Differs  string `json:"differs,omitempty"` // where the engines first disagreed
}

// Block is a reason not to upgrade.
type Block struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

// The codes of blocks.
const (
	TotalChanged = "total_changed"
	RecordsStuck = "records_stuck"
	Disagreement = "disagreement"
	TooSlow      = "too_slow"
	OverQuota    = "over_quota"
)
