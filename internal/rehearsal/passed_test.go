package rehearsal

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/release"
)

func TestWhatNoReplayedAnswerShowsIsStillNoPass(t *testing.T) {
	for _, c := range []struct {
		flaw, method, args string
		want               []string
	}{
		{"wider", "buy", `{}`, []string{"passed"}},
		{"coupon", "buy", `{"coupon": ""}`, []string{"warned", "in the arguments of buy, coupon is gone. A caller that still sends it may be refused"}},
		{"required", "buy", `{}`, []string{"warned", "buy now requires coupon. A caller whose JSON leaves out a zero will be refused, which no probation counts"}},
		{"float", "buy", `{}`, []string{"warned", "in the reply of buy, net was int32 and is now float64. A caller may fail to read it, after its call has run"}},
		{"swapped", "buy", `{}`, []string{"warned", "in the reply of buy, net was field 1 and is now field 2. A caller may fail to read it, after its call has run"}},
		{"endless", "crash", `{}`, []string{"warned", "1 of 1 call would get another answer"}},
		{"early", "borrow", `{"account": "ann"}`, []string{"warned", "within 35 days, the timers would leave 1 of 1 key otherwise for a while, though the same in the end"}},
		{"renewal", "open", `{"account": "ann"}`, []string{
			"blocked", "timer_fails: within 35 days, the timer renew would newly fail for 1 of 1 key", "for 1 of 1 key, a timer runs too often or too long to be followed for 35 days",
			"within 35 days, the timers would leave 1 of 1 key otherwise than the active rules would",
		}},
	} {
		module := moduleIn("testdata/till")
		l := emptyLedger(t, machine.Genesis{Module: module, Level: int(release.Entries)}, machine.Options{}, 1<<20)
		l.apply(l.call(c.method, "%s", c.args))
		flawed := bytes.Replace(module, []byte("flaw=________"), fmt.Appendf(nil, "flaw=%-8s", c.flaw), 1)
		wantText(t, findings(l.rehearseModule(t, flawed, Request{})), c.want...)
	}
}

func TestATimerThatWasNeverTriedIsNamed(t *testing.T) {
	p := subscribers(t, 365*day, "lemuria").rehearse(t, "dearer", Request{})
	wantText(t, findings(p), "inconclusive", "the timer renew is set, but was not tried: within 35 days it is due for no key that was followed")
}

func TestAChangedRowThatNoCallUsedIsNoPass(t *testing.T) {
	account := purses(t, "set ada 7").account(t, "testdata/purse/faulty")
	account.Sheets = []plan.Sheet{{Name: "rates", Rows: 9, Changed: plan.SheetRows{Count: 1}}}
	wantText(t, findings(plan.Judge([]*plan.Plan{account})), "warned", "the sheet rates has other rows: 1 changed, 0 added and 0 removed")
}

// The first call of add does not differ. The costly calls use up the replay's fuel before the one that does.
func TestAReplayThatStopsBeforeAMethodsLaterCallsIsNoPass(t *testing.T) {
	if testing.Short() {
		t.Skip("it burns all of a replay's fuel")
	}
	l := purses(t, slices.Concat([]string{"add ada 0"}, slices.Repeat([]string{"count ada 4000000"}, 1100), []string{"add ada 7"})...)
	if p := plan.Judge([]*plan.Plan{l.account(t, "testdata/purse/faulty")}); p.Outcome == plan.Passed {
		t.Errorf("it passed after %d of 1,102 calls", p.Commands.Replayed)
	}
}
