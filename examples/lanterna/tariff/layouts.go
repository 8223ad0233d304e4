package tariff

import "example.com/rulebook/sdk"

// layout1 is an account as it was stored at launch, with money in millionths. A record type can change only with its layout.
type layout1 struct {
	Balance      int64         // Credited + Received + Refunded - Spent - Sent
	Bundles      []Bundle      // lowest offer first
	Reservations []Reservation // oldest first, so in order of expiry
	Subscriber
	Credited, Spent              int64
	VoiceUsed, SMSUsed, DataUsed int64
	ToppedUpAt                   int64
	Received, Refunded, Sent     int64
	Overrun                      int64       // usage that Balance could not pay for
	Sessions                     []Session   // least recently heard first
	Dated                        uint32      // when the network made the newest request of credit control that has run
	Events                       []PaidEvent // the latest, lowest At first
	Past                         []past      // one, from the first request of credit control on, so that other accounts store none of its fields
}

// layout2 keeps all money in billionths, and adds what was left of expired bundles.
type layout2 struct {
	layout1
	Rollover []Bundle
}

// layout3 adds the loyalty scheme, whose offers go out by postcode.
type layout3 struct {
	layout2
	loyalty
}

type loyalty struct {
	Postcode string
	Points   int64
}

// A Subscriber is whose account it is.
type Subscriber struct {
	Name, Email, Address string
	IMSI, ICCID, IMEI    string
	Card                 string // the payment provider's token
	Document             []byte // the digest of their identity document
	OpenedAt             int64
	Pooled               bool // many SIMs share the account
}

// A Bundle is what is left of an offer that was bought.
type Bundle struct {
	Offer   uint8
	Units   int64
	Expires int64
}

// A Reservation sets units and money aside for a grant until it is reported on, and keeps its terms.
type Reservation struct {
	ID      uint64 // of a usage, or of a session
	Service uint8
	Bundled int64 // units of the account's bundles
	Held    int64 // money
	Expires int64
	Bought  int64 // the units that Held is for
	Rate    int64 // their price, in billionths in every layout

	// The rest is zero unless credit control made it.
	Session bool
	Group   uint32
	Part    uint64
	Number  uint32 // of the request that it was granted to
	Ended   bool   // it is kept only for a report that may have been overtaken
	Spare   int64  // the octets that it covers beside its kilobytes
	EndedBy uint32 // the lowest number of a request that ended it
	Shared  bool   // a report that lacked its name may have meant it
}

func (r *layout1) account() account { return account{layout1: r, micro: 1} }

func (r *layout2) account() account {
	return account{layout1: &r.layout1, micro: 1000, rollover: &r.Rollover}
}

func (r *layout3) account() account {
	a := r.layout2.account()
	a.loyalty = &r.loyalty
	return a
}

// A conversion fills in its result where it stands. A literal would cost two more copies of the record.
func toLayout2(_ string, old *layout1, activated int64) (r layout2) {
	r.layout1 = *old
	r.Rollover = sdk.Slice[Bundle](len(offers))
	a := r.account()
	a.now = seconds(activated)
	a.refineMoney()
	a.startRollover()
	return r
}

func toLayout3(_ string, old *layout2, activated int64) (r layout3) {
	r.layout2 = *old
	a := r.account()
	a.now = seconds(activated)
	a.startLoyalty()
	return r
}

// refineMoney turns millionths into billionths.
func (a *account) refineMoney() {
	a.Balance *= 1000
	a.Credited *= 1000
	a.Received *= 1000
	a.Refunded *= 1000
	a.Spent *= 1000
	a.Sent *= 1000
	a.Overrun *= 1000
	for i := range a.Reservations {
		a.Reservations[i].Held *= 1000
	}
}

// startRollover rolls over what has expired. An account with nothing to roll over gets a gift.
func (a *account) startRollover() {
	a.tidy()
	if len(*a.rollover) == 0 && len(a.Bundles) > 0 {
		first := a.Bundles[0]
		*entry(a.rollover, first.Offer) = Bundle{first.Offer, first.Units / 10, a.now + rolloverLasts}
	}
}

// startLoyalty rewards past spending and each day as a customer.
func (a *account) startLoyalty() {
	for i := len(a.Address) - 2; i >= 0; i-- { // strings.LastIndex takes longer than all the rest
		if a.Address[i:i+2] == ", " {
			a.Address, a.loyalty.Postcode = a.Address[:i], a.Address[i+2:]
			break
		}
	}
	a.loyalty.Points = a.down(a.Spent)/moneyPerPoint + max(0, a.now-a.OpenedAt)/day
	lastUntilMidnight(a.Bundles)
	lastUntilMidnight(*a.rollover)
}

func lastUntilMidnight(bundles []Bundle) {
	for i := range bundles {
		bundles[i].Expires = midnight(bundles[i].Expires)
	}
}
