// Package plan describes what an upgrade would do, as a rehearsal found it.
//
// Each replica that rehearsed reports a [Plan] of its own. [Judge] merges them
// into one, and says what blocks the upgrade.
package plan

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/words"
)

// Plan is what an upgrade would do.
type Plan struct {
	Active  Rules `json:"active"`
	Next    Rules `json:"next"`
	Repair  bool  `json:"repair"`
	KeepOld bool  `json:"keep_old,omitempty"`
	// KeptByDefault says that Guard has set KeepOld.
	KeptByDefault bool `json:"kept_by_default,omitempty"`
	// Waits is set if the activation would have to wait for the running migration.
	Waits bool `json:"waits"`
	// Stops names the running job, if this is a repair that lacks it.
	Stops string `json:"stops,omitempty"`
	// NoWayBack says why the active rules could not return, although the layout stays.
	NoWayBack string `json:"no_way_back,omitempty"`
	// Voids is the scheduled upgrade that could no longer happen, since it is to replace the active version.
	Voids *Schedule `json:"voids,omitempty"`

	// Index and Time are those of the state that was rehearsed on.
	Index uint64    `json:"index"`
	Time  time.Time `json:"time"`

	Records    Records     `json:"records"`
	Commands   Commands    `json:"commands"`
	Signatures []Signature `json:"signatures,omitempty"`
	Sheets     []Sheet     `json:"sheets,omitempty"`
	Timers     *Timers     `json:"timers,omitempty"` // nil if no version has any
	Lacks      []Lack      `json:"lacks,omitempty"`
	Replicas   []Replica   `json:"replicas"`

	Outcome Outcome `json:"outcome"`
	// Blocks stop the upgrade unless it is forced. Warnings do not.
	Blocks   []Block  `json:"blocks"`
	Warnings []string `json:"warnings"`
	Seconds  float64  `json:"seconds"` // that the rehearsal took
}

// Schedule is an upgrade that waits for its time.
type Schedule struct {
	Name  string    `json:"name"`
	Label string    `json:"label"`
	At    time.Time `json:"at"`
}

// Voided says what another version does to the schedule.
func (s Schedule) Voided() string {
	return fmt.Sprintf("%s is scheduled for %s UTC, and would never come, since it is to replace the active version. "+
		"Drop it with `rulebook cancel`, and schedule it again afterwards", words.Title(s.Name, s.Label), s.At.UTC().Format(time.DateTime))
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
	// OnlyFilled names the rows and timers among them that change only where there was none.
	OnlyFilled []string `json:"only_filled,omitempty"`
	// DueAtOnce names the timers that were unset or still to come for some key, and are due within a minute of its conversion.
	DueAtOnce []string `json:"due_at_once,omitempty"`
	// MigrationSeconds is a rough estimate for all of them, beside the present traffic.
	MigrationSeconds float64 `json:"migration_seconds"`
	Quota            Quota   `json:"quota,omitzero"` // if they are converted
	// KeptBytes is the part of Quota.After that the old rows take, if they are kept.
	KeptBytes int64 `json:"kept_bytes,omitempty"`
	// EarlierTimers counts, in a repair, the records with timers that come before their conversion.
	EarlierTimers uint64 `json:"earlier_timers,omitempty"`
	// MayShed says that a repair meets entries which are too large to keep their old rows.
	MayShed bool `json:"may_shed,omitempty"`
	// RoomToKeep says that the old rows could be kept, and would leave half of every limit free.
	RoomToKeep bool `json:"room_to_keep,omitempty"`
	// Tables are those whose layouts change.
	Tables []string `json:"tables,omitempty"`
	// Events counts those that converting the sample emits, by name.
	Events map[string]uint64 `json:"events,omitempty"`
}

// Quota is the quota of records, and the bytes of it that all of them take. After is scaled up from the sample.
type Quota struct {
	Limit  int64 `json:"limit"`
	Before int64 `json:"before"`
	After  int64 `json:"after"`
	// Ample is the room with which the old rows are kept unasked: twice what the records would then take.
	Ample int64 `json:"ample,omitempty"`
	// Ceiling, unless it is 0, is as much as the voters' memory and disks have room for.
	Ceiling int64 `json:"ceiling,omitempty"`
	// Overfills names a voter whose memory After would fill before the quota did.
	Overfills string `json:"overfills,omitempty"`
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
	Name string    `json:"name"` // such as balance, address.city, vouchers[].worth, sim/account, table:sim or timer:renew
	Kind FieldKind `json:"kind"`
	// Changed counts the records in which it differs. A field that a layout lacks counts as empty there.
	Changed uint64 `json:"changed"`
	// Emptied counts those of them in which a kept field had a value, and becomes zero or empty.
	// Inside a list, it counts those in which fewer elements have a value there.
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
	Writes     *Writes  `json:"writes,omitempty"`

	// Remembered is the number of calls that the replicas had. Forgotten says that the active version may have run others before those.
	Remembered int  `json:"remembered"`
	Forgotten  bool `json:"forgotten,omitempty"`
	// Swamped says that one large batch made the replicas forget them.
	Swamped bool `json:"swamped,omitempty"`
	// Unreached are the methods that only the calls beyond the replay's limit name.
	Unreached []string `json:"unreached,omitempty"`
	// Uncalled are the methods of another module that no remembered call names.
	Uncalled []string `json:"uncalled,omitempty"`

	PerSecond float64 `json:"per_second"` // the present traffic
	Old       Cost    `json:"old_cost"`
	New       Cost    `json:"new_cost"`
	// Load is the share of a replica's time that this traffic would take under the next rules.
	Load float64 `json:"load"`
}

