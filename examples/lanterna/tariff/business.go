package tariff

import "example.com/rulebook/sdk"

// A Business is a Tariff that gives out plans and SIMs, lets credit expire, and has jobs.
type Business struct{ tariff Tariff }

// Bad is like [Tariff.Bad].
func (b Business) Bad() Business { return Business{b.tariff.Bad()} }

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

// An office is a book, with the parts that a Business adds. v5 has one too.
type office struct {
	*book[layout3]
	startsExpiry bool // activity gives an account the timer dormant, and does not only put that off

	accounts sdk.Table[layout3]
	plans    sdk.Table[plan]
	sims     sdk.Table[sim]
	holders  sdk.Table[holder]

	register sdk.Table[registration] // only where an earlier release has run

	renewal, dormancy, forgetting                 sdk.Timer
	renewed, missed, lowBalance, expired, donated sdk.Event[Notice]
}

func newOffice(t *Tariff) *office {
	o := &office{
		book:       &book[layout3]{Tariff: t, accountOf: (*layout3).account},
		accounts:   sdk.Records[layout3](),
		plans:      sdk.NewTable[plan]("plan", 1),
		sims:       sdk.NewTable[sim]("sim", 1),
		holders:    sdk.NewTable[holder]("holder", 1),
		register:   sdk.NewTable[registration]("registration", 1),
		renewed:    sdk.NewEvent[Notice]("renewed"),
		missed:     sdk.NewEvent[Notice]("renewal_missed"),
		lowBalance: sdk.NewEvent[Notice]("low_balance"),
		expired:    sdk.NewEvent[Notice]("credit_expired"),
		donated:    sdk.NewEvent[Notice]("goodwill"),
	}
	o.renewal = o.plans.Timer("renew")
	o.dormancy = o.accounts.Timer("dormant")
	o.forgetting = o.sims.Timer("forget")
	o.noted = func(tx tx, name string, did activity) { o.noteActivity(tx.At(name), did) }
	return o
}

// duties are the parts that go on without any call.
func (o *office) duties() []sdk.Part {
	return []sdk.Part{
		o.renewal.Runs(o.renew), o.dormancy.Runs(o.expire), o.forgetting.Runs(o.forgetSIM),
		o.holders, o.renewed, o.missed, o.lowBalance, o.expired,
	}
}

// caretaker returns v5's rules, but for their conversion. They keep going what a Business began before it was rolled back.
func (o *office) caretaker() sdk.Rules[layout3] {
	rules := rulesOf(o.book, o.creditControl, o.book.provision, o.book.statement, o.checkImport)
	rules.Parts = o.duties()
	return rules
}

// Register makes b the rules that this module runs. Call it from init.
func (b Business) Register() {
	o := newOffice(&b.tariff)
	o.startsExpiry = true
	rules := rulesOf(o.book, o.creditControl, o.provision, o.statement, o.checkImport)
	rules.Methods = append(rules.Methods,
		sdk.Write("subscribe", "Has an account buy an offer at a time, and every 30 days after it. No offer ends the plan.", o.subscribe),
		sdk.Write("enrol", "Subscribes up to 32 consecutive accounts.", o.enrol),
		sdk.Write("swap_sim", "Gives an account the SIM with this IMSI, and retires its last one.", o.swapSIM),
		sdk.Read("lookup", "Returns the account that has the SIM with this IMSI.", o.lookup),
	)
	rules.Parts = append(o.duties(), o.donated,
		sdk.Job(o.accounts, "goodwill", "Credits every account whose postcode starts so.", o.goodwill),
		sdk.Job(o.accounts, "notice", "Gives accounts with no top-up for so many days so many seconds to be used, or lose their credit.", o.giveNotice),
	)
	if o.raised > 0 {
		rules.Parts = append(rules.Parts, o.register)
		rules.Methods = append(rules.Methods, sdk.Write("sims_registered", "Records that each account's own SIM is registered.", o.noteRegistered))
	}
	o.registerRules(rules)
}

// registerRules adds the conversion to rules of layout 3.
func (o *office) registerRules(rules sdk.Rules[layout3]) {
	if o.from140 == nil {
		rules.Convert = sdk.From(toLayout3)
	} else {
		rules.Parts = append(rules.Parts, o.layout3From140()...)
	}
	sdk.Register(rules)
}

func nanoseconds(unix int64) int64 { return unix * 1e9 }

// accountIn returns the account that a timer or a job runs on.
func (o *office) accountIn(e sdk.Entry) (*layout3, account) {
	record, _ := o.accounts.Get(e)
	a := record.account()
	a.now = seconds(e.Now())
	return record, a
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
