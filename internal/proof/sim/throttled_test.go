package sim

import (
	"testing"

	"example.com/rulebook/internal/proof/known"
)

// TestNoTakeoverIsNeedless tells this twice. About one telling in ten has a takeover.
func TestThrottledHostsCauseNoTakeoverInAnyTelling(t *testing.T) {
	if t.Parallel(); known.Bug(t, `telling \d+ had \d+ elections`) {
		return
	}
	for seed := uint64(0); seed < 100 && !t.Failed(); seed++ {
		expectNoTakeover(t, seed, (*story).throttle)
	}
}
