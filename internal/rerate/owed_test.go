package rerate_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/internal/rerate"
)

// An audit follows one wrong version through closed accounts, moved balances and timers that nobody runs.
// A customer's wealth is the balance and all that was paid out. A ledger that always had the right prices says what that should be.
type audit struct {
	*testing.T
	*rand.Rand
	ledger, right *ledger
	under         map[uint32]rerate.Rules
	withheld      [customers]int64 // from what was paid out
	seen          *sync.Map
}

// auditedRules are the right and the wrong rules, each without a total and with one.
type auditedRules struct{ right, wrong [2]rerate.Rules }

func (a *audit) both(method string, args order) {
	if a.ledger.call(method, args).Outcome != machine.OK || a.right.call(method, args).Outcome != machine.OK {
		a.Fatalf("%s %v was not ok", method, args)
	}
}

func (a *audit) wait(seconds int64) {
	a.ledger.now += seconds * 1e9
	a.right.now = a.ledger.now
}

func (a *audit) trade() {
	for range a.IntN(10) {
		a.wait(1)
		i := a.IntN(customers)
		from, to := fmt.Sprint(i), fmt.Sprint((i+1+a.IntN(customers-1))%customers)
		switch n := a.IntN(16); n {
		case 0:
			a.withheld[i] += a.short(i)
			a.both("close", order{Account: from})
		case 1, 2:
			a.both("transfer", order{from, to, int64(n - 1)})
		default:
			a.both("charge", order{Account: from, Amount: 1 + a.Int64N(3)})
			continue
		}
		a.both("topup", order{Account: from, Amount: 10_000})
	}
	a.wait(a.Int64N(2) * 100)
}

// short returns what a balance lacks. It runs the account's timers.
func (a *audit) short(i int) int64 { return balanceIn(a.right, i) - balanceIn(a.ledger, i) }

func (a *audit) shortfall() (sum int64) {
	for i := range customers {
		sum += a.short(i) + a.withheld[i]
	}
	return sum
}

// replay returns the refunds, and the amount in doubt for each key that is.
func (a *audit) replay(o rerate.Options) (refunds []model.AdjustArgs, doubts map[string]int64, inDoubt int64) {
	r := must(a.ledger.replay(o, a.under, 0))
	if err := r.CheckRefunds(); err != nil {
		a.Fatal(err)
	}
	doubts = map[string]int64{}
	for _, d := range r.Differences {
		if d.Doubt != "" {
			doubts[d.Key] = d.Totals[0].Int64() + d.Moved.Int64()
			inDoubt += doubts[d.Key]
		}
		for _, reason := range auditedDoubts {
			if strings.Contains(d.Doubt, reason) {
				a.seen.Store(reason, true)
			}
		}
	}
	return refundsOf(r), doubts, inDoubt
}

var auditedDoubts = []string{"close at index", "which is in doubt", "no total to tell", "still to run", "may have paid for the same calls"}

func (a *audit) pay(refunds []model.AdjustArgs, fresh bool) {
	for _, refund := range refunds {
		if r := a.ledger.call("adjust", refund); fresh && r.Outcome != machine.OK {
			a.Fatalf("%v is %s, though nothing has been paid since its replay", refund, r.Reason)
		}
	}
}

