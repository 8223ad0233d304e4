package server

import (
	"net"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/replica/govern"
)

var tooMany = &api.Refusal{
	Code: api.CodeOverloaded, Retryable: true,
	Message: "the cluster is overloaded, and this caller has its share of calls waiting; try again shortly",
}

// callers counts unanswered single calls. These cannot be held back as a stream's are, so those beyond
// the governor's limit are refused. One credential on one host is one caller, however many
// connections it opens. The table is fixed, so that it needs no upkeep: callers that collide share a limit.
type callers [4096]caller

// caller counts its unanswered calls, and the connections that they came by.
type caller struct{ unanswered, connections atomic.Int32 }

func (cs *callers) of(member string, from net.Addr) *caller {
	host, _, _ := net.SplitHostPort(from.String())
	return &cs[xxh3.HashString(member+"@"+host)%uint64(len(cs))]
}

// openCallBytes is half as much again as the budget is charged for an open call over HTTP/2.
const openCallBytes = 12 << 10

// crowd counts the unanswered calls of all callers, and those who have any. Beyond the most that the budget has room for, callers
// with an equal share are refused. Otherwise the budget would close connections, which come back with handshakes and all their calls.
type crowd struct {
	unanswered, callers atomic.Int32
	most                int
}

// line is one connection of a caller.
type line struct {
	crowd      *crowd
	caller     *caller
	unanswered atomic.Int32
}

// enter reports whether one more call is allowed. If it is, leave must follow.
//
// Many programs may hide behind one proxy or gateway. So that none is starved by the timing of the
// others, the second half of a caller's limit is kept for connections that have no more than an equal part of it.
// A connection's only call is taken even beyond the limit, or busier ones could hold all of that for ever.
func (l *line) enter(advice *govern.Advice) bool {
	own := int(l.unanswered.Add(1))
	if own == 1 {
		l.caller.connections.Add(1)
	}
	all, limit := int(l.caller.unanswered.Add(1)), advice.Limit()
	if all == 1 {
		l.crowd.callers.Add(1)
	}
	crowded := int(l.crowd.unanswered.Add(1)) > l.crowd.most && all*int(l.crowd.callers.Load()) > l.crowd.most
	if advice.Saw(all); crowded || all > limit && own > 1 || 2*all > limit && own*int(l.caller.connections.Load()) > limit {
		l.leave()
		return false
	}
	return true
}

func (l *line) leave() {
	if l.crowd.unanswered.Add(-1); l.caller.unanswered.Add(-1) == 0 {
		l.crowd.callers.Add(-1)
	}
	if l.unanswered.Add(-1) == 0 {
		l.caller.connections.Add(-1)
	}
}
