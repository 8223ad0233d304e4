package status

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"
)

// Entries is the part of a Status that tells of tables, timers and jobs.
type Entries struct {
	Tables []Table `json:"tables,omitempty"`
	Timers *Timers `json:"timers,omitempty"` // missing if the rules have never had any
	Job    *Job    `json:"job,omitempty"`    // the latest
}

// HasOtherKeys reports whether a table has rows that may lie under keys with no record.
func (e *Entries) HasOtherKeys() bool {
	return slices.ContainsFunc(e.Tables, func(t Table) bool { return t.Rows > 0 && t.Name != "record" && t.Parent == "" && t.State != Kept })
}

// TableList is what GET /v1/tables answers.
type TableList struct {
	Tables []Table `json:"tables"`
}

// TableState says what a table is to the active version.
type TableState string

// The states of a table.
const (
	InUse      TableState = "in_use"
	Undeclared TableState = "undeclared" // the active version lacks it, so its rows are carried untouched
	Kept       TableState = "kept"       // it holds what `upgrade --keep-old` kept, under a name such as record@1
	Dropping   TableState = "dropping"
)

// Table counts the rows of a table or a list.
type Table struct {
	Name   string     `json:"name"`
	Layout uint32     `json:"layout"`
	Parent string     `json:"parent,omitempty"` // of a list
	State  TableState `json:"state"`
	Rows   uint64     `json:"rows"` // a list has one for each key
	// Bytes add up to the size of the state, since those of the table "record" include all keys and timers.
	Bytes uint64 `json:"bytes"`
}

// Timers is what GET /v1/timers answers.
type Timers struct {
	// Paused says that timers run only when a call touches their key.
	Paused bool `json:"paused"`
	// LagSeconds is how long the most overdue timer has been due. It leaves out those that wait for a later version.
	LagSeconds float64 `json:"lag_seconds"`
	Timers     []Timer `json:"timers"`
	// Modules counts those, the active one included, whose code may still have timers to run. A replica keeps each compiled.
	Modules int `json:"-"`
	// RepairNeeded says that a repair was rolled back before all the timers that it took over had run.
	RepairNeeded bool `json:"repair_needed,omitempty"`
}

// TimersHeld explains why only a repair is taken while Timers.RepairNeeded holds.
const TimersHeld = "a repair was rolled back, and the timers that it took over have no code. " +
	"Nothing was changed. First choose some, by upgrading with a repair that keeps the layouts"

// Timer counts the keys for which a timer is set.
type Timer struct {
	Name string `json:"name"`
	Set  uint64 `json:"set"`
	// Of those, so many are overdue and wait for a later version: because they failed, or because their version lacks the timer.
	Failed  uint64 `json:"failed"`
	Waiting uint64 `json:"waiting"`
	// Undeclared says that the active version lacks it.
	Undeclared bool `json:"undeclared,omitempty"`
}

// Alarms has one for each timer that has failed, and one if timers await a repair. t may be nil.
func (t *Timers) Alarms() (alarms []string) {
	if t == nil {
		return nil
	}
	if t.RepairNeeded {
		alarms = append(alarms, "a repair was rolled back before all the timers that it took over had run. Neither its code nor the earlier is trusted, "+
			"so those timers wait, and calls on their keys are refused. Run `rulebook upgrade RULES --repair` with rules whose timers are right")
	}
	for _, timer := range t.Timers {
		if timer.Failed > 0 {
			alarms = append(alarms, fmt.Sprintf("the timer %s has failed for %d of its keys, and wrote nothing there. Their calls are still served. "+
				"`rulebook timers stuck` lists them. Upgrade to corrected rules or roll back, and it is tried again", timer.Name, timer.Failed))
		}
	}
	return alarms
}

// MaxStuckTimers bounds a StuckList.
const MaxStuckTimers = 1000

// StuckList is what GET /v1/timers/stuck answers.
type StuckList struct {
	Total uint64       `json:"total"`
	Stuck []StuckTimer `json:"stuck"`
}

// StuckTimer is one that is overdue, and waits for a later version.
type StuckTimer struct {
	Key     string    `json:"key"`
	Timer   string    `json:"timer"`
	Due     time.Time `json:"due"`
	Version uint32    `json:"version"` // the last that had its turn
	Failed  bool      `json:"failed"`  // otherwise that version lacks the timer
}

// JobList is what GET /v1/jobs answers. The oldest comes first.
type JobList struct {
	Jobs []Job  `json:"jobs"`
	Next uint32 `json:"next,omitempty"` // where the next page begins, if pages were asked for and there is one
}

// JobState says how far a job is.
type JobState string

// The states of a job.
const (
	JobRunning JobState = "running"
	JobPaused  JobState = "paused"
	JobDone    JobState = "done"
)

// Job is one run of a job.
type Job struct {
	ID        string          `json:"id"`
	Name      string          `json:"name"`
	Args      json.RawMessage `json:"args"`
	By        string          `json:"by"`
	Version   uint32          `json:"version"`
	Index     uint64          `json:"index"` // of the command that started it
	StartedAt time.Time       `json:"started_at"`
	State     JobState        `json:"state"`
	Stopped   bool            `json:"stopped,omitempty"` // by a repair that lacks the job, so the keys that it had yet to reach were skipped
	Retry     bool            `json:"retry,omitempty"`   // of the keys for which the run before, with the same ID, failed
	// FirstStopped says that the first run with its ID was Stopped. No retry reaches the keys that that one skipped.
	FirstStopped bool `json:"first_stopped,omitempty"`
	// Total counts the keys that there were at its start, with or without a row of its table. It has got past Done of them, and failed for Failed.
	Total  uint64 `json:"total"`
	Done   uint64 `json:"done"`
	Failed uint64 `json:"failed"`
}