// Writes compares the records that each call leaves under the two versions.
// If the layout changes, those that the active rules leave are converted first.
type Writes struct {
	Compared int `json:"compared"` // the first so many of the calls
	Differ   int `json:"differ"`   // of them
	// Fields count a record once for each call that writes it. A change is from the active rules' value to the next rules'.
	Fields     []Field `json:"fields"`
	MoreFields int     `json:"more_fields,omitempty"`
	// Examples are of records that only one version has, or can read.
	Examples []Mishap `json:"examples"`
	// Events are those that the calls emit themselves.
	Events []Event `json:"events,omitempty"`
	// Totals are all that both versions declare.
	Totals []Effect `json:"totals"`
	// Seconds is the logged time from the first call that was compared to the last.
	Seconds float64 `json:"seconds"`
}

// Effect is how far all the compared calls move a total, under the active rules and under the next.
type Effect struct {
	Name   string   `json:"name"`
	Old    *big.Int `json:"old"`
	New    *big.Int `json:"new"`
	Change *big.Int `json:"change"` // New less Old: what a new price would have brought in, or cost
}

// Flow is how far some calls move a total, under the active rules and under the next.
type Flow struct {
	Name string   `json:"name"`
	Old  *big.Int `json:"old"`
	New  *big.Int `json:"new"`
	// Differ counts the calls that move it by another amount, so a loss cannot hide behind a gain.
	Differ int `json:"differ"`
	// Gross adds up what each call moved at each key under the active rules, whichever way. Timers have none.
	Gross *big.Int `json:"gross,omitempty"`
	// These are the parts of a method's flow from the calls that the active rules fail, and from the others that are not ok under both versions.
	Failed  *FlowPart `json:"failed,omitempty"`
	Stopped *FlowPart `json:"stopped,omitempty"`
}

// AddFlow adds to the list's flow of the same name. A total that never moves gets none.
func AddFlow(list []Flow, more Flow) []Flow {
	if more.Old == nil || more.New == nil || more.Old.Sign() == 0 && more.New.Sign() == 0 && more.Differ == 0 {
		return list
	}
	i := slices.IndexFunc(list, func(f Flow) bool { return f.Name == more.Name })
	if i < 0 {
		i = len(list)
		list = append(list, Flow{Name: more.Name, Old: new(big.Int), New: new(big.Int)})
	}
	f := &list[i]
	sum := f.Whole().plus(more.Whole(), 1)
	*f = Flow{f.Name, sum.Old, sum.New, sum.Differ, sum.Gross, f.Failed.plus(more.Failed, 1), f.Stopped.plus(more.Stopped, 1)}
	return list
}

// A FlowPart has a flow's figures, for some of its calls.
type FlowPart struct {
	Old    *big.Int `json:"old"`
	New    *big.Int `json:"new"`
	Differ int      `json:"differ"`
	Gross  *big.Int `json:"gross,omitempty"`
}

// Whole returns the part that has all the calls.
func (f *Flow) Whole() *FlowPart { return &FlowPart{f.Old, f.New, f.Differ, f.Gross} }

// plus adds another part so many times. Nil stands for no calls.
func (p *FlowPart) plus(other *FlowPart, times int) *FlowPart {
	if other == nil {
		return p
	}
	add := func(x, y *big.Int) *big.Int {
		sum := new(big.Int).Mul(cmp.Or(y, new(big.Int)), big.NewInt(int64(times)))
		return sum.Add(sum, cmp.Or(x, new(big.Int)))
	}
	p = cmp.Or(p, new(FlowPart))
	sum := &FlowPart{Old: add(p.Old, other.Old), New: add(p.New, other.New), Differ: p.Differ + times*other.Differ}
	if p.Gross != nil || other.Gross != nil {
		sum.Gross = add(p.Gross, other.Gross)
	}
	return sum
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
	NewFailures int `json:"new_failures"`
	// NewDeclines are calls that are ok under the active rules, and that the next would decline.
	NewDeclines int `json:"new_declines"`
	// WereOK under the active rules. StayOK of those under the next.
	WereOK   int       `json:"were_ok"`
	StayOK   int       `json:"stay_ok"`
	Moves    []Move    `json:"moves,omitempty"` // the commonest few
	Examples []Example `json:"examples"`

	WritesDiffer int    `json:"writes_differ"`    // calls that leave some record different
	Totals       []Flow `json:"totals,omitempty"` // those that its calls move
}

// Move counts the calls that go from one outcome to another, or to another reason.
type Move struct {
	From   string `json:"from"`
	To     string `json:"to"`
	Reason string `json:"reason,omitempty"` // under the next rules
	Calls  int    `json:"calls"`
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
	Digest protocol.Digest `json:"digest"`
	// WritesDigest sums up the comparison of the writes.
	WritesDigest protocol.Digest `json:"writes_digest,omitzero"`
	Interpreted  *Interpreted    `json:"interpreted,omitempty"`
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
	TotalChanged   = "total_changed"
	RecordsStuck   = "records_stuck"
	FieldLost      = "field_lost"
	TimerFails     = "timer_fails"
	Disagreement   = "disagreement"
	TooSlow        = "too_slow"
	OverQuota      = "over_quota"
	MethodBroken   = "method_broken"
	ScheduleVoided = protocol.ScheduleVoided
	CallsForgotten = "calls_forgotten"
)
