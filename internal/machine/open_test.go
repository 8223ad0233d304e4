package machine

import (
	"strings"
	"testing"

	"example.com/rulebook/internal/proof/known"
)

// The copy was sent at once, with a deadline 110 s away, and was held up for 85 s.
func TestACopyThatWasSentInTimeRunsOnceWhateverItsDeadline(t *testing.T) {
	if known.Bug(t, "the copy ran again") {
		return
	}
	_, said := played(t, `start whole
		call add key=a amount=1 id=order life=5s deadline=5s
		wait 85s
		call add key=a amount=1 id=order life=5s deadline=25s`)
	if strings.Contains(said, `"balance":2`) {
		t.Errorf("the copy ran again:%s", said)
	}
}
