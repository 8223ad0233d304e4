package tariff

import "example.com/rulebook/sdk"

// An account that nobody uses for a year loses its credit and its plan.

const (
	year    = 365 * day
	lowLine = 5_000_000 // a balance that falls below this many millionths is announced

	// reprieve is a year for a use that no rules noted, and one by which the rollback may have outlasted the timer.
	reprieve = 2 * year
)

// An activity is what a payment took from an account, and how it left that.
type activity struct {
	taken, balance int64
	seen
}

func (a *account) activity(taken int64) activity { return activity{taken, a.balance(), a.seen()} }

// seen is how an account stood when its timer was last set, or else when it got its plan or was last used with that. It gives away any use under release 1.3.0's v5, which puts off no timer.
type seen struct {
	Turnover int64
	Reserved int64 // when its newest reservation was made
	Due      int64 // the timer
}

func (a *account) seen() seen {
	s := seen{Turnover: a.turnover()}
	if n := len(a.Reservations); n > 0 {
		s.Reserved = a.Reservations[n-1].Expires - reservationLasts
	}
	return s
}

// noticed is the last top-up that an account had when release 1.3.0's v6 gave it notice.
type noticed struct{ ToppedUpAt int64 }

func (o *office) noteActivity(e sdk.Entry, did activity) {
	o.noteActivityUntil(e, did, midnight(seconds(e.Now())+year))
}

func (o *office) noteActivityUntil(e sdk.Entry, did activity, expires int64) {
	if !o.startsExpiry && o.dormancy.Due(e) == 0 {
		if _, planned := o.seen.Get(e); planned {
			o.seen.Put(e, &did.seen)
		}
		return
	}
	o.expireAt(e, expires, did.seen)
	if did.balance < lowLine && lowLine <= did.balance+did.taken {
		o.lowBalance.Emit(e, &Notice{Amount: did.taken, Balance: did.balance})
	}
}

func (o *office) expireAt(e sdk.Entry, at int64, now seen) {
	now.Due = at
	o.dormancy.Set(e, nanoseconds(at))
	o.seen.Put(e, &now)
}

// isUnused reports whether an account has certainly not been used since its timer was set to due.
// Of a timer that release 1.3.0 set, nothing can show that.
func (o *office) isUnused(e sdk.Entry, a *account, due int64) bool {
	now := a.seen()
	then, _ := o.seen.Get(e)
	return then.Due == due && now.Turnover == then.Turnover && now.Reserved <= then.Reserved
}

// reprieved is the expiry of an account that may have been used unnoticed.
func (a *account) reprieved() int64 {
	return midnight(max(a.now, a.ToppedUpAt, int64(a.Dated), a.seen().Reserved) + reprieve)
}

// expiryAfterRenewal allows for a renewal that waited through a rollback. Its present is then its due time, and the account may have been used since.
func (o *office) expiryAfterRenewal(e sdk.Entry, a *account) int64 {
	due := seconds(o.dormancy.Due(e))
	if !o.isUnused(e, a, due) {
		return max(due, a.reprieved())
	}
	return max(due, midnight(a.now+year))
}

func (o *office) expire(e sdk.Entry) {
	record, a := o.accountIn(e)
	if !o.isUnused(e, &a, a.now) { // Taking credit late is better than taking it wrongly.
		o.expireAt(e, a.reprieved(), a.seen())
		return
	}
	o.seen.Delete(e)
	o.notices.Delete(e)
	o.plans.Delete(e)
	a.tidy()
	if lost := a.pay(a.available() * a.micro); lost > 0 {
		o.expired.Emit(e, &Notice{Amount: lost, Balance: a.balance()})
	}
	o.accounts.Put(e, record)
}
