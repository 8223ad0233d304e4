package plan

import (
	"time"

	"example.com/rulebook/api/protocol"
)

// Job is what a job would do if it began now, as its dry run found.
type Job struct {
	Name  string `json:"name"`
	Rules Rules  `json:"rules"`
	// Index and Time are those of the state that it was tried on.
	Index uint64    `json:"index"`
	Time  time.Time `json:"time"`

	// Of all the Keys, Sampled were tried. All that follows is of those.
	Keys         uint64  `json:"keys"`
	Sampled      uint64  `json:"sampled"`
	SampledShare float64 `json:"sampled_share"`
	// Rows counts the keys that have a row of the job's table. It would change some, and fail on some, which it would skip.
	Rows           uint64   `json:"rows"`
	Changed        uint64   `json:"changed"`
	Failed         uint64   `json:"failed"`
	FailedExamples []Mishap `json:"failed_examples"`

	Fields     []Field           `json:"fields"`
	MoreFields int               `json:"more_fields,omitempty"`
	Totals     []Total           `json:"totals"`
	Events     map[string]uint64 `json:"events"` // by name

	Digest   protocol.Digest `json:"digest"` // of every outcome, on which the replicas must agree
	Replicas []string        `json:"replicas"`
	Seconds  float64         `json:"seconds"`
}
