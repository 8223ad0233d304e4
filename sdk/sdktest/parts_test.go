package sdktest_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/sdk/sdktest"
)

const (
	carrier = "../testdata/carrier"
	split   = "../testdata/split"
	month   = 30 * 24 * time.Hour
)

// startCarrier gives ada a SIM and 1,200.
func startCarrier(t *testing.T) *sdktest.Book {
	book := sdktest.Start(t, carrier, sdktest.Sheet("rates", carrier+"/rates.csv"))
	book.Call("open", `{"account": "ada", "imsi": "23415"}`).OK(nil)
	book.Job("goodwill", `{"amount": 1200}`)
	return book
}

func TestTablesListsAndSheets(t *testing.T) {
	book := startCarrier(t)
	book.Call("open", `{"account": "bob", "imsi": "23415"}`).Declined("taken")
	book.Call("charge", `{"imsi": "23415", "to": "447700900123"}`).OK(`{"balance": 1175}`)
	book.Call("charge", `{"imsi": "23415", "to": "33123"}`).Declined("declined")
	book.Row("sim", "23415").Is(`{"account": "ada"}`)
	book.Row("recent", "ada").Is(fmt.Sprintf(`{"rows": [{"at": %d, "amount": -25}]}`, book.Now().UnixNano()))
	if book.Has("23415") || book.HasRow("sim", "ada") || book.Has("bob") {
		t.Error("a row is in the wrong table")
	}
}

func TestTimersRunAsTimeAdvancesOrAsCallsCome(t *testing.T) {
	for _, lazily := range []bool{false, true} {
		book := startCarrier(t)
		stored := `{"balance": 200, "minutes": 100}`
		if lazily {
			book.PauseTimers()
			stored = `{"balance": 1200}`
		}
		book.Advance(3 * month)
		book.Record("ada").Is(stored)
		book.Call("charge", `{"imsi": "23415", "to": "0044"}`).OK(`{"balance": 193, "minutes": 100}`)
		book.ResumeTimers()
		events := book.Events()
		if len(events) != 2 || events[1].Time != sdktest.Epoch.Add(2*month) || book.Due("renew", "ada") != sdktest.Epoch.Add(4*month) {
			t.Fatalf("the events are %v, and the next renewal is at %v", events, book.Due("renew", "ada"))
		}
		events[0].Is("renewed", "ada", `{"balance": 700, "minutes": 100}`)
		if again := book.Events(); again != nil || !book.Due("renew", "23415").IsZero() {
			t.Errorf("events came again (%v), or a SIM renews", again)
		}
	}
}

func TestAJobReachesARowOnce(t *testing.T) {
	book := startCarrier(t)
	if err := book.StartJob("goodwill", `{"amount": 10}`); err != nil {
		t.Fatal(err)
	}
	book.Record("ada").Is(`{"balance": 1200}`)
	book.Call("charge", `{"imsi": "23415", "to": "447"}`).OK(`{"balance": 1185}`)
	book.Sweep()
	book.Record("ada").Is(`{"balance": 1185}`)
	if err := book.StartJob("badwill", nil); err == nil || !strings.Contains(err.Error(), `has no job "badwill"`) {
		t.Errorf("an unknown job gave %v", err)
	}
}

func TestASheetIsReplacedCarriedOverAndRolledBack(t *testing.T) {
	book, file := startCarrier(t), filepath.Join(t.TempDir(), "rates.csv")
	if err := os.WriteFile(file, []byte("\uFEFFPrefix;Price\r\n44;100\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	const call = `{"imsi": "23415", "to": "447"}`
	book.Upgrade("", sdktest.Sheet("rates", file))
	book.Call("charge", call).OK(`{"balance": 1100}`)
	book.Upgrade(carrier)
	book.Call("charge", call).OK(`{"balance": 1000}`)
	if err := book.Rollback(); err != nil {
		t.Fatal(err)
	}
	book.Call("charge", call).OK(`{"balance": 975}`)
}

// startSplit goes as far as a damaged region, and a timer that has failed.
func startSplit(t testing.TB) *sdktest.Book {
	if testing.Short() {
		t.Skip("it compiles three modules")
	}
	book := sdktest.Start(t, split+"/v1")
	book.Call("open", `{"account": "ada", "balance": 10, "minutes": 30, "region": "south"}`).OK(nil)
	book.Upgrade(split+"/v2", sdktest.KeepOld(), sdktest.Force()) // which lacks open
	book.Call("charge", `{"account": "ada"}`).OK(`{"balance": 9, "region": "th"}`)
	book.Advance(2 * time.Hour)
	return book
}

func TestASplitIsMendedFromTheKeptRows(t *testing.T) {
	book := startSplit(t)
	book.Row("bundle", "ada").Is(`{"minutes": 30}`)
	book.Row("record@1", "ada").Is(`{"balance": 10, "minutes": 30, "region": "south"}`)
	if a := book.Call("spin", `{"account": "ada"}`).Failed("out_of_fuel"); !strings.Contains(a.Detail, "sdk.getRow") {
		t.Errorf("the fuel went to %s", a.Detail)
	}
	book.Upgrade(split+"/v3", sdktest.Force()) // which lacks charge
	book.Call("show", `{"account": "ada"}`).OK(`{"balance": 9, "region": "south"}`)
	book.Drop("record@1")
	if book.HasRow("record@1", "ada") || book.HasRow("bundle", "ada") || book.Record("ada").Layout != 3 {
		t.Error("the kept row or the bundle is left, or the layout is wrong")
	}
	steps := book.Steps()
	retried := sdktest.Step{Name: "timer:expire", Key: "ada", Time: sdktest.Epoch.Add(time.Hour), Version: 3}
	if len(steps) != 2 || steps[0].Reason != "trap" || !strings.HasPrefix(steps[0].Detail, "panic: not yet") || steps[1] != retried {
		t.Errorf("the steps are %+v", steps)
	}
}

// An ending is a test that keeps its cleanups, and the errors that they report.
type ending struct {
	testing.TB
	cleanups []func()
	errors   string
}

func (e *ending) Cleanup(f func())                  { e.cleanups = append(e.cleanups, f) }
func (e *ending) Errorf(format string, args ...any) { e.errors += fmt.Sprintf(format, args...) }

func TestAFailedStepThatNobodySawFailsTheTest(t *testing.T) {
	e := &ending{TB: t}
	startSplit(e)
	for _, cleanup := range slices.Backward(e.cleanups) {
		cleanup()
	}
	if !strings.Contains(e.errors, `timer:expire of "ada" failed`) || !strings.Contains(e.errors, "panic: not yet") {
		t.Errorf("the test ended with %q", e.errors)
	}
}
