package tariff_test

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/internal/proof/cache"
	"example.com/rulebook/sdk/sdktest"
)

// Accounts that the rules of earlier releases wrote go on under these.

func release120(t *testing.T) string {
	return lanternaAt(t, "27c786c7a00de1bf316b1ee544230b87406400ce")
}

func release130(t *testing.T) string {
	return lanternaAt(t, "5160a79d0a5a4880a15c4a32f5046b0933c022da")
}

func release140(t *testing.T) string {
	return lanternaAt(t, "c67cb472b3198a6aff0621c7af1ef296a278bed2")
}

// convert replaces an earlier release's rules with these.
func convert(book *sdktest.Book, version string) {
	if version >= "v5" {
		book.Upgrade("../from140/"+version, sdktest.KeepOld(), sdktest.Discard("table:seen"))
		return
	}
	book.Upgrade("../from140/"+version, sdktest.KeepOld())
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

// busyUnder returns a book whose account 1 has grants, sessions, events and a begun kilobyte.
func busyUnder(t *testing.T, rules string) *sdktest.Book {
	book := sdktest.Start(t, rules)
	book.Call("provision", `{"first": 1, "count": 1}`).OK(nil)
	book.Call("usage", `{"account": "1", "id": 3, "service": "data", "want": 5000}`).OK(nil)
	for session := range uint64(20) {
		for _, kind := range []string{"initial", "event"} {
			r := madeNow(book, kind, session, 0, octets(400, 5000))
			r.Account = "1"
			book.Call("credit_control", r).OK(nil)
		}
	}
	return book
}

// shown is the reply of account, without the fields that release 1.4.0 lacks.
func shown(book *sdktest.Book) (fields map[string]any) {
	if err := json.Unmarshal([]byte(book.Call("account", `{"account": "1"}`).OK(nil).Reply.String()), &fields); err != nil {
		panic(err)
	}
	for list, names := range map[string][]string{"reservations": {"shared"}, "sessions": {"opened", "refused"}} {
		for _, row := range fields[list].([]any) {
			for _, name := range names {
				delete(row.(map[string]any), name)
			}
		}
	}
	return fields
}

func TestEachVersionOfRelease140IsConvertedAndGoesOnToTheLast(t *testing.T) {
	for number := 1; number <= 7; number++ {
		version := fmt.Sprint("v", number)
		earlier := filepath.Join(release140(t), version)
		book := busyUnder(t, earlier)
		before := shown(book)
		for other := 1; other <= 7; other++ {
			if book.Activate(fmt.Sprint("../v", other)) == nil {
				t.Fatalf("v%d took the records of that release's %s, which it cannot read", other, version)
			}
		}
		convert(book, version)
		if after := shown(book); !reflect.DeepEqual(after, before) {
			t.Errorf("%s changed %v to %v", version, before, after)
		}
		if book.Activate(earlier) == nil {
			t.Fatalf("that release's %s came back", version)
		}
		for later := number + 1; later <= 7; later++ {
			book.Upgrade(fmt.Sprint(pick(later%2, "../from140/v", "../after140/v"), later), sdktest.KeepOld())
		}
		if after := shown(book); after["balance"] != before["balance"] || after["layout"] != 3.0 {
			t.Errorf("%v became %v", before, after)
		}
	}
}

func TestABegunKilobyteIsChargedOnceWhicheverReleaseBeganIt(t *testing.T) {
	for _, release := range []string{release120(t), release130(t), release140(t)} {
		for _, want := range []int64{0, 5000} {
			book := sdktest.Start(t, filepath.Join(release, "v1"))
			book.Call("open", `{"account": "ada"}`).OK(nil)
			book.Call("topup", `{"account": "ada", "amount": 100}`).OK(nil)
			ask(book, "initial", 7, 0, octets(0, want)).OK(nil)
			ask(book, "update", 7, 1, tariff.ServiceUse{Group: 1, Part: single(1), Service: "data", Used: 1}).OK(credit(10, 90, tariff.Grant{}))
			convert(book, "v1")
			if book.Rollback() == nil {
				t.Fatal("rules came back that cannot find the rest of the kilobyte")
			}
			ask(book, "update", 7, 2, octets(999, 0)).OK(credit(0, 90, tariff.Grant{}))
			ask(book, "update", 7, 3, octets(1, 0)).OK(credit(10, 80, tariff.Grant{}))
		}
	}
}

func TestASessionByIMSIOutlastsTheConversion(t *testing.T) {
	const foreignIMSI = "234150000000001"
	for _, release := range []string{release130(t), release140(t)} {
		book := sdktest.Start(t, filepath.Join(release, "v6"))
		book.Call("open", `{"account": "ada"}`).OK(nil)
		book.Call("topup", `{"account": "ada", "amount": 1000000}`).OK(nil)
		book.Call("swap_sim", tariff.Swap{Account: "ada", IMSI: foreignIMSI}).OK(nil)
		book.Call("credit_control", `{"account": "imsi:`+foreignIMSI+`", "kind": "initial", "session": 7}`).OK(nil)
		convert(book, "v6")
		report := tariff.CreditRequest{Account: "imsi:" + foreignIMSI, Kind: "update", Session: 7, Number: 1, Services: []tariff.ServiceUse{seconds(7200, 0)}}
		book.Call("credit_control", report).OK(nil)
		if got := ada(book).VoiceUsed; got != 7200 {
			t.Errorf("two hours of a session that may be as old were counted as %d s", got)
		}
	}
}

// Release 1.2.0 granted a list, a group beside its service, and one name twice.
func TestOverlappingGrantsOfRelease120AnswerToTheirOwnNames(t *testing.T) {
	book := sdktest.Start(t, filepath.Join(release120(t), "v1"))
	book.Call("open", `{"account": "ada"}`).OK(nil)
	book.Call("topup", tariff.Payment{Account: "ada", Amount: 50 * 1500}).OK(nil)
	ask(book, "initial", 7, 0, inGroup(12, 0, 10), inGroup(0, 0, 10), inGroup(single(3), 0, 10), seconds(0, 10), seconds(0, 10)).OK(nil)
	convert(book, "v1")
	ask(book, "update", 7, 1, inGroup(12, 5, 5)).OK(credit(5*1500, 45*1500, ambiguous))
	ask(book, "update", 7, 2, inGroup(single(3), 5, 5)).OK(credit(5*1500, 40*1500, ambiguous))
	ask(book, "update", 7, 3, inGroup(0, 5, 5), seconds(5, 100)).OK(credit(10*1500, 30*1500, ambiguous, tariff.Grant{Units: 20, Final: true}))
}

// A list has overshot by 50 s, and borrowed them from service 3. That one's report then pays for them as excess.
func TestALoanOfRelease120IsChargedOnceAndHoldsNothing(t *testing.T) {
	book := sdktest.Start(t, filepath.Join(release120(t), "v1"))
	book.Call("open", `{"account": "ada"}`).OK(nil)
	book.Call("topup", tariff.Payment{Account: "ada", Amount: 300 * 1500}).OK(nil)
	ask(book, "initial", 7, 0, inGroup(12, 0, 100), inGroup(single(3), 0, 100)).OK(nil)
	ask(book, "update", 7, 1, inGroup(12, 150, 0)).OK(nil)
	var stored struct {
		Reservations []struct{ Lent, Margin int64 }
	}
	book.Record("ada").Decode(&stored)
	if lender := stored.Reservations[0]; lender.Lent != 50 || lender.Margin == 0 {
		t.Fatalf("%+v has made no loan", lender)
	}
	convert(book, "v1")
	ask(book, "update", 7, 2, inGroup(single(3), 100, 600)).OK(credit(100*1500, 50*1500, tariff.Grant{Units: 50, Final: true}))
}

// Each network keeps to its grants, and to one scope for each rating group. The rules are converted with its requests on their way.
func TestRandomHistoriesOutlastTheConversion(t *testing.T) {
	names := []name{{1, single(1)}, {1, single(2)}, {2, 0}}
	for _, earlier := range []string{filepath.Join(release120(t), "v1"), filepath.Join(release120(t), "v3"), filepath.Join(release140(t), "v3")} {
		book, version := sdktest.Start(t, earlier), filepath.Base(earlier)
		var all []*history
		for seed := range 2 * many(*histories, 10) {
			kind := habits{service: []string{"voice", "data"}[seed%2], bundles: seed%4 > 1, names: names}
			all = append(all, newHistory(book, version, kind, seed))
		}
		for _, rules := range []string{earlier, "../from140/" + version} {
			if !strings.HasPrefix(earlier, release140(t)) { // The conversion trusts no receipt for what older rules ran.
				for _, h := range all {
					if err := h.deliverAll(); err != nil {
						t.Fatal(h.failure(err))
					}
				}
				book.Advance(time.Second)
			}
			book.Upgrade(rules, sdktest.Force())
			for _, h := range all {
				h.tell("the rules are %s", rules)
				if err := h.runAcrossReleases(); err != nil {
					t.Fatal(h.failure(err))
				}
			}
		}
	}
}

func (h *history) runAcrossReleases() error {
	for range 25 {
		if err := h.step(); err != nil {
			return err
		}
	}
	// Each session and grant may hold the rest of a kilobyte.
	slack := (h.size() - 1) * int64(len(h.sessions)*len(h.names))
	var now struct{ Overrun, VoiceUsed, DataUsed int64 }
	h.Record(h.account).Decode(&now)
	counted := h.counted(tariff.Statement{VoiceUsed: now.VoiceUsed, DataUsed: now.DataUsed})
	if now.Overrun > 0 || counted < h.used || counted > h.used+slack {
		return fmt.Errorf("%d is unpaid, and %d units were counted as %d", now.Overrun, h.used, counted)
	}
	return nil
}
