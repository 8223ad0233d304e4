package replica

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/loop"
)

// This file reads the log from the disk, on a lane, so that a read which hangs holds up only those who need it.

// A replica leaves it to others to lead, and to feed observers, while a read has taken hungRead. So it does for
// slowReadsMemory once several have each taken slowRead, and hungRead in all, with no longer pause than that between them.
const (
	hungRead, slowRead = 2 * time.Second, 200 * time.Millisecond
	slowReadsMemory    = 10 * time.Second
)

// reads times those that are on the lane.
type reads struct {
	first   syncs
	waiting int

	slowFor, slowAt time.Duration // what the latest slow ones took in all, and when the last of them ended
	slowUntil       time.Duration
}

func (s *reads) begin() {
	if s.waiting++; s.waiting == 1 {
		s.first.begin()
	}
}

func (s *reads) end() {
	if s.first.exceeds(slowRead) {
		s.noteSlow(s.first.loop.Elapsed(), s.first.running())
	}
	s.first.end()
	if s.waiting--; s.waiting > 0 {
		s.first.begin()
	}
}

func (s *reads) noteSlow(now, took time.Duration) {
	if now-took > s.slowAt+hungRead {
		s.slowFor = 0
	}
	if s.slowFor > 0 && s.slowFor+took >= hungRead {
		s.slowUntil = now + slowReadsMemory
	}
	s.slowFor, s.slowAt = s.slowFor+took, now
}

// trouble says what keeps the replica from sending its log to others, if anything does.
func (s *reads) trouble() string {
	switch {
	case s.first.exceeds(hungRead):
		return "a read of its log hangs"
	case s.first.loop.Elapsed() < s.slowUntil:
		return "reads of its log are slow"
	}
	return ""
}

// Unread is a part of the log that is only on the disk. Its zero value is no part.
type Unread struct {
	lo, hi, maxBytes uint64
	harmless         bool // a failure to read it must change nothing
}

// read passes entries to done, on the loop. An error halts the replica, unless they have been trimmed meanwhile.
func (r *Replica) read(u Unread, done func([]*raftpb.Entry, error)) {
	r.reads.begin()
	r.loop.Do(loop.ReadLane, func() func() {
		entries, err := r.Disk.Entries(u.lo, u.hi, u.maxBytes)
		if !u.harmless {
			err = r.setAsideIfDamaged(err)
		}
		return func() {
			r.reads.end()
			trimmed := u.lo <= r.ordered.Base() && !errors.Is(err, consensus.ErrDamaged)
			if err != nil && !u.harmless && !trimmed {
				r.failLog(err)
			}
			done(entries, err)
		}
	})
}

// fetch is consensus.Config.Fetch.
func (r *Replica) fetch(lo, hi uint64) {
	r.read(Unread{lo: lo, hi: hi, maxBytes: consensus.StretchBytes}, func(entries []*raftpb.Entry, _ error) {
		if !r.broken {
			r.ordered.Fetched(lo, entries)
		}
	})
}

// inMemory returns a part of the log, or else leaves it unread.
func (r *Replica) inMemory(u Unread) ([]consensus.Batch, Unread) {
	if cached := r.ordered.Cached(); u.lo < cached {
		u.hi = min(u.hi, cached) // the disk may lack the rest, or hold what has been replaced
		return nil, u
	}
	return r.ordered.Batches(u.lo, u.hi, u.maxBytes), Unread{}
}

// LongestRead is how long a client should wait for ReadUnread.
const LongestRead = 10 * time.Second

// ErrReadHangs says that LongestRead has passed.
var ErrReadHangs = fmt.Errorf("a read of the replica's log has taken over %v: check its disk, or try another replica", LongestRead)

// ReadUnread passes done the batches that ReadLog or ReadReleased left on the disk. If that hangs, done may never run.
func (r *Replica) ReadUnread(u Unread, done func([]consensus.Batch, error)) {
	if r.reads.first.running() >= LongestRead { // or their retries would pile up behind it
		done(nil, ErrReadHangs)
		return
	}
	r.read(u, func(entries []*raftpb.Entry, err error) {
		switch {
		case err == nil:
		case u.lo <= r.ordered.Base():
			err = fmt.Errorf("the log of replica %s has changed, and no longer holds batch %d: try again", r.who.Name, u.lo)
		case u.harmless:
			err = fmt.Errorf("the log of replica %s cannot be read, and was left as it is: %w", r.who.Name, err)
		default:
			err = errors.New("its log cannot be read")
		}
		done(consensus.BatchesOf(entries), err)
	})
}
