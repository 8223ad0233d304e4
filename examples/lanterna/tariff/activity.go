package tariff

import "example.com/rulebook/sdk"

// An account that nobody uses for a year loses its credit and its plan.

const (
	year    = 365 * day
	lowLine = 5_000_000 // a balance that falls below this many millionths is announced
)

// An activity is what a payment took from an account, and how it left that.
type activity struct{ taken, balance int64 }

func (a *account) activity(taken int64) activity { return activity{taken, a.balance()} }

func (o *office) noteActivity(e sdk.Entry, did activity) {
	if !o.startsExpiry && o.dormancy.Due(e) == 0 {
		return
	}
	o.dormancy.Set(e, nanoseconds(midnight(seconds(e.Now())+year)))
	if did.balance < lowLine && lowLine <= did.balance+did.taken {
		o.lowBalance.Emit(e, &Notice{Amount: did.taken, Balance: did.balance})
	}
}

func (o *office) expire(e sdk.Entry) {
	record, a := o.accountIn(e)
	o.plans.Delete(e)
	a.tidy()
	if lost := a.pay(a.available() * a.micro); lost > 0 {
		o.expired.Emit(e, &Notice{Amount: lost, Balance: a.balance()})
	}
	o.accounts.Put(e, record)
}
