package tariff_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/sdk/sdktest"
)

// release110 unpacks that release from the repository's history, and returns the folder of its Lanterna.
func release110(t *testing.T) string {
	const commit = "1ae32930cb2b6081f9318a8699a53e54bc217772"
	if exec.Command("git", "cat-file", "-e", commit+":go.mod").Run() != nil {
		t.Skip("this copy of the source lacks that commit")
	}
	dir := t.TempDir()
	unpack := exec.Command("sh", "-c", `git archive -o "$1/source.tar" "$2" go.mod go.sum sdk internal/schema examples/lanterna && tar -xf "$1/source.tar" -C "$1"`, "sh", dir, commit)
	unpack.Dir = "../../.."
	if output, err := unpack.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return filepath.Join(dir, "examples", "lanterna")
}

func TestTheRulesReplaceThoseOfRelease110(t *testing.T) {
	earlier := release110(t)
	for version, onward := range map[string][]string{
		"v1": {"v2", "onward/v3", "v4", "onward/v5"},
		"v2": {"v1", "onward/v3"},
		"v3": {"v4", "onward/v5"},
		"v4": {"v3"},
		"v5": nil,
	} {
		t.Run(version, func(t *testing.T) {
			// One book is upgraded in the middle of its sessions. The other stays, and must charge the same.
			stays, book := inMidSession(t, filepath.Join(earlier, version)), inMidSession(t, filepath.Join(earlier, version))
			if err := book.Activate("../" + version); err == nil {
				t.Fatal("a module with another record type was accepted for the same layout")
			}
			book.Upgrade("../from110/" + version)
			sameAccount(t, book, stays)
			// What is reserved is not granted again.
			talk(book, 2, 0, 1).Declined("insufficient_funds")
			for _, r := range []tariff.CreditRequest{
				{Kind: "update", Session: 7, Number: 1, Services: []tariff.ServiceUse{octets(1, 0)}}, // a copy
				{Kind: "update", Session: 7, Number: 2, Services: []tariff.ServiceUse{octets(999, 0)}},
				{Kind: "update", Session: 7, Number: 4, Services: []tariff.ServiceUse{octets(999_000_000, 0)}},
				{Kind: "termination", Session: 7, Number: 5, Services: []tariff.ServiceUse{seconds(20, 0)}},
				{Kind: "termination", Session: 8, Number: 1, Services: []tariff.ServiceUse{seconds(5, 0)}}, // a copy
				{Kind: "termination", Session: 9, Number: 1, Services: []tariff.ServiceUse{seconds(30, 0)}},
			} {
				r.Account = "ada"
				got, want := book.Call("credit_control", r), stays.Call("credit_control", r)
				if got.Reason != want.Reason || got.Reply.String() != want.Reply.String() {
					t.Errorf("%+v got %s %s, and %s %s from 1.1.0", r, got.Reason, got.Reply, want.Reason, want.Reply)
				}
				sameAccount(t, book, stays)
			}
			talk(book, 1, 100, 0).OK(talk(stays, 1, 100, 0).Reply.String())
			sameAccount(t, book, stays)
			same(t, "reservations", ada(book).Reservations)
			requirePaid(t, book)
			for _, next := range onward {
				book.Upgrade("../from110/" + next)
				book.Call("balance", `{"account": "ada"}`).OK(tariff.Balance{Balance: ada(stays).Balance})
			}
		})
	}

	t.Run("every field", func(t *testing.T) {
		book := sdktest.Start(t, filepath.Join(earlier, "v5"))
		book.Call("provision", `{"first": 1, "count": 1, "pooled_every": 1}`).OK(nil)
		book.Call("open", `{"account": "ada"}`).OK(nil)
		book.Call("usage", tariff.Report{Account: "1", Service: "sms", Used: 1e9}).OK(nil)
		book.Call("refund", `{"account": "1", "amount": 9}`).OK(nil)
		book.Call("transfer", `{"account": "1", "to": "ada", "amount": 5}`).OK(nil)
		book.Call("transfer", `{"account": "ada", "to": "1", "amount": 3}`).OK(nil)
		before := statement(book, "1")
		book.Upgrade("../from110/v5")
		before.Dated = uint32(start)
		if after := statement(book, "1"); !reflect.DeepEqual(after, before) {
			t.Errorf("%+v became %+v", before, after)
		}
	})

	t.Run("a copy of a forgotten session's report", func(t *testing.T) {
		n := &network{Book: sdktest.Start(t, filepath.Join(earlier, "v1")), now: start}
		n.Call("open", `{"account": "ada"}`).OK(nil)
		n.Call("topup", `{"account": "ada", "amount": 1000000}`).OK(nil)
		for session := range uint64(5) {
			ask(n.Book, "initial", session, 0).OK(nil)
			ask(n.Book, "termination", session, 1, seconds(10, 0)).OK(nil)
		}
		copied := n.request("termination", 0, 1, seconds(10, 0))
		n.Upgrade("../from110/v1")
		n.wait(10 * time.Minute)
		n.send(copied).Declined("too_late")
	})

	// One session could hold all of a pooled account's reservations.
	t.Run("the fullest account", func(t *testing.T) {
		for _, each := range []uint32{1, 256} {
			book := sdktest.Start(t, filepath.Join(earlier, "v5"))
			book.Call("provision", `{"first": 1, "count": 1, "pooled_every": 1}`).OK(nil)
			request := func(kind string, session, number uint32, uses ...tariff.ServiceUse) {
				book.Call("credit_control", tariff.CreditRequest{Account: "1", Kind: kind, Session: uint64(session), Number: number, Services: uses}).OK(nil)
			}
			for session := range uint32(256) {
				request("initial", session, 0)
			}
			for i := range uint32(256) {
				request("update", i/each, 1+i%each, tariff.ServiceUse{Group: i, Service: "sms", Want: 1000})
			}
			before := statement(book, "1")
			book.Upgrade("../from110/v5")
			if after := statement(book, "1"); summary(after) != summary(before) {
				t.Errorf("%s became %s", summary(before), summary(after))
			}
			request("termination", 0, 1+each, tariff.ServiceUse{Service: "sms", Used: 1000})
			if left := len(statement(book, "1").Reservations); left != 256-min(int(each), 64) {
				t.Errorf("a session with %d reservations ended, and %d of 256 are left", each, left)
			}
		}
	})
}

