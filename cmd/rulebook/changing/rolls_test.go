//go:build long

package changing

import "testing"

func TestRolls(t *testing.T) { run(t, "../testdata/scripts/rolls") }
