// Package release says which release this binary is, and which format levels it supports.
//
// A format level fixes everything that shows in a packet, a file or a hash. A cluster has one level, in its
// replicated state, and every binary behaves exactly as that level prescribes. So binaries of different releases
// run together, and can be rolled back, until an operator raises the level at one index.
//
// A released level never changes, and the fixtures in internal/proof/levels hold it to that. To change a format, add a
// level here, and a Behaviour that the change depends on. docs/releasing.md has the steps.
package release

import (
	"fmt"

	"example.com/rulebook/api/status"
)

// Version is this release's number.
const Version = "1.6.0"

// Previous is the only other release that this one serves beside.
const Previous = "1.5.0"

// The levels.
const (
	// First has voters that are fixed for life.
	First = 1
	// ChangingVoters keeps the list of voters in the state, and lets it change.
	ChangingVoters = 2
	// Mended corrects results, hashes and formats that the levels before it got wrong. docs/older-releases.md lists them.
	Mended = 3
)

const (
	// LowestRead is the lowest level of a disk, a backup or an archive that this binary opens and replays.
	LowestRead = 1
	// LowestServed is the lowest level at which it answers callers, or runs beside another release.
	LowestServed = 6
	// Highest is the highest level that it knows. A new cluster starts there.
	Highest = 7
)

// Levels returns the range at which this binary serves.
func Levels() status.Levels { return status.Levels{Lowest: LowestServed, Highest: Highest} }

// Check says why this binary cannot read a level, and what to do, or returns nil if it can.
// The message starts with the level, so that the caller can say what is at it.
func Check(level int) error {
	switch {
	case level > Highest:
		return fmt.Errorf("format level %d, and rulebook %s supports only %v. A level is never lowered: install a newer rulebook", level, Version, Levels())
	case level < LowestRead:
		return fmt.Errorf("format level %d, which no release has written", level)
	}
	return nil
}