func searchForUnderpayment(t *testing.T, seed uint64, rules auditedRules, seen *sync.Map) {
	lateTotal, restored, totals := seed%4 == 1, seed%4 == 2, 1
	if lateTotal {
		totals = 0
	}
	a := &audit{T: t, Rand: rand.New(rand.NewPCG(seed, 2)), ledger: newLedger(t, rules.right[totals]), right: newLedger(t, rules.right[1]), seen: seen}
	a.under = map[uint32]rerate.Rules{2: rules.right[totals]}
	for i := range customers {
		a.both("topup", order{Account: fmt.Sprint(i), Amount: 10_000})
	}
	a.ledger.upgrade(rules.wrong[totals], command.Activate{})
	a.trade()

	// The archive is pruned up to here, or a restore begins another.
	beforeCut := a.shortfall()
	cut, rest := rerate.Options{Until: node.End}, rerate.Options{FromIndex: a.ledger.Index() + 1}
	cut.Until.Index = a.ledger.Index()
	a.both("charge", order{Account: "0", Amount: 1})
	a.trade()
	a.ledger.upgrade(rules.right[totals], command.Activate{})
	a.trade()
	a.ledger.upgrade(rules.right[1], command.Activate{})
	a.trade()

	if restored {
		refunds, _, early := a.replay(cut)
		a.pay(refunds, true)
		a.trade()
		refunds, _, late := a.replay(rest)
		if a.pay(refunds, true); a.shortfall() != early+late {
			t.Fatalf("after both halves, %d is unpaid, and %d and %d are in doubt", a.shortfall(), early, late)
		}
		return
	}
	var unpaid []model.AdjustArgs
	for range a.IntN(3) {
		spans := []rerate.Options{{}, rest, cut} // The last ends before any total that came late.
		refunds, _, _ := a.replay(spans[a.IntN(2+totals)])
		unpaid = append(unpaid, refunds...)
		a.trade()
		a.pay(unpaid[a.IntN(len(unpaid)+1):], false)
	}
	if seed%4 == 3 {
		refunds, _, inDoubt := a.replay(rest)
		if a.pay(refunds, true); a.shortfall() > beforeCut+inDoubt {
			t.Fatalf("%d is unpaid, of which %d is from before the span, and %d is in doubt", a.shortfall(), beforeCut, inDoubt)
		}
	}
	refunds, doubts, inDoubt := a.replay(rerate.Options{})
	a.pay(refunds, true)
	for i := range customers {
		if _, doubted := doubts[fmt.Sprint(i)]; !doubted && a.short(i)+a.withheld[i] != 0 {
			t.Errorf("%d lacks %d, and is not in doubt", i, a.short(i)+a.withheld[i])
		}
	}
	if !lateTotal && a.shortfall() != inDoubt {
		t.Errorf("%d is unpaid, and %d is in doubt: %v", a.shortfall(), inDoubt, doubts)
	}
	if a.pay(unpaid, false); a.shortfall() < 0 {
		t.Errorf("%d too much was paid", -a.shortfall())
	}
	if len(refunds) > 0 {
		seen.Store(fmt.Sprint("a refund with a late total: ", lateTotal), true)
	}
}

func TestASilentTimerThatTookAnotherTurnPutsItsKeyInDoubt(t *testing.T) {
	for name, c := range map[string]struct{ wrong, want string }{
		"the overcharge left too little": {"price,10 fee,50", "ada 4 false by index %d, its timers or a job would have taken 50 more from it"},
		"the wrong fee was too much":     {"price,10 fee,500", "ada 4 false by index %d, its timers or a job would have charged it, and really did not"},
		"a penalty ended the plan":       {"price,10 fee,500 penalty,5", "ada 9 false by index %d, its timers or a job would have left it other tables or timers"},
	} {
		t.Run(name, func(t *testing.T) {
			right := shop(t, 1, "price,1 fee,50 silent,1")
			l := newLedger(t, right)
			l.call("topup", order{Account: "ada", Amount: 100})
			l.upgrade(shop(t, 1, c.wrong+" silent,1"), command.Activate{})
			if strings.Contains(c.wrong, "500") { // The timer comes first, so the gap has no part in it.
				l.now += 101e9
				l.order(command.Wake{Key: []byte("ada")})
			}
			at := l.Index()
			l.call("charge", order{Account: "ada", Amount: 6})
			if !strings.Contains(c.wrong, "500") {
				l.now += 101e9
				l.order(command.Wake{Key: []byte("ada")})
				at = l.Index()
			}
			l.rollBack()
			got := listed(must(l.replay(rerate.Options{}, map[uint32]rerate.Rules{2: right}, 0)))
			if want := fmt.Sprintf(c.want, at); !strings.HasPrefix(got, want) {
				t.Errorf("got  %s\nwant %s", got, want)
			}
		})
	}
}

