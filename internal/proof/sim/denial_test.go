package sim

import (
	"testing"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/proof/known"
)

// The leader takes the first parcel under a boot and a number, whoever sent it, and drops the true one as a copy.
func TestAnObserverCannotFailAnothersCalls(t *testing.T) {
	if known.Bug(t, "0 of 1 payments were answered") {
		return
	}
	forge(t, 1, func(_ *world, got []machine.Receipt) {
		if len(got) != 1 {
			t.Errorf("%d of 1 payments were answered", len(got))
		}
	})
}
