package api

import (
	"math"
	"time"

	"example.com/rulebook/api/protocol"
)

// LongPast is the deadline of a command that may fetch a receipt, but must not run.
const LongPast = int64(time.Second)

// LastChance returns the latest time at which a command that states its first sending may run.
// If an earlier copy ran, its receipt is still there then, since that lasts for the lifetime and protocol.Grace.
func (c *Command) LastChance() int64 {
	window := int64(max(time.Duration(c.LifetimeSeconds)*time.Second, protocol.Grace))
	return min(c.FirstSent, math.MaxInt64-window) + window
}

// RunBy brings the deadline forward to latest, if it is later. The receipt is still kept until the deadline that the sender chose.
func (c *Command) RunBy(latest, now int64) {
	if c.Deadline > latest {
		c.KeepUntil(c.Deadline, now)
		c.Deadline = max(latest, LongPast) // 0 would be no deadline
	}
}

// KeepUntil lengthens the lifetime, if the receipt of a command that ran now would not last until some time.
func (c *Command) KeepUntil(until, now int64) {
	if until > now {
		seconds := (until-now-1)/int64(time.Second) + 1
		c.LifetimeSeconds = max(c.LifetimeSeconds, uint32(min(seconds, math.MaxUint32)))
	}
}
