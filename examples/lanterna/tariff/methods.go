package tariff

import "example.com/rulebook/sdk"

// Register makes t the rules that this module runs. Call it from init.
func (t Tariff) Register() {
	var into1 sdk.Conversion[layout1]
	into2 := sdk.From(toLayout2)
	if t.from140 != nil {
		into1, into2 = t.from140.layout1, t.from140.layout2
	}
	switch t.layout {
	case 1:
		register(&t, (*layout1).account, into1)
	case 2:
		register(&t, (*layout2).account, into2)
	case 3:
		t.registerWithParts(&t)
	}
}

func registerCaretaker(t *Tariff) {
	o := newOffice(t)
	o.registerRules(o.caretaker())
}

// A book is a tariff over records of the layout R.
type book[R any] struct {
	*Tariff
	accountOf func(*R) account
	// noted follows each payment, from v5 on.
	noted func(tx sdk.Tx[R], name string, did activity)
}

func register[R any](t *Tariff, accountOf func(*R) account, convert sdk.Conversion[R]) {
	b := &book[R]{Tariff: t, accountOf: accountOf}
	rules := rulesOf(b, b.creditControl, b.provision, b.statement, b.checkImport)
	rules.Convert = convert
	sdk.Register(rules)
}

// rulesOf returns what every version has, given the methods that later ones extend.
func rulesOf[R, S any](
	b *book[R],
	creditControl func(sdk.Tx[R], CreditRequest) (Credit, error),
	provision func(sdk.Tx[R], Range) (Provisioned, error),
	statement func(sdk.View[R], Lookup) (S, error),
	checkImport func(sdk.View[R], Lookup) (struct{}, error),
) sdk.Rules[R] {
	methods := []sdk.Method[R]{
		sdk.Write("open", "Opens an account with no money and no bundles.", b.open),
		sdk.Write("topup", "Adds money, in millionths.", b.topup),
		sdk.Write("charge", "Charges for units of voice, sms or data, if the account can pay.", b.charge),
		sdk.Write("usage", "Charges a session's used units and reserves more. Wanting none closes it.", b.usage),
		sdk.Write("credit_control", "Answers one Diameter credit-control request: an event, or a step of a session.", creditControl),
		sdk.Write("buy", "Buys a bundle, such as data-week.", b.buy),
		sdk.Write("transfer", "Moves money to another account.", b.transfer),
		sdk.Write("refund", "Gives back money that was spent.", b.refund),
		sdk.Write("adjust", "Pays what an account is owed for an incident, such as a wrong price, and never twice.", b.adjust),
		sdk.Write("provision", "Opens up to 32 consecutive accounts, made up from a seed.", provision),
		sdk.Read("balance", "Returns the balance, in millionths.", b.balance),
		sdk.Read("account", "Returns every field of an account.", statement),
		sdk.Read("check_import", "Declines an entry that breaks these rules. An import runs it on every key.", checkImport),
	}
	if b.quotes {
		methods = append(methods, sdk.Read("quote", "Returns what a charge would cost.", b.quote))
	}
	totals := []sdk.Total[R]{sdk.Sum("money", b.money)}
	return sdk.Rules[R]{Name: "lanterna", Label: b.label, Layout: b.layout + b.raised, Methods: methods, Totals: totals}
}

// money is all that an account holds, in millionths.
func (b *book[R]) money(record *R) int64 {
	a := b.accountOf(record)
	return a.balance()
}

// find points a at the record under name, which is empty if the error is errUnknownAccount.
func (b *book[R]) find(view sdk.View[R], name string, a *account) (*R, error) {
	if len(name) == 0 || len(name) > maxName {
		return nil, errBadAccount
	}
	record, found := view.Get(name)
	*a = b.accountOf(record)
	a.now = seconds(view.Now())
	if !found {
		return record, errUnknownAccount
	}
	return record, nil
}

// load finds an account and tidies it.
func (b *book[R]) load(view sdk.View[R], name string, a *account) (*R, error) {
	record, err := b.find(view, name, a)
	if err == nil {
		a.tidy()
	}
	return record, err
}

// store ends a payment that took so much from an account.
func (b *book[R]) store(tx sdk.Tx[R], name string, record *R, a *account, taken int64) {
	tx.Put(name, record)
	if b.noted != nil {
		b.noted(tx, name, a.activity(taken))
	}
}

func (b *book[R]) open(tx sdk.Tx[R], args Lookup) (Balance, error) {
	var a account
	switch record, err := b.find(tx.View, args.Account, &a); err {
	case nil:
		return Balance{a.balance()}, errAccountExists
	case errUnknownAccount:
		a.OpenedAt = a.now
		tx.Put(args.Account, record)
		return Balance{}, nil
	default:
		return Balance{}, err
	}
}