func TestAWrongFeeForClosingPutsTheKeyInDoubt(t *testing.T) {
	for _, terms := range []string{"price,1", "price,1 keep_closed,1"} {
		right := shop(t, 1, terms)
		l := newLedger(t, right)
		l.call("set", order{Account: "ada", Amount: 100})
		l.upgrade(shop(t, 1, terms+" closing,30"), command.Activate{})
		at := l.call("close", order{Account: "ada"}).Index
		l.rollBack()
		wantListed(t, must(l.replay(rerate.Options{}, map[uint32]rerate.Rules{2: right}, 0)),
			"ada 0 false close at index %d emptied it, and would have replied otherwise", at)
	}
}

// wantMoved checks that ada alone differs, and is in doubt for an amount.
func wantMoved(t *testing.T, l *ledger, right rerate.Rules, amount int64) {
	t.Helper()
	r := must(l.replay(rerate.Options{}, map[uint32]rerate.Rules{2: right}, 0))
	if d := r.Differences; len(d) != 1 || d[0].Key != "ada" || d[0].Doubt == "" || d[0].Totals[0].Int64()+d[0].Moved.Int64() != amount {
		t.Errorf("ada is not in doubt for %d: %s", amount, listed(r))
	}
}

func TestAnOverchargeThatARefillMadeUpIsInDoubt(t *testing.T) {
	l, under := overcharged(t, func(l *ledger) { l.call("charge", order{Account: "ada", Amount: 3}) })
	l.call("set", order{Account: "ada", Amount: 200})
	wantMoved(t, l, under[2], 27)
}

func TestAnOverchargeThatClosingTookFromADepositIsInDoubt(t *testing.T) {
	right := shop(t, 1, "price,1 unit_worth,2 keep_closed,1")
	l := newLedger(t, right)
	l.call("set", order{Account: "ada", Amount: 20})
	l.upgrade(shop(t, 1, "price,10 unit_worth,2 keep_closed,1"), command.Activate{})
	l.call("use", order{Account: "ada"}) // which leaves her balance below 0
	l.rollBack()
	l.call("bundle", order{Account: "ada", Amount: 100})
	l.call("close", order{Account: "ada"})
	wantMoved(t, l, right, 45)
}

func TestARefundThatWentToAnotherFieldIsNotPaidAgainOnceItIsPaidOut(t *testing.T) {
	l, right := withheld(t)
	under := map[uint32]rerate.Rules{2: right}
	for _, refund := range refundsOf(must(l.replay(rerate.Options{}, under, 0))) {
		l.call("adjust", refund)
	}
	wantListed(t, must(l.replay(rerate.Options{}, under, 0)), "ada 0 false")
	l.call("transfer", order{Account: "ada", To: "bo"})
	if r := must(l.replay(rerate.Options{}, under, 0)); len(refundsOf(r)) > 0 || !strings.Contains(listed(r), "went to another field") {
		t.Errorf("ada has had her refund, and the replay finds %s", listed(r))
	}
}

// withheld has version 2 give ada none of the 8 that she should have in another field than her balance.
func withheld(t *testing.T) (*ledger, rerate.Rules) {
	right := shop(t, 1, "price,1 unit_worth,2")
	l := newLedger(t, right)
	l.call("set", order{Account: "ada", Amount: 100})
	l.upgrade(shop(t, 1, "price,10 unit_worth,2"), command.Activate{})
	l.call("bundle", order{Account: "ada", Amount: 4})
	l.rollBack()
	return l, right
}

func TestAnOverchargeThatLeftFromAnotherFieldThanRefundsCreditIsInDoubt(t *testing.T) {
	l, right := withheld(t)
	l.call("cash_in", order{Account: "ada"})
	wantMoved(t, l, right, 8)
}

func TestAWrongFeeIsInDoubtThoughItsTimerRanTogetherWithThePayout(t *testing.T) {
	for _, runner := range []string{"a wake", "a call", "nothing"} {
		t.Run(runner, func(t *testing.T) {
			right := shop(t, 1, "price,1 fee,5 pay_out,1")
			l := newLedger(t, right)
			l.call("topup", order{Account: "ada", Amount: 100})
			l.upgrade(shop(t, 1, "price,1 fee,50 pay_out,1"), command.Activate{})
			l.now += 201e9
			switch runner {
			case "a wake":
				l.order(command.Wake{Key: []byte("ada")})
			case "a call":
				l.call("topup", order{Account: "ada", Amount: 1})
			}
			l.rollBack()
			wantMoved(t, l, right, 45)
		})
	}
}

