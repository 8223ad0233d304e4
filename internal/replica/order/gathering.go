package order

import "time"

// NextSend returns the time before which no new parcel leaves for a leader elsewhere.
func (in *Intake) NextSend() time.Duration { return in.nextSend }

// NextBatch returns the time before which the leader orders no new batch.
func (q *Queue) NextBatch(pace Pace) time.Duration { return q.due(pace) }

// keepBeat returns when to act next, after acting now on what was due. A little lateness does not put off all that follow.
func keepBeat(due, now, gap time.Duration) time.Duration {
	if due <= now && now < due+gap/2 {
		return due + gap
	}
	return now + gap
}