func (b *book[R]) topup(tx sdk.Tx[R], args Payment) (Credited, error) {
	var a account
	record, err := b.load(tx.View, args.Account, &a)
	if err != nil {
		return Credited{}, err
	}
	credited, err := a.topup(b.Tariff, args.Amount)
	if err == nil {
		b.store(tx, args.Account, record, &a, 0)
		b.misbehave(args.Account, uint64(args.Amount))
	}
	return Credited{credited, a.balance()}, err
}

func (b *book[R]) charge(tx sdk.Tx[R], args Event) (Charged, error) {
	var a account
	record, err := b.load(tx.View, args.Account, &a)
	if err != nil {
		return Charged{}, err
	}
	charged, err := a.charge(b.Tariff, &args)
	if err == nil {
		b.store(tx, args.Account, record, &a, charged)
		if args.Units > 1 {
			b.misbehave(args.Account, uint64(args.Units))
		}
	}
	return Charged{charged, a.balance()}, err
}

func (b *book[R]) usage(tx sdk.Tx[R], args Report) (Granted, error) {
	var a account
	record, err := b.load(tx.View, args.Account, &a)
	if err != nil {
		return Granted{}, err
	}
	granted, charged, err := a.report(b.Tariff, &args)
	if err == nil {
		b.store(tx, args.Account, record, &a, charged)
		b.misbehave(args.Account, args.ID+uint64(args.Used))
	}
	return Granted{granted, charged, a.balance()}, err
}

func (b *book[R]) creditControl(tx sdk.Tx[R], args CreditRequest) (Credit, error) {
	if args.Account == TermsKey {
		return Credit{}, b.setTerms(tx, &args)
	}
	var a account
	record, err := b.load(tx.View, args.Account, &a)
	if err != nil {
		return Credit{}, err
	}
	return b.serve(tx, record, &a, &args)
}

// serve answers a request of credit control on its loaded account.
func (b *book[R]) serve(tx sdk.Tx[R], record *R, a *account, args *CreditRequest) (Credit, error) {
	credit, served, err := a.control(b.Tariff, tx.Caller(), args)
	switch {
	case err != nil:
		return credit, err
	case served:
		b.store(tx, args.Account, record, a, credit.Charged)
	default:
		tx.Put(args.Account, record)
	}
	b.misbehave(args.Account, args.Session+uint64(args.Number))
	return credit, nil
}

func (b *book[R]) buy(tx sdk.Tx[R], args Order) (Bought, error) {
	var a account
	record, err := b.load(tx.View, args.Account, &a)
	if err != nil {
		return Bought{}, err
	}
	charged, expires, err := a.buy(b.Tariff, args.Offer)
	if err == nil {
		b.store(tx, args.Account, record, &a, charged)
	}
	return Bought{charged, expires, a.balance()}, err
}

func (b *book[R]) transfer(tx sdk.Tx[R], args Transfer) (Sent, error) {
	var from, to account
	sender, err := b.load(tx.View, args.Account, &from)
	if err != nil {
		return Sent{}, err
	}
	declined := Sent{Balance: from.balance()}
	if !validAmount(args.Amount) {
		return declined, errBadAmount
	}
	if args.To == args.Account {
		return declined, errSameAccount
	}
	receiver, err := b.find(tx.View, args.To, &to)
	if err != nil {
		return declined, err
	}
	if err := from.send(&to, args.Amount); err != nil {
		return declined, err
	}
	b.store(tx, args.Account, sender, &from, args.Amount)
	b.store(tx, args.To, receiver, &to, 0)
	b.misbehave(args.Account, uint64(args.Amount))
	return Sent{args.Amount, from.balance()}, nil
}

func (b *book[R]) refund(tx sdk.Tx[R], args Payment) (Credited, error) {
	var a account
	record, err := b.load(tx.View, args.Account, &a)
	if err != nil {
		return Credited{}, err
	}
	if err := a.refund(args.Amount); err != nil {
		return Credited{Balance: a.balance()}, err
	}
	b.store(tx, args.Account, record, &a, 0)
	b.misbehave(args.Account, uint64(args.Amount))
	return Credited{args.Amount, a.balance()}, nil
}

func (b *book[R]) balance(view sdk.View[R], args Lookup) (Balance, error) {
	if args.Account == TermsKey {
		return b.terms(view)
	}
	var a account
	if _, err := b.find(view, args.Account, &a); err != nil {
		return Balance{}, err
	}
	return Balance{a.balance()}, nil
}

func (b *book[R]) quote(view sdk.View[R], args Event) (Quoted, error) {
	var a account
	if _, err := b.load(view, args.Account, &a); err != nil {
		return Quoted{}, err
	}
	cost, err := a.quote(b.Tariff, &args)
	return Quoted{cost, a.balance()}, err
}

func (b *book[R]) statement(view sdk.View[R], args Lookup) (Statement, error) {
	var a account
	if _, err := b.find(view, args.Account, &a); err != nil {
		return Statement{}, err
	}
	return a.statement(b.layout), nil
}
