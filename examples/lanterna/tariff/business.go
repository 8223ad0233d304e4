package tariff

import "example.com/rulebook/sdk"

const (
	year    = 365 * day
	lowLine = 5_000_000 // a balance that falls below this many millionths is announced
)

// A Business is a Tariff with tables, timers, events and jobs.
// It is a type of its own so that earlier versions link none of those, and still run below format level 4.
type Business struct{ tariff Tariff }

// Bad is like [Tariff.Bad].
func (b Business) Bad() Business { return Business{b.tariff.Bad()} }

// From110 is like [Tariff.From110].
func (b Business) From110() Business { return Business{b.tariff.From110()} }

// A Notice is the value of every event. Its money is in millionths.
type Notice struct {
	Offer           string
	Amount, Balance int64
}

// A FullStatement is a Statement with the account's plan and timers.
type FullStatement struct {
	Statement
	Plan            string
	Renews, Dormant int64
}

type (
	tx   = sdk.Tx[layout3]
	view = sdk.View[layout3]
)

// An office is a book, with the parts that a Business adds.
type office struct {
	*book[layout3]
	accounts sdk.Table[layout3]
	plans    sdk.Table[plan]
	sims     sdk.Table[sim]
	notices  sdk.Table[noticed]

	renewal, dormancy, forgetting                 sdk.Timer
	renewed, missed, lowBalance, expired, donated sdk.Event[Notice]
}

func newOffice(t *Tariff) *office {
	o := &office{
		book:       &book[layout3]{t, (*layout3).account},
		accounts:   sdk.Records[layout3](),
		plans:      sdk.NewTable[plan]("plan", 1),
		sims:       sdk.NewTable[sim]("sim", 1),
		notices:    sdk.NewTable[noticed]("notice", 1),
		renewed:    sdk.NewEvent[Notice]("renewed"),
		missed:     sdk.NewEvent[Notice]("renewal_missed"),
		lowBalance: sdk.NewEvent[Notice]("low_balance"),
		expired:    sdk.NewEvent[Notice]("credit_expired"),
		donated:    sdk.NewEvent[Notice]("goodwill"),
	}
	o.renewal = o.plans.Timer("renew")
	o.dormancy = o.accounts.Timer("dormant")
	o.forgetting = o.sims.Timer("forget")
	return o
}

// Register makes b the rules that this module runs. Call it from init.
func (b Business) Register() {
	o := newOffice(&b.tariff)
	rules := rulesOf(o.book, payments[layout3]{o.topup, o.refund, o.charge, o.usage, o.creditControl, o.buy, o.transfer}, o.statement)
	rules.Convert = sdk.From(toLayout3)
	rules.Methods = append(rules.Methods,
		sdk.Write("subscribe", "Has an account buy an offer at a time, and every 30 days after it. No offer ends the plan.", o.subscribe),
		sdk.Write("enrol", "Subscribes up to 32 consecutive accounts.", o.enrol),
		sdk.Write("swap_sim", "Gives an account the SIM with this IMSI, and retires its last one.", o.swapSIM),
		sdk.Read("lookup", "Returns the account that has the SIM with this IMSI.", o.lookup),
	)
	rules.Parts = []sdk.Part{
		o.renewal.Runs(o.renew), o.dormancy.Runs(o.expire), o.forgetting.Runs(o.sims.Delete),
		o.notices, o.renewed, o.missed, o.lowBalance, o.expired, o.donated,
		sdk.Job(o.accounts, "goodwill", "Credits every account whose postcode starts so.", o.goodwill),
		sdk.Job(o.accounts, "notice", "Gives accounts with no top-up for so many days so many seconds to be used, or lose their credit.", o.giveNotice),
	}
	sdk.Register(rules)
}

// noteActivity follows a payment that took so much from an account, unless that was declined.
func (o *office) noteActivity(e sdk.Entry, taken, balance int64, declined error) {
	if declined != nil {
		return
	}
	o.dormancy.Set(e, nanoseconds(midnight(seconds(e.Now())+year)))
	if balance < lowLine && lowLine <= balance+taken {
		o.lowBalance.Emit(e, &Notice{Amount: taken, Balance: balance})
	}
}

func nanoseconds(unix int64) int64 { return unix * 1e9 }

// accountIn returns the account that a timer or a job runs on.
func (o *office) accountIn(e sdk.Entry) (*layout3, account) {
	record, _ := o.accounts.Get(e)
	a := record.account()
	a.now = seconds(e.Now())
	return record, a
}

func (o *office) topup(tx tx, args Payment) (Credited, error) {
	reply, err := o.book.topup(tx, args)
	o.noteActivity(tx.At(args.Account), 0, reply.Balance, err)
	return reply, err
}

func (o *office) refund(tx tx, args Payment) (Credited, error) {
	reply, err := o.book.refund(tx, args)
	o.noteActivity(tx.At(args.Account), 0, reply.Balance, err)
	return reply, err
}

func (o *office) charge(tx tx, args Event) (Charged, error) {
	reply, err := o.book.charge(tx, args)
	o.noteActivity(tx.At(args.Account), reply.Charged, reply.Balance, err)
	return reply, err
}

func (o *office) usage(tx tx, args Report) (Granted, error) {
	reply, err := o.book.usage(tx, args)
	o.noteActivity(tx.At(args.Account), reply.Charged, reply.Balance, err)
	return reply, err
}

func (o *office) creditControl(tx tx, args CreditRequest) (Credit, error) {
	if err := o.resolve(tx.View, &args); err != nil {
		return Credit{}, err
	}
	reply, err := o.book.creditControl(tx, args)
	o.noteActivity(tx.At(args.Account), reply.Charged, reply.Balance, err)
	return reply, err
}

func (o *office) buy(tx tx, args Order) (Bought, error) {
	reply, err := o.book.buy(tx, args)
	o.noteActivity(tx.At(args.Account), reply.Charged, reply.Balance, err)
	return reply, err
}

func (o *office) transfer(tx tx, args Transfer) (Sent, error) {
	reply, err := o.book.transfer(tx, args)
	o.noteActivity(tx.At(args.Account), reply.Sent, reply.Balance, err)
	o.noteActivity(tx.At(args.To), 0, 0, err) // Its balance cannot have fallen.
	return reply, err
}

func (o *office) statement(view view, args Lookup) (FullStatement, error) {
	s, err := o.book.statement(view, args)
	if err != nil {
		return FullStatement{}, err
	}
	e := view.At(args.Account)
	p, _ := o.plans.Get(e)
	return FullStatement{s, offers[p.Offer/codeStep].name, seconds(o.renewal.Due(e)), seconds(o.dormancy.Due(e))}, nil
}
