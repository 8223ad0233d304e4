package tariff

import (
	"strconv"

	"example.com/rulebook/sdk"
)

const planDays = 30

// A plan is an offer that an account buys whenever its timer comes due.
type plan struct{ Offer uint8 }

// A Cycle is a plan, and when it is first paid for.
type Cycle struct {
	Offer string // empty for no plan
	At    int64
}

// A Subscription gives an account a plan.
type Subscription struct {
	Account string
	Cycle
}

// An Enrolment gives a run of accounts a plan.
type Enrolment struct {
	First uint64
	Count uint32
	Cycle
}

// Their replies.
type (
	Subscribed struct{ Renews int64 }
	Enrolled   struct{ Enrolled int64 }
)

func (o *office) subscribe(tx tx, args Subscription) (Subscribed, error) {
	var a account
	if _, err := o.find(tx.View, args.Account, &a); err != nil {
		return Subscribed{}, err
	}
	p, renews, err := o.check(args.Cycle, a.now)
	if err != nil {
		return Subscribed{}, err
	}
	o.give(tx.At(args.Account), p, renews)
	return Subscribed{renews}, nil
}

func (o *office) enrol(tx tx, args Enrolment) (reply Enrolled, _ error) {
	if !validRange(args.First, args.Count) {
		return reply, errBadRange
	}
	p, renews, err := o.check(args.Cycle, seconds(tx.Now()))
	if err != nil {
		return reply, err
	}
	for n := range uint64(args.Count) {
		name := strconv.FormatUint(args.First+n, 10)
		if o.exists(tx, name) {
			o.give(tx.At(name), p, renews)
			reply.Enrolled++
		}
	}
	return reply, nil
}

func (o *office) exists(tx tx, name string) bool {
	if o.isInUse(tx, name) {
		return true
	}
	_, found := tx.Get(name)
	return found
}

// isInUse knows a busy account by its timer. The records of 32 such would not fit in one command.
func (o *office) isInUse(tx tx, name string) bool { return o.dormancy.Due(tx.At(name)) != 0 }

// check returns zeros for a cycle with no offer.
func (o *office) check(c Cycle, now int64) (_ plan, renews int64, _ error) {
	i, _ := o.onSale(c.Offer)
	switch {
	case c.Offer != "" && offers[i].days != planDays:
		return plan{}, 0, errUnknownOffer
	case c.At > now+year:
		return plan{}, 0, errBadTime
	case c.Offer == "":
		return plan{}, 0, nil
	}
	return plan{uint8(i * codeStep)}, max(c.At, now+1), nil
}

func (o *office) give(e sdk.Entry, p plan, renews int64) {
	if renews == 0 {
		o.plans.Delete(e) // and its timer with it
		return
	}
	o.plans.Put(e, &p)
	o.renewal.Set(e, nanoseconds(renews))
}

func (o *office) renew(e sdk.Entry) {
	o.renewal.Set(e, e.Now()+nanoseconds(planDays*day))
	p, _ := o.plans.Get(e)
	i := p.Offer / codeStep
	record, a := o.accountIn(e)
	a.tidy()
	charged, _, err := a.buy(o.Tariff, offers[i].name)
	if err != nil {
		o.missed.Emit(e, &Notice{offers[i].name, o.prices[i], a.balance()})
		return
	}
	o.accounts.Put(e, record)
	o.renewed.Emit(e, &Notice{offers[i].name, charged, a.balance()})
	o.noteActivity(e, a.activity(charged))
}
