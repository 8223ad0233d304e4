package model

import "strconv"

const (
	year       = 365 * day
	lowBalance = 5_000_000
)

// storeActive stores an account. From v6 on, it first notes activity that took x millionths from it.
// So does v5, if dormant is set.
func (c *command) storeActive(name string, a *account, x int64) {
	if c.version.HasSteps() || a.dormant != 0 {
		a.dormant = midnight(c.now + year)
		if left := down(a.balance); left < lowBalance && left+x >= lowBalance {
			c.emit(name, "low_balance", Notice{Amount: x, Balance: left})
		}
	}
	c.ledger.store(name, a)
}

func (a *account) planName() string {
	if a.plan == 0 {
		return ""
	}
	return offers[a.plan-1].name
}

func (c *command) checkPlan(offer string, at int64) string {
	if i, price := onSale(c.version, offer); offer != "" && (price == 0 || offers[i].days != 30) {
		return "unknown_offer"
	}
	if at > c.now+year {
		return "bad_time"
	}
	return ""
}

func (c *command) givePlan(name string, a *account, offer string, at int64) {
	a.plan, a.renews = 0, 0
	if offer != "" {
		i, _ := onSale(c.version, offer)
		a.plan, a.renews = int64(i+1), max(at, c.now+1)
	}
	c.ledger.store(name, a)
}

func (c *command) subscribe(args *SubscribeArgs) Answer {
	var a account
	if reason := c.load(args.Account, &a); reason != "" {
		return declined(reason, &SubscribeReply{})
	}
	if reason := c.checkPlan(args.Offer, args.At); reason != "" {
		return declined(reason, &SubscribeReply{})
	}
	c.givePlan(args.Account, &a, args.Offer, args.At)
	return ok(&SubscribeReply{Renews: a.renews})
}

func (c *command) enrol(args *EnrolArgs) Answer {
	reply := &EnrolReply{}
	if badRange(args.First, args.Count) {
		return declined("bad_range", reply)
	}
	if reason := c.checkPlan(args.Offer, args.At); reason != "" {
		return declined(reason, reply)
	}
	var a account
	for n := args.First; n < args.First+uint64(args.Count); n++ {
		if name := strconv.FormatUint(n, 10); c.ledger.load(name, &a) {
			c.givePlan(name, &a, args.Offer, args.At)
			reply.Enrolled++
		}
	}
	return ok(reply)
}

// renew is the timer of that name.
func (c *command) renew(name string, a *account) {
	a.renews = c.now + 30*day
	c.stored = down(a.balance)
	offer, paid := a.planName(), *a
	paid.tidy(c.now)
	if _, reason := c.purchase(&paid, offer); reason != "" {
		_, price := onSale(c.version, offer)
		c.emit(name, "renewal_missed", Notice{offer, price, c.stored})
		c.ledger.store(name, a)
		return
	}
	*a = paid
	c.emit(name, "renewed", Notice{offer, c.charged(a), down(a.balance)})
	c.storeActive(name, a, c.charged(a))
}

// lapse is the timer dormant.
func (c *command) lapse(name string, a *account) {
	a.dormant, a.plan, a.renews = 0, 0, 0
	a.tidy(c.now)
	if lost := a.available(); lost > 0 {
		a.pay(lost * micro)
		c.emit(name, "credit_expired", Notice{Amount: lost, Balance: down(a.balance)})
	}
	c.ledger.store(name, a)
}
