package server

import (
	"cmp"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
)

// A copy that is sent before its kept_until never runs again. The receipt outlasts that time by
// protocol.Grace, and the copy's deadline lies within as much of its sending. So it finds the receipt, or is too late.

var undatable = &api.Refusal{
	Code: api.CodeTimeout, Retryable: true,
	Message: "this connection went unread for so long that the call's age is unknown. It did not run now: send it again on a new connection, or give it a deadline",
}

// date gives a deadline to a call that has an id and none, and so to every copy that is made of it later.
// It refuses a call that may have lain unread for long. Nothing tells which of those behind it are new, so the connection ends.
func (s *Server) date(from *conn, c *api.Command) *api.Refusal {
	if c.Deadline != 0 && !c.FixedDeadline {
		c.LifetimeSeconds = max(c.LifetimeSeconds, 1) // a copy may have a later deadline, and only a life gets grace
	}
	if len(c.Id) == 0 || c.Deadline != 0 {
		return nil
	}
	now := s.backend.Now() // first, so that a stall after the check cannot move it
	if c.Sequence == 0 && (from.heldBack.Load() || s.stalls.Since(from.openedAt)) {
		from.farewell.Do(func() { time.AfterFunc(farewellWithin, func() { from.raw.Close() }) })
		return undatable
	}
	c.LifetimeSeconds = cmp.Or(c.LifetimeSeconds, uint32(api.KeyLife/time.Second))
	c.Deadline = now.Add(min(time.Duration(c.LifetimeSeconds)*time.Second, protocol.ArrivalWait)).UnixNano()
	return nil
}

// emptyKey is the id that a caller sends whose variable is not set. All its calls would share one receipt.
var emptyKey = machine.ID(api.KeyID(""))

// identify gives a command the id, deadline and life of a call that has been dated.
func identify(command *machine.Command, c *api.Command) *api.Refusal {
	if len(c.Id) == 0 && c.Deadline == 0 && c.LifetimeSeconds == 0 && command.Sequence == 0 {
		return nil
	}
	if len(c.Id) != len(command.ID) || machine.ID(c.Id) == (machine.ID{}) {
		return refuse(api.CodeBadRequest, "an id is %d bytes, not all of them zero, and a deadline, a lifetime or a sequence needs one", len(command.ID))
	}
	if machine.ID(c.Id) == emptyKey {
		return refuse(api.CodeBadRequest, "the idempotency key is empty; give each command a key of its own")
	}
	command.ID, command.Deadline, command.Life = machine.ID(c.Id), c.Deadline, int64(c.LifetimeSeconds)*int64(time.Second)
	command.Grace = command.Life > 0 // Answers leave out that last minute: see machine.Receipt.SendUntil.
	return nil
}
