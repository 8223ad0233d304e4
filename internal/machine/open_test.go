package machine

import (
	"fmt"
	"strings"
	"testing"

	"example.com/rulebook/internal/proof/known"
)

func TestOneCallersReceiptsShutOutNoOtherOnceItIsRevoked(t *testing.T) {
	if known.Bug(t, `of the shop's 200 calls, \d+ were refused`) {
		return
	}
	keyed := func(by string, calls int) (script string) {
		for id := range calls {
			script += fmt.Sprintf("call add key=a amount=1 id=%d life=24h by=%s\n", id, by)
		}
		return script
	}
	refusals := func(script string) int {
		_, said := played(t, "start whole long_receipt_bytes=32768\n"+script)
		return strings.Count(said, "refused receipts_full")
	}
	hoard, shop := keyed("mallory", 800)+"revoke mallory\n", keyed("shop", 200)
	if refusals(shop) > 0 || refusals(hoard) == 0 {
		t.Fatal("the quota must hold the shop's receipts, and not the hoard")
	}
	if refused := refusals(hoard+shop) - refusals(hoard); refused > 0 {
		t.Errorf("of the shop's 200 calls, %d were refused", refused)
	}
}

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
