package server

import (
	"cmp"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
)

// A copy of a command finds the first one's receipt, or else is past its deadline. This file gives each copy a deadline that makes it so:
//
//  1. A receipt outlasts its kept_until by protocol.Grace. So a copy that is sent before kept_until is safe, if its deadline is within as much.
//  2. A receipt lasts until its command's deadline. So copies that all have one deadline are safe.
//  3. A copy that states the first sending is given a deadline which the first receipt outlasts. It is safe however late it is sent or comes.
//
// The log holds only the deadline and the lifetime that result, so replicas of any release compute the same from it.

const keyLifeSeconds = uint32(api.KeyLife / time.Second)

var undatable = &api.Refusal{
	Code: api.CodeTimeout, Retryable: true,
	Message: "this connection went unread for so long that the call's age is unknown. It did not run now: send it again on a new connection, or give it a deadline",
}

// date settles the deadline of a call that has an id, and so of every copy that is made of it later. A second time changes nothing.
// It refuses a call that may have lain unread for long. Nothing tells which of those behind it are new, so the connection ends.
func (s *Server) date(from *conn, c *api.Command) *api.Refusal {
	if s.still {
		dateAtStillTime(c, s.backend.Now())
	}
	switch {
	case len(c.Id) == 0, c.Deadline != 0 && c.FixedDeadline:
		return nil
	case c.FirstSent != 0 && c.Sequence == 0: // the position of a sequence outlasts any copy
		dateByFirstSending(c, s.backend.Now())
		return nil
	case c.Deadline != 0:
		c.LifetimeSeconds = max(c.LifetimeSeconds, 1) // a copy may have a later deadline, and only a life gets grace
		return nil
	}
	now := s.backend.Now() // first, so that a stall after the check cannot move it
	if c.Sequence == 0 && (from.heldBack.Load() || s.stalls.Since(from.openedAt)) {
		from.farewell.Do(func() { time.AfterFunc(farewellWithin, func() { from.raw.Close() }) })
		return undatable
	}
	c.LifetimeSeconds = cmp.Or(c.LifetimeSeconds, keyLifeSeconds)
	c.Deadline = arrivalDeadline(c, now)
	return nil
}

func arrivalDeadline(c *api.Command, now time.Time) int64 {
	return now.Add(min(time.Duration(c.LifetimeSeconds)*time.Second, protocol.ArrivalWait)).UnixNano()
}

// dateByFirstSending needs no trust in the sender's clock. A slow one only ends the call's chances early.
// A fast one puts the last chance off, so the receipt is kept for that much longer.
func dateByFirstSending(c *api.Command, now time.Time) {
	c.LifetimeSeconds = cmp.Or(c.LifetimeSeconds, keyLifeSeconds)
	last := max(c.LastChance(), api.LongPast)
	if c.Deadline == 0 {
		c.Deadline = min(arrivalDeadline(c, now), last)
	}
	c.RunBy(last, now.UnixNano())
	c.KeepUntil(last-int64(protocol.Grace), now.UnixNano())
	c.FirstSent = 0
}

// dateAtStillTime is for a copy of a past state. Its callers' clocks show the present, which may be further off than any receipt is kept.
// Its own time never gets there, and no receipt expires, so nothing is lost by bringing their times back.
func dateAtStillTime(c *api.Command, now time.Time) {
	c.FirstSent = min(c.FirstSent, now.UnixNano())
	c.Deadline = min(c.Deadline, now.Add(protocol.Grace).UnixNano())
}

// checkDeadline is for HTTP, whose callers make a new deadline for each copy. One that is so far off could outlast an earlier copy's receipt.
// By the time that a held copy arrives its deadline looks near, so this only teaches the caller, at its first call.
func (s *Server) checkDeadline(c *api.Command) *api.Refusal {
	if c.Deadline == 0 || c.FirstSent != 0 || s.still {
		return nil
	}
	furthest := time.Duration(c.LifetimeSeconds)*time.Second + protocol.Grace
	if api.Time(c.Deadline).Sub(s.backend.Now()) <= furthest {
		return nil
	}
	return refuse(protocol.DeadlineTooFar, "Idempotency-Deadline is over %v away, which is the key's lifetime and a minute, "+
		"so a late copy could run twice. Send Idempotency-First-Sent too, or choose an earlier deadline or a longer lifetime", furthest)
}

// emptyKey is the id that a caller sends whose variable is not set. All its calls would share one receipt.
var emptyKey = command.ID(api.KeyID(""))

// identify gives a command the id, deadline and life of a call that has been dated.
func identify(cmd *command.Command, c *api.Command) *api.Refusal {
	if len(c.Id) == 0 && c.Deadline == 0 && c.LifetimeSeconds == 0 && c.FirstSent == 0 && cmd.Sequence == 0 {
		return nil
	}
	if len(c.Id) != len(cmd.ID) || command.ID(c.Id) == (command.ID{}) {
		return refuse(api.CodeBadRequest,
			"an id is %d bytes, not all of them zero, and a deadline, a lifetime, a time of first sending or a sequence needs one", len(cmd.ID))
	}
	if command.ID(c.Id) == emptyKey {
		return refuse(api.CodeBadRequest, "the idempotency key is empty; give each command a key of its own")
	}
	cmd.ID, cmd.Deadline, cmd.Life = command.ID(c.Id), c.Deadline, int64(c.LifetimeSeconds)*int64(time.Second)
	cmd.Grace = cmd.Life > 0 // Answers leave out that last minute: see machine.Receipt.SendUntil.
	return nil
}
