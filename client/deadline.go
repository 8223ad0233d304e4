package client

import (
	"math"
	"time"

	"example.com/rulebook/api/protocol"
)

// date fixes when a call was first sent, and when it may run at the latest.
//
// A call with its caller's own id may be a copy, which must not outlast the first one's receipt. If the caller
// does not say when that one was sent, all that is known is that its receipt lasts for protocol.Grace from this call's start.
// Replicas of release 1.4.0 do not read the time of first sending, so the deadline is brought forward here too.
func (c *Client) date(k *call) {
	m, command, now := &k.message, &k.command, c.clock.now()
	started := c.clock.at(k.expires.Add(-c.config.Timeout))
	m.FirstSent = timeOr(command.FirstSent, started)
	m.FixedDeadline = command.ID == (ID{})

	latest := int64(math.MaxInt64)
	switch mayBeCopy := !m.FixedDeadline && command.Sequence == 0; {
	case mayBeCopy && command.FirstSent.IsZero():
		latest = started + int64(protocol.Grace)
	case mayBeCopy:
		latest = m.LastChance()
	}
	k.deadline = timeOr(command.Deadline, min(now+int64(c.config.Timeout), latest))
	m.Deadline = k.deadline
	m.RunBy(latest, now)
}

// timeOr converts a time for a message, in which 0 would be no time.
func timeOr(t time.Time, ifZero int64) int64 {
	if t.IsZero() {
		return ifZero
	}
	return max(int64(t.Sub(time.Unix(0, 0))), 1) // Sub does not overflow
}
