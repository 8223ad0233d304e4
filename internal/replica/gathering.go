package replica

import "time"

// GathersUntil returns the time before which a new call would only wait for others. Its world need not look for calls until then.
func (r *Replica) GathersUntil() time.Duration {
	if v, ok := r.role.(*voting); ok && v.raft.Leads() {
		return v.queue.NextBatch(v.pace())
	}
	return r.intake.NextSend()
}
