package order

import (
	"testing"
	"time"

	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/internal/replica/consensus"
)

// One voter of three is down, and another's clock loses a tenth. Every timer is right.
func TestOneClockThatFallsBehindDragsTheTimeBySoMuchAtMost(t *testing.T) {
	if known.Bug(t, `the time lags by \d`) {
		return
	}
	const began = int64(1000 * time.Hour)
	reckoned := began
	for passed := consensus.TickInterval; passed < time.Minute; passed += consensus.TickInterval {
		right := began + int64(passed)
		reckoned, _ = correct(reckoned+int64(consensus.TickInterval), []int64{right - int64(passed/10), right}, 2)
		if lag := time.Duration(right - reckoned); lag > 1500*time.Millisecond {
			t.Fatalf("after %v the time lags by %v", passed, lag)
		}
	}
}
