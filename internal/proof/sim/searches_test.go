//go:build long

package sim

import "testing"

// With these, the package would take over Go's ten minutes on two cores.

func TestOutages(t *testing.T) { search(t, RunOutages) }

func TestChangesOfVoters(t *testing.T) { search(t, RunChanges) }

func TestChangesOfVotersWithNotes(t *testing.T) { searchAtMost(t, *seeds/5, RunChangesWithNotes) }
