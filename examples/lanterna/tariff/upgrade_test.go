package tariff_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/internal/proof/cache"
	"example.com/rulebook/sdk/sdktest"
)

// Accounts that the rules of release 1.2.0 wrote go on under these, and under those again after a rollback.

func release120(t *testing.T) string {
	return lanternaAt(t, "27c786c7a00de1bf316b1ee544230b87406400ce")
}

func release130(t *testing.T) string {
	return lanternaAt(t, "5160a79d0a5a4880a15c4a32f5046b0933c022da")
}

// lanternaAt returns the folder of Lanterna in a commit.
func lanternaAt(t *testing.T, commit string) string {
	if exec.Command("git", "cat-file", "-e", commit+":go.mod").Run() != nil {
		t.Skip("this copy of the source lacks that commit")
	}
	source, err := cache.Source("../../..", commit)
	if err != nil {
		t.Fatal(err)
	}
	return filepath.Join(source, "examples", "lanterna")
}

// Activate refuses another record type under the same layout.
func TestEachVersionReplacesThatOfRelease120AndIsRolledBack(t *testing.T) {
	for _, version := range []string{"v1", "v3", "v5"} {
		earlier := filepath.Join(release120(t), version)
		book := sdktest.Start(t, earlier)
		book.Call("provision", `{"first": 1, "count": 1}`).OK(nil)
		before := book.Record("1")
		for _, rules := range []string{"../" + version, earlier} {
			book.Upgrade(rules)
			if after := book.Record("1"); after.Layout != before.Layout || after.String() != before.String() {
				t.Errorf("%s changed %v to %v", rules, before, after)
			}
		}
	}
}

func TestV6ReplacesThatOfRelease130AndIsRolledBack(t *testing.T) {
	earlier := filepath.Join(release130(t), "v6")
	book := sdktest.Start(t, earlier)
	book.Call("open", `{"account": "ada"}`).OK(nil)
	book.Call("topup", `{"account": "ada", "amount": 1000000}`).OK(nil)
	book.Call("swap_sim", tariff.Swap{Account: "ada", IMSI: someIMSI}).OK(nil)
	book.Call("credit_control", fromSIM("", someIMSI, "initial", 0, octets(400, 0))).OK(nil)
	for number, rules := range []string{"../v6", earlier, "../v6", earlier} {
		book.Upgrade(rules)
		book.Call("credit_control", fromSIM("", someIMSI, "update", uint32(1+number), octets(400, 0))).OK(nil)
	}
	if got := ada(book).DataUsed; got != 2 {
		t.Errorf("2000 octets were counted as %d kB", got)
	}
}

// Release 1.2.0 granted a list, a group beside its service, and one name twice.
func TestOverlappingGrantsOfRelease120AnswerToTheirOwnNames(t *testing.T) {
	book := sdktest.Start(t, filepath.Join(release120(t), "v1"))
	book.Call("open", `{"account": "ada"}`).OK(nil)
	book.Call("topup", tariff.Payment{Account: "ada", Amount: 50 * 1500}).OK(nil)
	ask(book, "initial", 7, 0, inGroup(12, 0, 10), inGroup(0, 0, 10), inGroup(single(3), 0, 10), seconds(0, 10), seconds(0, 10)).OK(nil)
	book.Upgrade("../v1")
	ask(book, "update", 7, 1, inGroup(12, 5, 5)).OK(credit(5*1500, 45*1500, ambiguous))
	ask(book, "update", 7, 2, inGroup(single(3), 5, 5)).OK(credit(5*1500, 40*1500, ambiguous))
	ask(book, "update", 7, 3, inGroup(0, 5, 5), seconds(5, 100)).OK(credit(10*1500, 30*1500, tariff.Grant{Units: 5}, tariff.Grant{Units: 25, Final: true}))
}

// A list has overshot by 50 s, and borrowed them from service 3. That one's report then pays for them as excess.
func TestALoanOfRelease120IsChargedOnceAndHoldsNothing(t *testing.T) {
	book := sdktest.Start(t, filepath.Join(release120(t), "v1"))
	book.Call("open", `{"account": "ada"}`).OK(nil)
	book.Call("topup", tariff.Payment{Account: "ada", Amount: 300 * 1500}).OK(nil)
	ask(book, "initial", 7, 0, inGroup(12, 0, 100), inGroup(single(3), 0, 100)).OK(nil)
	ask(book, "update", 7, 1, inGroup(12, 150, 0)).OK(nil)
	if lender := ada(book).Reservations[0]; lender.Lent != 50 || lender.Margin == 0 {
		t.Fatalf("%+v has made no loan", lender)
	}
	book.Upgrade("../v1")
	ask(book, "update", 7, 2, inGroup(single(3), 100, 600)).OK(credit(100*1500, 50*1500, tariff.Grant{Units: 50, Final: true}))
}

func TestASessionOfRelease120KeepsItsSpareOctets(t *testing.T) {
	book := sdktest.Start(t, filepath.Join(release120(t), "v1"))
	book.Call("open", `{"account": "ada"}`).OK(nil)
	book.Call("topup", `{"account": "ada", "amount": 100}`).OK(nil)
	ask(book, "initial", 7, 0, octets(1, 0)).OK(credit(10, 90, tariff.Grant{}))
	book.Upgrade("../v1")
	ask(book, "update", 7, 1, octets(999, 0)).OK(credit(0, 90, tariff.Grant{}))
	ask(book, "update", 7, 2, octets(1, 0)).OK(credit(10, 80, tariff.Grant{}))
}

// Each network keeps to its grants, and to one scope for each rating group. The rules change twice with its requests on their way.
func TestRandomHistoriesOutlastAnUpgradeFromRelease120AndARollback(t *testing.T) {
	names := []name{{1, single(1)}, {1, single(2)}, {2, 0}}
	for _, version := range []string{"v1", "v3"} {
		earlier := filepath.Join(release120(t), version)
		book := sdktest.Start(t, earlier)
		var all []*history
		for seed := range 2 * *histories {
			kind := habits{service: []string{"voice", "data"}[seed%2], bundles: seed%4 > 1, names: names}
			all = append(all, newHistory(book, version, kind, seed))
		}
		for change, rules := range []string{earlier, "../" + version, earlier} {
			book.Upgrade(rules)
			for _, h := range all {
				h.tell("the rules are %s", rules)
				if err := h.runAcrossReleases(change == 2); err != nil {
					t.Fatal(h.failure(err))
				}
			}
		}
	}
}

func (h *history) runAcrossReleases(rolledBack bool) error {
	for range 25 {
		if err := h.step(); err != nil {
			return err
		}
	}
	// The releases keep spare octets in different places. So each change may count the rest of a kilobyte twice or not at all, for each session and grant.
	slack := (h.size() - 1) * 2 * int64(len(h.sessions)*len(h.names))
	var unpaid int64
	if rolledBack && h.service == "data" { // each grant may pay again for a kilobyte that it had begun
		unpaid = int64(len(h.sessions)*len(h.names)) * (h.price("world")/1000 + 1)
	}
	now := statement(h.Book, h.account)
	if counted := h.counted(now); now.Overrun > unpaid || counted < h.used-slack || counted > h.used+slack {
		return fmt.Errorf("%d is unpaid, and %d units were counted as %d", now.Overrun, h.used, counted)
	}
	return nil
}