func TestAnOverchargeThatACardPaidIsInDoubtThoughTheRulesCountWhatCardsPay(t *testing.T) {
	if known.Bug(t, "ada is not in doubt for 27: ada 0 false") {
		return
	}
	l, under := overcharged(t, func(l *ledger) { l.call("charge", order{Account: "ada", Amount: 3}) })
	l.call("split", order{Account: "ada", Amount: 200})
	wantMoved(t, l, under[2], 27)
}

func TestPricesThatAreWrongBothWaysAreNettedWithNoDoubt(t *testing.T) {
	l, under := overcharged(t, func(l *ledger) { l.call("charge", order{Account: "ada", Amount: 3}) })
	l.upgrade(shop(t, 1, "price,0 fee,50"), command.Activate{})
	l.call("charge", order{Account: "ada", Amount: 7})
	l.rollBack()
	under[4] = under[2]
	wantListed(t, must(l.replay(rerate.Options{}, under, 0)), "ada 20 true")
}

func TestARefundWhoseNameWasSettledBeforeTheSpanIsInDoubt(t *testing.T) {
	l, under := overcharged(t, func(l *ledger) { l.call("bundle", order{Account: "ada", Amount: 1}) })
	l.upgrade(shop(t, 1, "price,2 fee,50"), command.Activate{})
	l.call("use", order{Account: "ada"})
	for _, refund := range refundsOf(must(l.replay(rerate.Options{}, under, 0))) { // which leans on version 4
		l.call("adjust", refund)
	}
	from := l.call("charge", order{Account: "ada", Amount: 3}).Index
	l.call("charge", order{Account: "bo", Amount: 3})
	l.rollBack()
	wantListed(t, must(l.replay(rerate.Options{FromIndex: from}, map[uint32]rerate.Rules{4: under[2]}, 0)),
		"ada 3 false adjust would not pay it (already_adjusted), and a refund from before index %d may have paid for these calls or for others\nbo 3 true", from)
}

func TestAMethodThatCameLaterCanBeLeftOut(t *testing.T) {
	right := shop(t, 0, "price,1") // which has no method apologize
	l := newLedger(t, right)
	l.call("set", order{Account: "ada", Amount: 100})
	l.upgrade(shop(t, 0, "price,10"), command.Activate{})
	l.call("charge", order{Account: "ada", Amount: 1})
	l.upgrade(shop(t, 1, "price,1"), command.Activate{})
	l.call("apologize", order{Account: "ada", Amount: 4})
	l.call("apologize", order{Account: "bo", Amount: 4})
	wantListed(t, must(l.replay(rerate.Options{Without: []string{"apologize"}}, map[uint32]rerate.Rules{2: right}, 0)), "ada 5 true\nbo -4 false")
}

func TestANewProjectPaysTheLongestKeysOnce(t *testing.T) {
	l := newLedger(t, built(t, "../../sdk/example"))
	for _, want := range []string{"", "already_adjusted"} {
		for _, last := range []string{"a", "b"} {
			refund := model.AdjustArgs{Account: strings.Repeat("k", 254) + last, Amount: 1, Incident: "version-2@0/1", Covers: []string{"version-2@0"}}
			if got := l.call("adjust", refund).Reason; got != want {
				t.Errorf("the account that ends in %s got %q, and not %q", last, got, want)
			}
		}
	}
}

// After a restore into the wrong version, each archive has one part of it.
func TestTheTwoPartsOfAVersionCanBeRefundedInEitherOrder(t *testing.T) {
	if known.Bug(t, "ada has 89, and should have 98") {
		return
	}
	first := rerate.Options{Until: node.End}
	l, under := overcharged(t, func(l *ledger) {
		first.Until.Index = l.call("charge", order{Account: "ada", Amount: 1}).Index
		l.call("charge", order{Account: "ada", Amount: 1})
	})
	for _, part := range []rerate.Options{{FromIndex: first.Until.Index + 1}, first} {
		for _, refund := range refundsOf(must(l.replay(part, under, 0))) {
			l.call("adjust", refund)
		}
	}
	if has := balanceOf(l, "ada"); has != 98 {
		t.Errorf("ada has %d, and should have 98", has)
	}
}
