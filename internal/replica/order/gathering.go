package order

import "time"

// NextSend returns the time before which no new parcel leaves for a leader elsewhere.
func (in *Intake) NextSend() time.Duration { return in.nextSend }

// NextBatch returns the time before which the leader orders no new batch.
func (q *Queue) NextBatch(pace Pace) time.Duration { return q.due(pace) }
