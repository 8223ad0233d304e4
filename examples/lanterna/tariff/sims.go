package tariff

import "example.com/rulebook/sdk"

// IMSIPrefix makes the account of a CreditRequest stand for that of the SIM whose IMSI follows.
const IMSIPrefix = "imsi:"

// retiredLasts is for how long the network may still report on the sessions of a SIM that was swapped out.
const retiredLasts = hour

// A sim is the row under an IMSI.
type sim struct {
	Account string
	Since   int64 // when it became that account's, or 0 if the account was opened with it; negated if it then had to take it back
	Retired bool
}

// A holder is the account that last lost the SIM under an IMSI.
type holder struct{ Account string }

func (o *office) forgetSIM(e sdk.Entry) {
	s, _ := o.sims.Get(e)
	o.holders.Put(e, &holder{s.Account})
	o.sims.Delete(e)
}

func (s *sim) isOriginal() bool { return s.Since <= 0 }

func (s *sim) heldSince() int64 { return max(s.Since, -s.Since) }

// The arguments and replies of swap_sim and lookup.
type (
	Swap    struct{ Account, IMSI string }
	Swapped struct{ Previous string }
	Card    struct{ IMSI string }
	Holder  struct {
		Account string
		Balance int64
	}
)

func validIMSI(imsi string) bool {
	if len(imsi) < 6 || len(imsi) > 15 {
		return false
	}
	for i := range len(imsi) {
		if imsi[i] < '0' || imsi[i] > '9' {
			return false
		}
	}
	return true
}

func (o *office) findSIM(view view, imsi string) (*sim, error) {
	if !validIMSI(imsi) {
		return nil, errBadIMSI
	}
	s, found := o.sims.Get(view.At(imsi))
	if !found {
		return nil, errUnknownIMSI
	}
	return s, nil
}

// simOf returns the SIM under an IMSI if it is this account's, and otherwise nil.
func (o *office) simOf(view view, name, imsi string) *sim {
	if s, err := o.findSIM(view, imsi); err == nil && s.Account == name {
		return s
	}
	return nil
}

func (o *office) provision(tx tx, args Range) (Provisioned, error) {
	return o.provisionWith(tx, args, o.isInUse, o.claim)
}

// claim gives an account the SIM that it was opened with, unless that IMSI has one.
func (o *office) claim(tx tx, name, imsi string) {
	if _, found := o.sims.Get(tx.At(imsi)); !found {
		o.sims.Put(tx.At(imsi), &sim{Account: name, Since: o.ownSince(tx, name, imsi)})
	}
}

// ownSince is the Since of an original SIM. Another account may have had its IMSI, and paid for its use.
func (o *office) ownSince(tx tx, name, imsi string) int64 {
	if last, found := o.holders.Get(tx.At(imsi)); found && last.Account != name {
		return -seconds(tx.Now())
	}
	return 0
}

// mayBeUnregistered reports whether an IMSI that has no SIM may be that of an account from before v6. Rules cannot search the accounts,
// but only provision gave those their IMSIs.
func (o *office) mayBeUnregistered(tx tx, imsi string) bool {
	if isInBlock(imsi, provisionedIMSIs) {
		_, givenUp := o.holders.Get(tx.At(imsi))
		return !givenUp
	}
	return o.raised > 0 && o.mayBeOfEarlierRelease(tx, imsi)
}

func isInBlock(imsi, prefix string) bool { return len(imsi) == 15 && imsi[:len(prefix)] == prefix }

func (o *office) swapSIM(tx tx, args Swap) (Swapped, error) {
	var a account
	record, err := o.find(tx.View, args.Account, &a)
	if err != nil {
		return Swapped{}, err
	}
	previous, since := a.IMSI, a.now
	if args.IMSI == previous && validIMSI(previous) {
		since = o.ownSince(tx, args.Account, previous)
	}
	switch s, err := o.findSIM(tx.View, args.IMSI); {
	case err == errUnknownIMSI:
		if args.IMSI != previous && o.mayBeUnregistered(tx, args.IMSI) {
			return Swapped{}, errIMSITaken
		}
	case err != nil:
		return Swapped{}, err
	case s.Account == args.Account && args.IMSI == previous:
		since = s.Since
	case s.Account == args.Account:
		since = max(s.heldSince(), 1) // One that comes back is no longer original, so that the one between stays old.
	case args.IMSI != previous || s.isOriginal():
		return Swapped{}, errIMSITaken
	default: // An earlier release gave it away before its owner had registered it.
		other, _ := tx.Get(s.Account)
		if other.IMSI == args.IMSI {
			other.IMSI = ""
			tx.Put(s.Account, other)
		}
		o.forgetSIM(tx.At(args.IMSI))
		since = -max(a.now, int64(other.Dated)+1) // so that no copy of what that has paid for is charged here
	}
	a.IMSI = args.IMSI
	tx.Put(args.Account, record)
	if validIMSI(previous) {
		o.claim(tx, args.Account, previous)
	}
	if s := o.simOf(tx.View, args.Account, previous); s != nil {
		s.Retired = true
		o.sims.Put(tx.At(previous), s)
		if !a.Pooled { // Only its row tells it from the many that share such an account.
			o.forgetting.Set(tx.At(previous), nanoseconds(max(a.now, int64(a.Dated))+retiredLasts)) // The network's clock may be fast.
		}
	}
	o.sims.Put(tx.At(args.IMSI), &sim{Account: args.Account, Since: since})
	o.forgetting.Set(tx.At(args.IMSI), 0)
	return Swapped{previous}, nil
}

