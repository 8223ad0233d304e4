package replica

import "time"

// readAhead is about the time that it takes to read a leader's own calls. Its batch does not wait for them.
const readAhead = 300 * time.Microsecond

// GathersUntil returns the time before which a new call would only wait for others. Its world need not look for calls until then.
func (r *Replica) GathersUntil() time.Duration {
	if v, ok := r.role.(*voting); ok && v.raft.Leads() {
		return v.queue.NextBatch(v.pace()) - readAhead
	}
	return r.intake.NextSend()
}
