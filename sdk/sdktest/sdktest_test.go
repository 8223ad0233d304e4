package sdktest_test

import (
	"fmt"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/sdk/sdktest"
)

const v1, v2, v2Fixed = "../example", "testdata/v2", "testdata/v2-fixed"

type change struct {
	Account string
	Amount  int64
}

type account struct{ Cents, ChangedAt int64 }

func TestAnUpgradeConvertsOnTouchAndBySweep(t *testing.T) {
	book := sdktest.Start(t, v1)
	book.Call("add", change{"ada", 5}).OK(nil)
	book.Call("add", change{"bob", 7}).OK(nil)

	book.Advance(time.Hour)
	activated := book.Now().Unix()
	if err := book.Activate(v2); err != nil {
		t.Fatal(err)
	}
	book.Advance(time.Minute)
	if a := book.Call("add", change{"ada", 1}).OK(account{600, activated + 60}); a.Version != 2 {
		t.Errorf("version %d answered", a.Version)
	}
	book.Record("bob").Is(`{"balance": 7}`)

	book.Sweep()
	var bob account
	book.Record("bob").Decode(&bob)
	if bob != (account{700, activated}) || book.Record("bob").Layout != 2 || !book.Has("bob") || book.Has("eve") {
		t.Errorf("bob is %+v, or eve has a record", bob)
	}
	if err := book.Activate(v1); err == nil || !strings.Contains(err.Error(), "wrong_layout") {
		t.Errorf("going back a layout gave %v", err)
	}
}

func TestAFailureExplainsItselfAndChangesNothing(t *testing.T) {
	book := sdktest.Start(t, v1)
	book.Upgrade(v2)
	if a := book.Call("add", change{"ada", -1}).Failed("trap"); !strings.Contains(a.Detail, "panic: overdrawn") {
		t.Errorf("the detail is %q", a.Detail)
	}
	if book.Has("ada") {
		t.Errorf("stored %v", book.Record("ada"))
	}
}

func TestACallSaysWhereItsFuelWent(t *testing.T) {
	book := sdktest.Start(t, "testdata/costly")
	few, many := book.Call("more", `{"n": 10}`).OK(nil), book.Call("more", `{"n": 290}`).OK(nil)
	if few.Fuel <= 0 || many.Fuel <= few.Fuel {
		t.Errorf("sorting 10 took %d fuel, and 300 took %d", few.Fuel, many.Fuel)
	}
	detail := book.Call("more", `{"n": 2000}`).Failed("out_of_fuel").Detail
	if !regexp.MustCompile(`went to:\n +\d{6}  slices\.\S+, from main\.more\n`).MatchString(detail) {
		t.Errorf("the detail is %s", detail)
	}
	book.Record("count").Is(`{"n": 300}`)
}

func TestAStuckRecordIsRepaired(t *testing.T) {
	book := sdktest.Start(t, v1)
	book.Call("add", change{"mallory", 5})
	if err := book.Activate(v2, sdktest.Force()); err != nil {
		t.Fatal(err)
	}
	if stuck := book.Sweep(); !slices.Equal(stuck, []string{"mallory"}) {
		t.Errorf("stuck: %q", stuck)
	}
	if a := book.Call("add", change{"mallory", 1}); a.Outcome != "refused" || a.Reason != "record_stuck" {
		t.Errorf("a command on a stuck record gave %+v", a)
	}
	if err := book.Repair(v2Fixed); err != nil || book.Sweep() != nil {
		t.Fatalf("the repair left records stuck, or %v", err)
	}
	book.Record("mallory").Is(account{500, sdktest.Epoch.Unix()})
}

// A witness is a test that keeps the message of its failure.
type witness struct {
	testing.TB
	message chan string
}

func (w witness) Fatalf(format string, args ...any) {
	w.message <- fmt.Sprintf(format, args...)
	runtime.Goexit()
}

func TestWrongExpectationsFailTheTest(t *testing.T) {
	for want, step := range map[string]func(*sdktest.Book){
		"got declined overdrawn":    func(b *sdktest.Book) { b.Call("add", change{"a", -1}).OK(nil) },
		"want declined no":          func(b *sdktest.Book) { b.Call("add", change{"a", 1}).Declined("no") },
		`got {"balance":1}`:         func(b *sdktest.Book) { b.Call("add", change{"a", 1}).OK(`{"balance":2}`) },
		`has no method "sub"`:       func(b *sdktest.Book) { b.Call("sub", nil) },
		"amont is an unknown field": func(b *sdktest.Book) { b.Call("add", `{"amont":1}`) },
		`there is no record "eve"`:  func(b *sdktest.Book) { b.Record("eve").Is(nil) },
		"or a string of JSON":       func(b *sdktest.Book) { b.Call("add", map[string]any{}) },
		"never goes back":           func(b *sdktest.Book) { b.Advance(-1) },
		"panic: cannot convert":     func(b *sdktest.Book) { b.Call("add", change{"mallory", 1}); b.Upgrade(v2, sdktest.Force()) },
	} {
		w := witness{t, make(chan string, 1)}
		book := sdktest.Start(w, v1)
		go func() {
			defer close(w.message)
			step(book)
		}()
		if got := <-w.message; !strings.Contains(got, want) {
			t.Errorf("failed with %q, want %q", got, want)
		}
	}
}

// A listener is a test that keeps what it logs.
type listener struct {
	testing.TB
	log *strings.Builder
}

func (l listener) Log(args ...any) { fmt.Fprintln(l.log, args...) }

func TestRulesThatReadTheClockAreWarnedOf(t *testing.T) {
	l := listener{t, new(strings.Builder)}
	sdktest.Start(l, "../../cmd/rulebook/testdata/jars/hasty")
	if !strings.Contains(l.log.String(), "use tx.Now()") {
		t.Errorf("logged %q", l.log)
	}
}

func TestRulesSeeTheCaller(t *testing.T) {
	book := sdktest.Start(t, "testdata/guarded")
	book.CallAs("mint", "issue", `{"amount": 5}`).OK(`{"amount": 5, "by": "mint"}`)
	book.Call("issue", `{"amount": 5}`).Declined("not_the_mint")
	for _, name := range []string{"m", "minted", strings.Repeat("x", 63)} {
		book.CallAs(name, "issue", `{"amount": 5}`).Reply.Is(`{"amount": 5, "by": "` + name + `"}`)
	}
	book.Record("supply").Is(`{"amount": 5, "by": "mint"}`)
}