func (o *office) lookup(view view, args Card) (Holder, error) {
	s, err := o.findSIM(view, args.IMSI)
	if err != nil {
		return Holder{}, err
	}
	if s.Retired {
		return Holder{}, errUnknownIMSI
	}
	record, _ := view.Get(s.Account)
	return Holder{s.Account, o.money(record)}, nil
}

// creditControl lets a SIM that was swapped out only report what it has used.
func (o *office) creditControl(tx tx, args CreditRequest) (Credit, error) {
	if args.Account == TermsKey {
		return Credit{}, o.setTerms(tx, &args)
	}
	named := args.Account
	if err := o.resolve(tx.View, &args); err != nil {
		return Credit{}, err
	}
	var a account
	record, err := o.load(tx.View, args.Account, &a)
	if err != nil {
		return Credit{}, err
	}
	// This comes after the load, since readers of the feed take the key after the SIM's for the payer's.
	if args.Made == 0 && args.Account != named && o.ranForLastHolder(tx.View, &args) {
		return Credit{}, errUnknownAccount
	}
	if o.isFromOldSIM(tx.View, &args, &a) {
		if args.Kind != "update" && args.Kind != "termination" {
			return Credit{}, errUnknownAccount
		}
		for i := range args.Services {
			args.Services[i].Want = 0
		}
		// The next holder's time must begin after this date, which a fast clock puts in the future.
		e, after := tx.At(args.IMSI), nanoseconds(int64(args.Made)+1)
		if due := o.forgetting.Due(e); 0 < due && due < after {
			o.forgetting.Set(e, after)
		}
	}
	return o.serve(tx, record, &a, &args)
}

// resolve makes a request that names only its SIM name the account too.
func (o *office) resolve(view view, r *CreditRequest) error {
	if len(r.Account) < len(IMSIPrefix) || r.Account[:len(IMSIPrefix)] != IMSIPrefix {
		return nil
	}
	r.IMSI = r.Account[len(IMSIPrefix):]
	s, err := o.findSIM(view, r.IMSI)
	if err != nil || 0 < r.Made && int64(r.Made) < s.heldSince() { // It may be an earlier holder's.
		return errUnknownAccount
	}
	r.Account = s.Account
	return nil
}

// ranForLastHolder reports whether another account, which had the request's SIM before, remembers it. A report needs no such check, since it finds no session.
func (o *office) ranForLastHolder(view view, r *CreditRequest) bool {
	if r.Kind != "event" && r.Kind != "initial" {
		return false
	}
	last, found := o.holders.Get(view.At(r.IMSI))
	if !found || last.Account == r.Account {
		return false
	}
	var a account
	if _, err := o.find(view, last.Account, &a); err != nil {
		return false
	}
	a.recall()
	if r.Kind == "event" {
		return a.checkEventIsNew(r) != nil
	}
	this := a.traceOfRequest(r)
	_, known := a.takeSession(r.Session)
	return known || a.findTrace(&this) != nil
}

// isFromOldSIM knows a SIM that was swapped out by its row, or once that has gone, by the account's having been given another.
func (o *office) isFromOldSIM(view view, r *CreditRequest, a *account) bool {
	if r.IMSI == a.IMSI || !validIMSI(r.IMSI) {
		return false
	}
	if used := o.simOf(view, r.Account, r.IMSI); used != nil {
		return used.Retired
	}
	present := o.simOf(view, r.Account, a.IMSI)
	return !a.Pooled && present != nil && !present.isOriginal()
}
