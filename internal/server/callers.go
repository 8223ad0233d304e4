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

type caller struct{ unanswered atomic.Int32 }

func (cs *callers) of(member string, from net.Addr) *caller {
	host, _, _ := net.SplitHostPort(from.String())
	return &cs[xxh3.HashString(member+"@"+host)%uint64(len(cs))]
}

// enter reports whether one more call is allowed. If it is, leave must follow.
func (c *caller) enter(advice *govern.Advice) bool {
	n := int(c.unanswered.Add(1))
	if advice.Saw(n); n > advice.Limit() {
		c.leave()
		return false
	}
	return true
}

func (c *caller) leave() { c.unanswered.Add(-1) }
