package budget

import (
	"sync"
	"sync/atomic"
)

// A small call may have a large reply, and running it may be far quicker than sending that. So a name's single calls are refused
// while it is owed many bytes of replies, long before any connection must be closed. Those not yet made count as its latest did.

const (
	// largeReply is the least that counts. Smaller ones take less than their open calls are charged.
	largeReply = 4 << 10
	// A name may be owed one of so many parts of the budget, and as much again for connections that are owed nothing.
	replyParts = 8
	// The size that a name's replies are expected to have goes by about so many.
	latestReplies = 8
)

// replies are those of one name.
type replies struct{ owed, expected atomic.Int64 }

// debt is one connection's part of them.
type debt struct {
	name *replies
	owed atomic.Int64

	mu      sync.Mutex
	leaving atomic.Int64 // of that, what gRPC has been given and has yet to write
	largest int64        // of those replies
}

func (d *debt) add(bytes int64) {
	if bytes != 0 {
		d.owed.Add(bytes)
		d.name.owed.Add(bytes)
	}
}

// HasRoomForReply reports whether the connection may start another call.
func (a *Account) HasRoomForReply() bool {
	owed, part := a.debt.name.owed.Load(), a.budget.limit/replyParts
	return owed < part || owed < 2*part && a.debt.owed.Load() == 0
}

// A Reply is the bytes that one call is owed.
type Reply int64

// Expect counts the reply of a call that begins.
func (a *Account) Expect() Reply {
	bytes := a.debt.name.expected.Load()
	a.debt.add(bytes)
	return Reply(bytes)
}

// Made corrects that, once the reply's size is known.
func (a *Account) Made(r *Reply, bytes int) {
	if bytes < largeReply {
		bytes = 0
	}
	if expected := a.debt.name.expected.Load(); expected != 0 || bytes != 0 { // A race loses one sample.
		a.debt.name.expected.Store((expected*(latestReplies-1) + int64(bytes)) / latestReplies)
	}
	a.debt.add(int64(bytes) - int64(*r))
	*r = Reply(bytes)
}

// Paid ends it.
func (a *Account) Paid(r Reply) { a.debt.add(-int64(r)) }

// Queued counts a reply that gRPC is about to be given, until the connection has written as much.
func (a *Account) Queued(bytes int) {
	if bytes < largeReply {
		return
	}
	d := &a.debt
	d.mu.Lock()
	defer d.mu.Unlock()
	if !a.Closed() {
		d.largest = max(d.largest, int64(bytes))
		d.leaving.Add(int64(bytes))
		d.add(int64(bytes))
	}
}

// written takes the bytes of replies that have left, and how many calls are open. gRPC drops the reply of one that is reset, and does not say so.
func (d *debt) written(bytes, open int) {
	if d.leaving.Load() > 0 {
		d.reduce(bytes, open)
	}
}

func (d *debt) reduce(bytes, open int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	left := max(min(d.leaving.Load()-int64(bytes), int64(open)*d.largest), 0)
	d.add(left - d.leaving.Swap(left))
}
