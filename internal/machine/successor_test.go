package machine

import (
	"fmt"
	"strings"
	"testing"
)

func TestAResendUnderASuccessorsNameRunsOnce(t *testing.T) {
	const add = "call add key=a amount=1 id=order by="
	for script, balance := range map[string]int{
		" level=5\n" + add + "shop\nrevoke shop by=maria\n" + add + "shop+2\n" + add + "shop+3": 1,
		" level=5\n" + add + "shop+2\n" + add + "shop":                                          1,
		" level=5\n" + add + "shop\n" + add + "shop-2\n" + add + "sho+p":                        3,
		" level=4\n" + add + "shop\n" + add + "shop+2":                                          2, // as release 1.3.0 has it
	} {
		_, said := played(t, "start whole"+script)
		if strings.Contains(said, "refused") || !strings.Contains(said, fmt.Sprintf(`"balance":%d`, balance)) || strings.Contains(said, fmt.Sprintf(`"balance":%d`, balance+1)) {
			t.Errorf("want a balance of %d after%s\nand got:%s", balance, script, said)
		}
	}
}

func TestTheSuccessorOfARevokedNameIsHeldToTheQuota(t *testing.T) {
	script := "start whole level=5 long_receipt_bytes=32768\nrevoke shop by=maria\n"
	for id := range 2000 {
		script += fmt.Sprintf("call add key=a amount=1 id=%d life=24h by=shop+2\n", id)
	}
	if _, said := played(t, script); !strings.Contains(said, "refused receipts_full") {
		t.Error("no call was refused")
	}
}
