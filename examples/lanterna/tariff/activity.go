package tariff

import "example.com/rulebook/sdk"

// An account that nobody uses for a year loses its credit and its plan.

const (
	year    = 365 * day
	lowLine = 5_000_000 // a balance that falls below this many millionths is announced
)

// An activity is what a payment took from an account, and how it left that.
type activity struct{ taken, balance, turnover int64 }

func (a *account) activity(taken int64) activity { return activity{taken, a.balance(), a.turnover()} }

// seen is what an account's turnover was when its timer was last set.
type seen struct{ Turnover int64 }

func (o *office) noteActivity(e sdk.Entry, did activity) {
	if !o.startsExpiry && o.dormancy.Due(e) == 0 {
		return
	}
	o.expireAt(e, midnight(seconds(e.Now())+year), did.turnover)
	if did.balance < lowLine && lowLine <= did.balance+did.taken {
		o.lowBalance.Emit(e, &Notice{Amount: did.taken, Balance: did.balance})
	}
}

func (o *office) expireAt(e sdk.Entry, at, turnover int64) {
	o.dormancy.Set(e, nanoseconds(at))
	o.seen.Put(e, &seen{turnover})
}

func (o *office) expire(e sdk.Entry) {
	record, a := o.accountIn(e)
	used := max(a.ToppedUpAt, int64(a.Dated))
	switch last, noted := o.seen.Get(e); {
	case noted && last.Turnover != a.turnover(): // It was used during a rollback to release 1.3.0's v5, which notes nothing.
		o.expireAt(e, midnight(max(a.now, used)+year), a.turnover())
		return
	case !noted && midnight(used+year) > a.now: // That release's v6 set the timer, so only the record can tell of such use.
		o.expireAt(e, midnight(used+year), a.turnover())
		return
	}
	o.seen.Delete(e)
	o.plans.Delete(e)
	a.tidy()
	if lost := a.pay(a.available() * a.micro); lost > 0 {
		o.expired.Emit(e, &Notice{Amount: lost, Balance: a.balance()})
	}
	o.accounts.Put(e, record)
}
