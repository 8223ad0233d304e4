package sim

import "testing"

func TestOldVotersFormNoQuorum(t *testing.T) { searchAtMost(t, *seeds/10, RunOldVoters) }
