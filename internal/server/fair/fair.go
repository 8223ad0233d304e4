// Package fair shares out the places in a replica's queue of commands, and the memory that they take.
//
// Commands wait in order, at the leader. This package decides who may add to them, from a tree of what each already holds:
//
//	everyone -> a caller, which is a name -> a client -> a line
//
// A stream is a client with one line. The single calls of one name from one host are a client too, with a line for each connection.
//
//  1. Each client has as many places as the governor allows. A caller with few clients gets more, up to an equal part of all that are taken.
//  2. All lines together have Room bytes, and one has a quarter of them at most.
//  3. Once half of a client's places are taken, or all of the bytes, only a line with less than its equal
//     part may take more, up to a second bound. Otherwise those who send most would get everything that falls free.
//  4. While a caller's streams that have ended still hold MostPlaces, its other streams get none. Otherwise each hang-up would gain it a client's places.
//  5. While the cluster cannot carry all the bytes that come, a caller's clients with large calls share the bulk that the replica allows it.
//
// Nothing here waits or locks, but for opening a line, or one that has ended. So lines that ask at the same moment may each take the last of something.
package fair

import (
	"cmp"
	"hash/maphash"
	"sync"
	"sync/atomic"

	"example.com/rulebook/internal/replica/govern"
)

const (
	// Room bounds the commands that wait in a replica, and so those in the leader's queue.
	Room = 16 << 20
	// MostPlaces is the most that one line has.
	MostPlaces = 16384

	lineRoom = Room / 4
	// leastPart is what a line that holds nothing may take, however many others there are.
	leastPart = 4 << 10
	// The hosts of one caller are hashed to so many clients, which then need no upkeep.
	mostHosts = 4096
)

// Queue is one replica's. Any goroutine may use it, and its lines.
type Queue struct {
	advice  *govern.Advice
	all     share
	clients atomic.Int64 // that hold anything

	mu      sync.Mutex
	callers map[string]*caller
}

// share is what one node of the tree holds.
type share struct {
	places, bytes atomic.Int64
	busy          atomic.Int64 // the nodes just beneath it that hold anything
}

type caller struct {
	share
	hosts   map[uint64]*share
	orphans atomic.Int64 // the places of its streams that have ended
}

// Line is the way in for one stream or connection. Only a stream's needs closing.
type Line struct {
	// Least is the bytes that any call takes: its part of the replica's budget, scaled to Room. A full queue then closes no connection.
	// Set it before the line is used.
	Least int

	queue  *Queue
	own    share
	client *share
	caller *caller

	stream  bool
	ended   atomic.Bool
	ending  sync.Mutex // guards orphans
	orphans int64      // its part of the caller's
}

// New returns a queue that follows a governor, and tells it how much the largest client holds.
func New(advice *govern.Advice) *Queue { return &Queue{advice: advice, callers: map[string]*caller{}} }

var seed = maphash.MakeSeed()

// Connection returns a line for the single calls of a connection.
func (q *Queue) Connection(name, host string) *Line {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.callers[name] == nil {
		q.callers[name] = &caller{hosts: map[uint64]*share{}}
	}
	c, slot := q.callers[name], maphash.String(seed, host)%mostHosts
	if c.hosts[slot] == nil {
		c.hosts[slot] = new(share)
	}
	return &Line{queue: q, client: c.hosts[slot], caller: c}
}

// Stream returns a line for a stream of the same caller.
func (l *Line) Stream() *Line {
	return &Line{queue: l.queue, client: new(share), caller: l.caller, stream: true}
}

// Close says that a stream has ended. Its places are still given back by Take.
func (l *Line) Close() {
	l.ended.Store(true)
	l.countOrphans()
}

func (l *Line) countOrphans() {
	l.ending.Lock()
	defer l.ending.Unlock()
	held := l.own.places.Load()
	l.caller.orphans.Add(held - l.orphans)
	l.orphans = held
}

// among returns how many would be busy, if s were one of them.
func (s *share) among(busy *atomic.Int64) int64 {
	if s.bytes.Load() == 0 {
		return max(busy.Load()+1, 1)
	}
	return max(busy.Load(), 1)
}

// Limit returns how many places the line's client may hold, by rules 1 and 5.
func (l *Line) Limit() int {
	limit, bulk := l.equalLimit(), l.queue.advice.BulkLimit()
	if bulk == 0 {
		return limit
	}
	each := int(l.client.bytes.Load() / max(l.client.places.Load(), 1))
	if each <= max(l.Least, govern.UsualBytes) {
		return limit
	}
	return min(limit, 1+bulk/int(l.client.among(&l.caller.busy))/govern.Bulk(each, 1))
}

// equalLimit is rule 1.
func (l *Line) equalLimit() int {
	q := l.queue
	each := int64(q.advice.Limit())
	others := q.clients.Load() - l.caller.busy.Load()
	if others == 0 {
		return int(each)
	}
	// The first bound keeps callers from raising each other's limits, so the governor can always lower them.
	part := min(2*each*others, q.all.places.Load()) / l.caller.among(&q.all.busy)
	return int(max(each, part/l.client.among(&l.caller.busy)))
}

// Places returns how many more the line may take. It is 0 or less if there are none.
func (l *Line) Places() int {
	if l.own.bytes.Load() >= lineRoom || l.stream && l.caller.orphans.Load() >= MostPlaces {
		return 0
	}
	limit, own, taken := int64(l.Limit()), l.own.places.Load(), l.client.places.Load()
	part := limit / l.own.among(&l.client.busy)
	free := max(limit/2-taken, min(part-own, 2*limit-taken))
	return int(min(free, MostPlaces-own))
}

// Bytes returns how many more the line may take, as far as the others are concerned.
func (l *Line) Bytes() int {
	all := &l.queue.all
	ofCaller := Room / l.caller.among(&all.busy)
	part := ofCaller / l.client.among(&l.caller.busy) / l.own.among(&l.client.busy)
	own, taken := l.own.bytes.Load(), all.bytes.Load()
	free := max(Room-taken, min(part-own, ofCaller+ofCaller/4-l.caller.bytes.Load()))
	if own == 0 && l.caller.bytes.Load() < Room+Room/2 {
		free = max(free, leastPart)
	}
	return int(min(free, 2*Room-taken))
}

// Taken returns how many places the line holds.
func (l *Line) Taken() int { return int(l.own.places.Load()) }

// Take takes places and bytes, or gives them back if they are negative. Each place needs at least a byte.
func (l *Line) Take(places, bytes int) {
	woken := l.own.add(places, bytes, 0)
	if woken = l.client.add(places, bytes, woken); woken != 0 {
		l.queue.clients.Add(woken)
	}
	woken = l.caller.add(places, bytes, woken)
	l.queue.all.add(places, bytes, woken)
	if l.ended.Load() {
		l.countOrphans()
	}

	// A client with a larger limit is reported as holding the same fraction of the governor's.
	advice, held := l.queue.advice, int(l.client.places.Load())-min(places, 0)
	advice.Saw(held * advice.Limit() / max(l.equalLimit(), 1))
}

// add returns 1 if the node has begun to hold something, and -1 if it has ceased to.
func (s *share) add(places, bytes int, woken int64) int64 {
	if woken != 0 {
		s.busy.Add(woken)
	}
	s.places.Add(int64(places))
	after := s.bytes.Add(int64(bytes))
	return int64(cmp.Compare(after, 0) - cmp.Compare(after-int64(bytes), 0))
}
