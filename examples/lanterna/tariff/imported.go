package tariff

import (
	"errors"

	"example.com/rulebook/sdk"
)

// What an imported entry must be like. RULES.md has the reasons.

var (
	errUnexplainedBalance = errors.New("unexplained_balance")
	errBadBundles         = errors.New("bad_bundles")
	errBadReservation     = errors.New("bad_reservation")
	errUnregisteredIMSI   = errors.New("unregistered_imsi")
	errBadPast            = errors.New("bad_past")
	errBadPlan            = errors.New("bad_plan")
)

// checkImport is for rules that have no SIMs.
func (b *book[R]) checkImport(view sdk.View[R], args Lookup) (none struct{}, _ error) {
	return none, b.checkRecord(view, args.Account, func(string) bool { return false })
}

func (b *book[R]) checkRecord(view sdk.View[R], key string, hasSIM func(imsi string) bool) error {
	record, _ := view.Get(key)
	a := b.accountOf(record)
	if len(key) > maxName && a.Balance != 0 { // Such a record is the rules' own note, and no call could reach its money.
		return errBadAccount
	}
	if err := a.checkSound(); err != nil {
		return err
	}
	// swap_sim could give away any other IMSI. Rules that follow an earlier release's wait until all are registered.
	if validIMSI(a.IMSI) && !isInBlock(a.IMSI, provisionedIMSIs) && b.raised == 0 && !hasSIM(a.IMSI) {
		return errUnregisteredIMSI
	}
	return nil
}

func (a *account) checkSound() error {
	most := maxTotal * a.micro
	for _, amount := range [...]int64{a.Balance, a.Credited, a.Received, a.Refunded, a.Spent, a.Sent, a.Overrun} {
		if amount < 0 || amount >= most+a.micro {
			return errBadAmount
		}
	}
	takenIn := a.Credited + a.Received + a.Refunded
	switch {
	case a.down(takenIn) > maxTotal:
		return errLimitReached
	case a.Balance != takenIn-a.Spent-a.Sent:
		return errUnexplainedBalance
	case !soundBundles(a.Bundles), a.rollover != nil && !soundBundles(*a.rollover):
		return errBadBundles
	}
	for i := range a.Reservations {
		r := &a.Reservations[i]
		if r.Service < voice || r.Service >= services || min(r.Bundled, r.Held, r.Bought, r.Rate) < 0 || r.Held > most {
			return errBadReservation
		}
	}
	for i := range a.Past {
		if p := &a.Past[i]; i > 0 || len(p.Events.Traces)%traceSize != 0 || len(p.Requests.Traces)%traceSize != 0 {
			return errBadPast
		}
	}
	return nil
}

func isOffer(code uint8) bool {
	return code%codeStep == 0 && int(code/codeStep) < len(offers) && offers[code/codeStep].name != ""
}

func soundBundles(bundles []Bundle) bool {
	for i, b := range bundles {
		if !isOffer(b.Offer) || b.Units < 0 || b.Units > maxTotal || i > 0 && b.Offer <= bundles[i-1].Offer {
			return false
		}
	}
	return true
}

// checkImport also holds SIMs and plans to their accounts.
func (o *office) checkImport(view view, args Lookup) (none struct{}, _ error) {
	e := view.At(args.Account)
	if s, isSIM := o.sims.Get(e); isSIM {
		var a account
		if _, err := o.find(view, s.Account, &a); err != nil || !validIMSI(args.Account) {
			return none, errBadIMSI
		}
	}
	_, isAccount := view.Get(args.Account)
	if p, planned := o.plans.Get(e); planned && (!isAccount || !isOffer(p.Offer) || o.renewal.Due(e) == 0) {
		return none, errBadPlan
	}
	return none, o.checkRecord(view, args.Account, func(imsi string) bool { return o.simOf(view, args.Account, imsi) != nil })
}
