// Package outcomes counts how each caller's calls end, and judges a new version by that. Probation states the rules.
//
// The counts are replicated state. So they are integers, they depend only on the order
// of the calls, and a change to any constant here but Usual needs a new format level.
package outcomes

import (
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/table"
)

// Whole is a share of 100%.
const Whole = 10_000

// Limits say how far a method's shares may rise, in parts of Whole. A limit of Whole is never passed.
type Limits struct {
	// Declined is the part of the way from the earlier share to 100% that the share of declined calls may go,
	// if the previous rules cannot give a second opinion.
	Declined uint32
	// Failed is the share of calls that may fail, unless twice the earlier share is more.
	Failed uint32
}

// Usual are the limits that TestTheUsualLimitsOnTheWorkloads measures. The machine never assumes them: a command names its own.
var Usual = Limits{Declined: 9000, Failed: 20}

const (
	// remembered is the number of a method's calls at which its counts are halved, so that old calls fade.
	remembered = 1 << 16
	// leastBefore is the number of calls that a method needs under the version before, for its declines to count without a second opinion.
	leastBefore = 100
	// Once the share of declined calls has gone this part of the way to 100%, they get a second opinion.
	doubted = Whole / 4
	// So many calls beyond a limit are put down to chance.
	spareDeclines, spareFailures = 8, 10
	// unseenFailures are added to those of the version before, which may have been lucky in few calls.
	unseenFailures = 3
)

// Caller is a hash of the name that sent a call. It is never 0.
type Caller uint32

// An Opinion is what the previous rules make of a call that the new ones have declined.
type Opinion uint8

// The opinions.
const (
	CannotRun Opinion = iota // as after a change of layout
	WouldAccept
	WouldNotAccept
)

// declinesAllowed returns the share that lies a part of the way from an earlier share of declines to 100%.
func declinesAllowed(part uint32, before protocol.Outcomes) int64 {
	share := shareOf(before.Declined, before.Calls)
	return share + (Whole-share)*int64(part)/Whole
}

func halved(o protocol.Outcomes) protocol.Outcomes {
	return protocol.Outcomes{Calls: o.Calls / 2, Declined: o.Declined / 2, Failed: o.Failed / 2}
}

func shareOf(some, all uint32) int64 { return int64(some) * Whole / int64(all) }

// CallerOf returns the hash of a name, under a cluster's seed.
func CallerOf(name []byte, seed uint64) Caller {
	return max(Caller(table.Hash(name, seed).Lo), 1)
}
