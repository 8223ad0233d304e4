package govern

import (
	"testing"
	"time"
)

func TestABatchArrivedWhenTheLogFirstReachedIt(t *testing.T) {
	var m Meter
	m.Logged(10, 2, 0)
	m.Logged(20, 2, 0)
	m.Logged(30, 5, 1)
	for batch, want := range map[uint64]time.Duration{2: 10, 3: 30, 5: 30, 6: 0} {
		if got := m.Arrival(batch); got != want {
			t.Errorf("batch %d arrived at %v", batch, got)
		}
	}
}
