package kept

import (
	"testing"

	"example.com/rulebook/internal/machine/pages"
)

func TestASlotReachesAllOfAPool(t *testing.T) {
	for _, a := range []pages.Addr{unit, 32 << 30, 64<<30 - unit, MaxBytes - unit} {
		if got := addrOf(slotOf(1, a)); got != a {
			t.Errorf("the slot for %#x leads to %#x", a, got)
		}
	}
}
