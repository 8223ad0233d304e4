package replica

import (
	"testing"

	"example.com/rulebook/internal/machine"
)

func TestTheSweepIsBoundedInBytesAndInRecords(t *testing.T) {
	for size, want := range map[uint64]float64{10: fastestSweep, 400: 500_000, 4000: 50_000} {
		if got := mostSweep(machine.Usage{Records: 1e6, Bytes: 1e6 * size}); got < 0.99*want || got > want {
			t.Errorf("records of %d bytes may be swept at %.0f a second, want %.0f", size, got, want)
		}
	}
}
