package model

import "slices"

func (c *command) open(args *OpenArgs) Answer {
	var a account
	switch reason := c.load(args.Account, &a); reason {
	case "":
		return declined("account_exists", &OpenReply{Balance: down(a.balance)})
	case "bad_account":
		return declined(reason, &OpenReply{})
	}
	a.layout, a.openedAt = uint8(c.version.Layout()), c.now
	c.ledger.store(args.Account, &a)
	return ok(&OpenReply{})
}

func (c *command) balance(args *BalanceArgs) Answer {
	var a account
	if reason := c.start(args.Account, &a); reason != "" {
		return declined(reason, &BalanceReply{})
	}
	return ok(&BalanceReply{Balance: down(a.balance)})
}

func validAmount(amount int64) bool { return 1 <= amount && amount <= maxAmount }

func (c *command) topup(args *TopupArgs) Answer {
	decline := func(reason string) Answer { return declined(reason, &TopupReply{Balance: c.stored}) }
	var a account
	if reason := c.start(args.Account, &a); reason != "" {
		return decline(reason)
	}
	if !validAmount(args.Amount) {
		return decline("bad_amount")
	}
	credited := args.Amount + c.bonus(args.Amount, a.points)
	if !a.hasRoom(credited) {
		return decline("limit_reached")
	}
	a.balance += credited * micro
	a.credited += credited * micro
	a.toppedUpAt = c.now
	if c.version.Number == 5 {
		a.points += args.Amount / 100_000
	}
	if c.trips(args.Account, uint64(args.Amount)) {
		return failed()
	}
	c.ledger.store(args.Account, &a)
	return ok(&TopupReply{Credited: credited, Balance: down(a.balance)})
}

func (c *command) bonus(amount, points int64) int64 {
	switch {
	case c.version.Number == 1 || amount < 10_000_000:
		return 0
	case c.version.Number == 5 && points >= 5000:
		return amount / 10
	}
	return amount / 20
}

func (c *command) charge(args *ChargeArgs) Answer {
	decline := func(reason string) Answer { return declined(reason, &ChargeReply{Balance: c.stored}) }
	var a account
	if reason := c.start(args.Account, &a); reason != "" {
		return decline(reason)
	}
	t, reason := termsOf(c.version, c.now, args.Service, args.Zone)
	if reason != "" {
		return decline(reason)
	}
	if args.Units < 1 || args.Units > maxUnits {
		return decline("bad_units")
	}
	if !a.prepay(t, args.Units) {
		return decline("insufficient_funds")
	}
	if args.Units > 1 && c.trips(args.Account, uint64(args.Units)) {
		return failed()
	}
	c.ledger.store(args.Account, &a)
	return ok(&ChargeReply{Charged: c.charged(&a), Balance: down(a.balance)})
}

func (c *command) usage(args *UsageArgs) Answer {
	decline := func(reason string) Answer { return declined(reason, &UsageReply{Balance: c.stored}) }
	var a account
	if reason := c.start(args.Account, &a); reason != "" {
		return decline(reason)
	}
	t, reason := termsOf(c.version, c.now, args.Service, args.Zone)
	if reason != "" {
		return decline(reason)
	}
	if args.Used < 0 || args.Used > maxUnits || args.Want < 0 || args.Want > maxUnits {
		return decline("bad_units")
	}
	own := func(r reservation) bool { return !r.Session && r.ID == args.ID }
	var bundled, bought, ceiling int64
	if i := slices.IndexFunc(a.reservations, own); i >= 0 && a.reservations[i].Service == t.service {
		r := a.reservations[i] // a copy will do, since it is removed next
		bundled, bought = r.take(args.Used)
		ceiling = min(r.Held, up(bought*r.Rate)*micro)
	}
	a.release(own)
	a.count(t.service, bundled)
	left := args.Used - bundled - bought
	a.collect(min(a.use(t, left+bought), ceiling+t.cost(left)))

	var granted int64
	if args.Want > 0 {
		refusal := "too_many_reservations"
		if len(a.find(func(r reservation) bool { return !r.Session })) < a.maxReservations() {
			granted, refusal = a.reserve(reservation{ID: args.ID}, t, args.Want, c.now), "insufficient_funds"
		}
		if granted == 0 && args.Used == 0 {
			return decline(refusal)
		}
	}
	if c.trips(args.Account, args.ID+uint64(args.Used)) {
		return failed()
	}
	c.ledger.store(args.Account, &a)
	return ok(&UsageReply{Granted: granted, Charged: c.charged(&a), Balance: down(a.balance)})
}

