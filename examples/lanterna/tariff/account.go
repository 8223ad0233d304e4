package tariff

import "slices"

const (
	rolloverLasts = 30 * day
	bonusFrom     = 10_000_000 // the least top-up that earns a bonus, in millionths
	moneyPerPoint = 100_000
	loyalFrom     = 5000 // the points that double the bonus
)

// An account is a record of any layout, as one command sees it. Its methods take and return
// millionths, unless they say that an amount is stored money. A method that returns an error may
// have changed the record, which is then not stored, but never the balance.
type account struct {
	*layout1
	micro    int64     // stored money in a millionth
	rollover *[]Bundle // nil before layout 2
	loyalty  *loyalty  // nil before layout 3
	past     *past     // nil outside credit control
	now      int64
}

// down rounds stored money down to millionths.
func (a *account) down(stored int64) int64 { return divide(stored, a.micro) }

// divide is x / y where neither is negative. In WebAssembly, Go calls a function to divide signed numbers.
func divide(x, y int64) int64 { return int64(uint64(x) / uint64(y)) }

func (a *account) balance() int64 { return a.down(a.Balance) }

// available is the money that no reservation holds.
func (a *account) available() int64 {
	return a.availableBeside(a.reserved().held)
}

func (a *account) availableBeside(held int64) int64 { return a.down(max(0, a.Balance-held)) }

// pay spends stored money, and returns by how much the balance that callers see has moved.
func (a *account) pay(stored int64) (charged int64) {
	before := a.balance()
	a.Balance -= stored
	a.Spent += stored
	return before - a.balance()
}

// takeIn adds to the balance, and to the total that explains why.
func (a *account) takeIn(total *int64, amount int64) error {
	if a.down(a.Credited+a.Received+a.Refunded)+amount > maxTotal {
		return errLimitReached
	}
	a.Balance += amount * a.micro
	*total += amount * a.micro
	return nil
}

func validAmount(amount int64) bool { return 1 <= amount && amount <= maxAmount }

func (a *account) topup(t *Tariff, amount int64) (credited int64, err error) {
	if !validAmount(amount) {
		return 0, errBadAmount
	}
	credited = amount + a.bonus(t, amount)
	if err := a.takeIn(&a.Credited, credited); err != nil {
		return 0, err
	}
	a.ToppedUpAt = a.now
	if a.loyalty != nil {
		a.loyalty.Points += amount / moneyPerPoint
	}
	return credited, nil
}

func (a *account) bonus(t *Tariff, amount int64) int64 {
	switch {
	case !t.bonus || amount < bonusFrom:
		return 0
	case a.loyalty != nil && a.loyalty.Points >= loyalFrom:
		return amount / 10
	}
	return amount / 20
}

func (a *account) refund(amount int64) error {
	if !validAmount(amount) {
		return errBadAmount
	}
	if amount > a.down(a.Spent-a.Refunded) {
		return errRefundExceedsSpent
	}
	return a.takeIn(&a.Refunded, amount)
}

func (a *account) send(to *account, amount int64) error {
	if amount > a.available() {
		return errInsufficientFunds
	}
	if err := to.takeIn(&to.Received, amount); err != nil {
		return err
	}
	a.Balance -= amount * a.micro
	a.Sent += amount * a.micro
	return nil
}

func (a *account) buy(t *Tariff, name string) (charged, expires int64, err error) {
	i, err := t.onSale(name)
	if err != nil {
		return 0, 0, err
	}
	if t.prices[i] > a.available() {
		return 0, 0, errInsufficientFunds
	}
	b := entry(&a.Bundles, uint8(i*codeStep))
	b.Units += offers[i].units
	b.Expires = max(b.Expires, a.now+offers[i].days*day)
	if a.loyalty != nil {
		b.Expires = midnight(b.Expires)
	}
	return a.pay(t.prices[i] * a.micro), b.Expires, nil
}

// entry returns the bundle of an offer, after adding an empty one in its place if there is none.
func entry(bundles *[]Bundle, offer uint8) *Bundle {
	i := 0
	for i < len(*bundles) && (*bundles)[i].Offer < offer {
		i++
	}
	if i == len(*bundles) { // as in every conversion, for less fuel than inserting
		*bundles = append(*bundles, Bundle{Offer: offer})
	} else if (*bundles)[i].Offer != offer {
		*bundles = slices.Insert(*bundles, i, Bundle{Offer: offer})
	}
	return &(*bundles)[i]
}

// tidy removes what has expired, and rolls over what was left of it where the layout allows.
func (a *account) tidy() {
	for len(a.Reservations) > 0 && a.Reservations[0].Expires <= a.now {
		if spare := a.Reservations[0].Spare; spare > 0 {
			a.Past[0].Spare += spare // Only credit control leaves any.
		}
		a.Reservations = a.Reservations[1:]
	}
	if anyExpired(a.Bundles, a.now) {
		a.expire(&a.Bundles, a.rollover)
	}
	if a.rollover != nil && anyExpired(*a.rollover, a.now) {
		a.expire(a.rollover, nil)
	}
}

// anyExpired is small enough to inline, and saves most commands the call to expire.
func anyExpired(bundles []Bundle, now int64) bool {
	for i := range bundles {
		if bundles[i].Expires <= now {
			return true
		}
	}
	return false
}

func (a *account) expire(bundles, rollover *[]Bundle) {
	for i := len(*bundles) - 1; i >= 0; i-- {
		b := (*bundles)[i]
		if b.Expires > a.now {
			continue
		}
		if rollover != nil && b.Units > 0 {
			*entry(rollover, b.Offer) = Bundle{b.Offer, b.Units, b.Expires + rolloverLasts}
		}
		*bundles = slices.Delete(*bundles, i, i+1)
	}
}
