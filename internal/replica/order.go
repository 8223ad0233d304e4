package replica

import "time"

const (
	// batchGap spreads the cost of a sync and of a round of packets over many commands.
	batchGap   = 2 * time.Millisecond
	packFrom   = 4 << 10 // bytes, from which a batch is worth compressing
	batchBytes = 128 << 10
	// mostQueuedBytes is only a backstop: each replica bounds what it sends.
	mostQueuedBytes = 64 << 20
	// mostBoots bounds what a leader remembers of its term. Then it hands over, and the next starts afresh.
	mostBoots = 8192
)

// ordering is the leader's queue of parcels that wait for a batch.
type ordering struct {
	term           uint64
	taken          map[uint64]*taken // by boot
	queue          [][]byte
	queuedBytes    int
	nextBatch      time.Duration
	sealed         uint64 // the last command under a seal that this replica logged
	buffer, packed []byte
}

// taken holds the latest parcel number taken from one boot, for each remainder.
// A parcel that is later than that by a whole round is dropped as if taken.
type taken [4096]uint64

// enqueue takes each parcel once. If there is no room, its sender will try again.
func (r *Replica) enqueue(p Parcel) {
	if !r.checkOffice() || p.Term != r.term || r.queuedBytes > mostQueuedBytes {
		return
	}
	for parcels := (reader{rest: p.Data}); len(parcels.rest) > 0; {
		start := parcels.rest
		boot, number := parcels.fixed(), parcels.number()
		parcels.sized()
		r.take(boot, number, start[:len(start)-len(parcels.rest)])
	}
}

func (r *Replica) take(boot, number uint64, parcel []byte) {
	if r.taken[boot] == nil {
		if r.crowded() && isObserverBoot(boot) {
			return
		}
		r.taken[boot] = new(taken)
	}
	if latest := &r.taken[boot][number%uint64(len(taken{}))]; *latest < number {
		*latest = number
		r.queue, r.queuedBytes = append(r.queue, parcel), r.queuedBytes+len(parcel)
	}
}

func (r *Replica) crowded() bool { return len(r.taken) >= mostBoots }

// checkOffice reports whether this replica leads, and drops what it had taken
// for an earlier term.
func (r *Replica) checkOffice() bool {
	if term := r.raft.Term(); term != r.term {
		r.ordering = ordering{term: term, taken: map[uint64]*taken{}}
	}
	return r.raft.Leads()
}

// order proposes the queued parcels, if it is time for a batch.
func (r *Replica) order(now time.Duration) (wait time.Duration) {
	if !r.checkOffice() || r.clock.agreedAt(now) == 0 {
		return 0
	}
	if len(r.queue) == 0 {
		// The last answers before a lull get their seal in a batch of its own.
		if r.sealable() && r.shown.command > r.sealed && now > r.nextBatch+10*batchGap {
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

// sealable reports whether this leader's log holds what it has released. A
// deposed one may have copied a later term's snapshot.
func (r *Replica) sealable() bool { return r.shownBy <= r.term }

// propose makes one batch from the front of the queue.
func (r *Replica) propose(now time.Duration) bool {
	var s seal
	sealed := r.sealed
	if r.sealable() {
		s, sealed = seal{r.shown.Index, r.shown.Hash}, r.shown.command
	}
	b := appendBatchHeader(r.buffer[:0], r.clock.agreedAt(now), s)
	header, n := len(b), 0
	for ; n < len(r.queue) && len(b) < batchBytes; n++ {
		b = append(b, r.queue[n]...)
	}
	data := b
	if r.buffer = b; len(b) >= packFrom {
		r.packed = pack(r.packed, b)
		data = r.packed
	}
	if !r.raft.Propose(data) { // which copies it
		return false
	}
	clear(r.queue[:n])
	r.queue, r.queuedBytes = r.queue[n:], r.queuedBytes-(len(b)-header)
	busiest, _ := r.pressure()
	r.nextBatch, r.sealed = now+stretched(r.pace.batchGap, busiest), sealed
	return true
}