func (c *command) buy(args *BuyArgs) Answer {
	decline := func(reason string) Answer { return declined(reason, &BuyReply{Balance: c.stored}) }
	var a account
	if reason := c.start(args.Account, &a); reason != "" {
		return decline(reason)
	}
	i, price := onSale(c.version, args.Offer)
	if price == 0 {
		return decline("unknown_offer")
	}
	if price > a.available() {
		return decline("insufficient_funds")
	}
	a.pay(price * micro)
	expires := c.now + offers[i].days*day
	if c.version.Number == 5 {
		expires = midnight(expires)
	}
	a.bundles[i] = bundle{a.bundles[i].units + offers[i].units, expires}
	c.ledger.store(args.Account, &a)
	return ok(&BuyReply{Charged: c.charged(&a), Expires: expires, Balance: down(a.balance)})
}

func (c *command) transfer(args *TransferArgs) Answer {
	decline := func(reason string) Answer { return declined(reason, &TransferReply{Balance: c.stored}) }
	var from, to account
	if reason := c.start(args.Account, &from); reason != "" {
		return decline(reason)
	}
	if !validAmount(args.Amount) {
		return decline("bad_amount")
	}
	if args.To == args.Account {
		return decline("same_account")
	}
	if reason := c.load(args.To, &to); reason != "" {
		return decline(reason)
	}
	if args.Amount > from.available() {
		return decline("insufficient_funds")
	}
	if !to.hasRoom(args.Amount) {
		return decline("limit_reached")
	}
	from.balance -= args.Amount * micro
	from.sent += args.Amount * micro
	to.balance += args.Amount * micro
	to.received += args.Amount * micro
	if c.trips(args.Account, uint64(args.Amount)) {
		return failed()
	}
	c.ledger.store(args.Account, &from)
	c.ledger.store(args.To, &to)
	return ok(&TransferReply{Sent: args.Amount, Balance: down(from.balance)})
}

func (c *command) refund(args *RefundArgs) Answer {
	decline := func(reason string) Answer { return declined(reason, &RefundReply{Balance: c.stored}) }
	var a account
	if reason := c.start(args.Account, &a); reason != "" {
		return decline(reason)
	}
	if !validAmount(args.Amount) {
		return decline("bad_amount")
	}
	if args.Amount > down(a.spent-a.refunded) {
		return decline("refund_exceeds_spent")
	}
	if !a.hasRoom(args.Amount) {
		return decline("limit_reached")
	}
	a.balance += args.Amount * micro
	a.refunded += args.Amount * micro
	if c.trips(args.Account, uint64(args.Amount)) {
		return failed()
	}
	c.ledger.store(args.Account, &a)
	return ok(&RefundReply{Credited: args.Amount, Balance: down(a.balance)})
}

func (c *command) quote(args *QuoteArgs) Answer {
	decline := func(reason string) Answer { return declined(reason, &QuoteReply{Balance: c.stored}) }
	var a account
	if reason := c.start(args.Account, &a); reason != "" {
		return decline(reason)
	}
	t, reason := termsOf(c.version, c.now, args.Service, args.Zone)
	if reason != "" {
		return decline(reason)
	}
	if args.Units < 1 || args.Units > maxUnits {
		return decline("bad_units")
	}
	cost := t.cost(args.Units - min(args.Units, a.free(t)))
	return ok(&QuoteReply{Cost: up(cost), Balance: down(a.balance)})
}

func (c *command) account(args *AccountArgs) Answer {
	var a account
	if reason := c.load(args.Account, &a); reason != "" {
		return declined(reason, &AccountReply{})
	}
	return ok(a.describe(args.Account))
}

func (c *command) provision(args *ProvisionArgs) Answer {
	reply := &ProvisionReply{}
	if args.Count < 1 || args.Count > 32 || args.First > 1_000_000_000_000_000 {
		return declined("bad_range", reply)
	}
	o := &origin{*args, c.now, c.version.Layout()}
	var a account
	for n := args.First; n < args.First+uint64(args.Count); n++ {
		if c.ledger.plant(n, o) {
			o.expand(n, &a)
			reply.Opened++
			reply.Credited += down(a.credited)
		}
	}
	c.ledger.size.Add(reply.Opened)
	return ok(reply)
}