// inMidSession returns a book whose account has reserved all that it has. Session 7 has two grants, spare octets and
// a missing request, 8 is closed, 9 has a grant, and so has `usage`.
func inMidSession(t *testing.T, rules string) *sdktest.Book {
	book := sdktest.Start(t, rules)
	book.Call("open", `{"account": "ada"}`).OK(nil)
	book.Call("topup", `{"account": "ada", "amount": 4000000}`).OK(nil)
	book.Call("buy", `{"account": "ada", "offer": "data-week"}`).OK(nil)
	ask(book, "initial", 8, 0, seconds(0, 5)).OK(nil)
	ask(book, "termination", 8, 1, seconds(5, 0)).OK(nil)
	ask(book, "initial", 7, 0, seconds(0, 20)).OK(nil)
	ask(book, "update", 7, 1, octets(1, 0)).OK(nil)
	ask(book, "update", 7, 3, octets(0, 999_999_000)).OK(nil)
	ask(book, "initial", 9, 0, seconds(0, 30)).OK(nil)
	talk(book, 1, 0, 1e9).OK(nil)
	book.Advance(time.Minute)
	return book
}

func statement(book *sdktest.Book, account string) (s tariff.Statement) {
	book.Call("account", tariff.Lookup{Account: account}).OK(nil).Reply.Decode(&s)
	return s
}

// summary is all that both releases say of an account in the same way.
func summary(s tariff.Statement) string {
	for i, r := range s.Reservations {
		s.Reservations[i] = tariff.Reservation{Service: r.Service, Bundled: r.Bundled, Held: r.Held, Expires: r.Expires}
	}
	s.Dated = 0
	return fmt.Sprintf("%+v", s)
}

func sameAccount(t *testing.T, got, want *sdktest.Book) {
	t.Helper()
	if got, want := summary(ada(got)), summary(ada(want)); got != want {
		t.Fatalf("the account is\n%s\nand under 1.1.0\n%s", got, want)
	}
}
