package tariff

// IMSIPrefix makes the account of a CreditRequest stand for that of the SIM whose IMSI follows.
const IMSIPrefix = "imsi:"

// retiredLasts is for how long the network may still report on the sessions of a SIM that was swapped out.
const retiredLasts = hour

// A sim is the row under an IMSI.
type sim struct {
	Account string
	Since   int64 // when it became that account's
	Retired bool
}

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

func (o *office) swapSIM(tx tx, args Swap) (Swapped, error) {
	var a account
	record, err := o.find(tx.View, args.Account, &a)
	if err != nil {
		return Swapped{}, err
	}
	since := a.now
	switch s, err := o.findSIM(tx.View, args.IMSI); {
	case err == errBadIMSI:
		return Swapped{}, err
	case err == nil && s.Account != args.Account:
		return Swapped{}, errIMSITaken
	case err == nil:
		since = s.Since
	}
	previous := a.IMSI
	a.IMSI = args.IMSI
	tx.Put(args.Account, record)
	if s, err := o.findSIM(tx.View, previous); err == nil && s.Account == args.Account {
		o.sims.Put(tx.At(previous), &sim{Account: args.Account, Since: s.Since, Retired: true})
		o.forgetting.Set(tx.At(previous), nanoseconds(a.now+retiredLasts))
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

// resolve puts the account's name into a request that names only its SIM.
func (o *office) resolve(view view, r *CreditRequest) error {
	if len(r.Account) < len(IMSIPrefix) || r.Account[:len(IMSIPrefix)] != IMSIPrefix {
		return nil
	}
	s, err := o.findSIM(view, r.Account[len(IMSIPrefix):])
	reports := r.Kind == "update" || r.Kind == "termination"
	if err != nil || s.Retired && !reports {
		return errUnknownAccount
	}
	if 0 < r.Made && int64(r.Made) < s.Since { // It may be an earlier holder's.
		return errUnknownAccount
	}
	if s.Retired {
		for i := range r.Services {
			r.Services[i].Want = 0
		}
	}
	r.Account = s.Account
	return nil
}
