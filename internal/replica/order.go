package replica

import "time"

const (
	// batchGap spreads the cost of a sync and of a round of packets over many commands.
	batchGap   = time.Millisecond
	batchBytes = 128 << 10
	// mostQueuedBytes is only a backstop: each replica bounds what it sends.
	mostQueuedBytes = 64 << 20
)

// ordering is the leader's queue of parcels that wait for a batch.
type ordering struct {
	queue       [][]byte
	queuedBytes int
	nextBatch   time.Duration
	sealed      uint64 // the last command under a seal that this replica logged
	buffer      []byte
}

// enqueue takes a parcel. If it drops one, its sender will send it again.
func (r *Replica) enqueue(parcel []byte) {
	if r.raft.Leads() && r.queuedBytes < mostQueuedBytes {
		r.queue, r.queuedBytes = append(r.queue, parcel), r.queuedBytes+len(parcel)
	}
}

// order proposes the queued parcels, if it is time for a batch.
func (r *Replica) order(now time.Duration) (wait time.Duration) {
	if !r.raft.Leads() {
		r.queue, r.queuedBytes = nil, 0
		return 0
	}
	if r.clock.agreedAt(now) == 0 {
		return 0
	}
	if len(r.queue) == 0 {
		// The last answers before a lull get their seal in a batch of its own.
		if r.tally != nil && r.released().command > r.sealed && now > r.nextBatch+20*batchGap {
			r.propose(now)
		}
		return 0
	}
	if now < r.nextBatch {
		return r.nextBatch - now
	}
	for len(r.queue) > 0 && r.propose(now) {
	}
	return 0
}

// propose makes one batch from the front of the queue.
func (r *Replica) propose(now time.Duration) bool {
	var s seal
	sealed := r.sealed
	if r.tally != nil {
		last := r.released()
		s, sealed = seal{last.Index, last.Hash}, last.command
	}
	b := appendBatchHeader(r.buffer[:0], r.clock.agreedAt(now), s)
	header, n := len(b), 0
	for ; n < len(r.queue) && len(b) < batchBytes; n++ {
		b = append(b, r.queue[n]...)
	}
	if r.buffer = b; !r.raft.Propose(b) { // which copies it
		return false
	}
	clear(r.queue[:n])
	r.queue, r.queuedBytes = r.queue[n:], r.queuedBytes-(len(b)-header)
	r.nextBatch, r.sealed = now+batchGap, sealed
	return true
}
