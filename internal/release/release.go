// Package release says which release this binary is, and which format levels it supports.
//
// A format level fixes everything that shows in a packet, a file or a hash. A cluster has one level, in its
// replicated state, and every binary behaves exactly as that level prescribes. So binaries of different releases
// run together, and can be rolled back, until an operator raises the level at one index.
//
// A released level never changes, and the fixtures in internal/proof/levels hold it to that. To change a format, add a
// level here, and make the change depend on the level of the state. docs/levels.md has the steps.
package release

import (
	"fmt"

	"example.com/rulebook/api/status"
)

// Version is this release's number.
const Version = "1.2.0"

// The levels.
const (
	// First has voters that are fixed for life.
	First = 1
	// ChangingVoters keeps the list of voters in the state, and lets it change.
	ChangingVoters = 2
	// Mended corrects results, hashes and formats that the levels before it got wrong. docs/levels.md lists them.
	Mended = 3
)

// Lowest and Highest are the levels that this binary supports. A new cluster starts at the highest.
const Lowest, Highest = First, Mended

// Levels returns the range that this binary supports.
func Levels() status.Levels { return status.Levels{Lowest: Lowest, Highest: Highest} }

// Check says why this binary cannot work at a level, and what to do, or returns nil if it can.
// The message starts with the level, so that the caller can say what is at it.
func Check(level int) error {
	switch {
	case level > Highest:
		return fmt.Errorf("format level %d, and rulebook %s supports only %v. A level is never lowered: install a newer rulebook", level, Version, Levels())
	case level < Lowest:
		return fmt.Errorf("format level %d, and rulebook %s supports only %v. Raise the level with an older rulebook first", level, Version, Levels())
	}
	return nil
}

// CheckChangingVoters says why the voters cannot change at a level, or returns nil if they can.
func CheckChangingVoters(level int) error {
	if level < ChangingVoters {
		return fmt.Errorf("the voters can change only from format level %d on, and the cluster is at level %d: see `rulebook level --help`", ChangingVoters, level)
	}
	return nil
}
