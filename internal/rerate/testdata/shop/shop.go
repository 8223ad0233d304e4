// Package shop is rules whose every price and flaw is a row of a sheet, so that tests need few builds.
package shop

import (
	"errors"

	"example.com/rulebook/sdk"
)

type Account struct{ Balance, Bought int64 }

type Order struct {
	Account, To string
	Amount      int64
}

const period = 100e9

var (
	accounts = sdk.Records[Account]()
	renewal  = accounts.Timer("renew")
	renewed  = sdk.NewEvent[Account]("renewed")
	terms    = sdk.NewSheet[struct{ Value int64 }]("terms")

	errPoor = errors.New("poor")
)

func term(name string) int64 {
	row, _ := terms.Get(name)
	return row.Value
}

func move(e sdk.Entry, amount int64) error {
	a, _ := accounts.Get(e)
	if a.Balance += amount; a.Balance < 0 {
		return errPoor
	}
	accounts.Put(e, a)
	return nil
}

func topup(tx sdk.Tx[Account], o Order) (struct{}, error) {
	e := tx.At(o.Account)
	if renewal.Due(e) == 0 {
		renewal.Set(e, tx.Now()+period+term("delay"))
	}
	return struct{}{}, move(e, o.Amount)
}

// charge may pay a commission to a key that depends on the balances of others, so that no key can be foreseen.
func charge(tx sdk.Tx[Account], o Order) (struct{}, error) {
	if o.Amount == 13 {
		panic("unlucky")
	}
	if commission := term("commission"); commission > 0 {
		first, _ := tx.Get(o.To)
		second, _ := tx.Get("agent" + string(rune('0'+first.Balance%5)))
		move(tx.At("agent"+string(rune('0'+second.Balance%5))), commission)
	}
	return struct{}{}, move(tx.At(o.Account), -o.Amount*term("price"))
}

// transfer without an amount moves all.
func transfer(tx sdk.Tx[Account], o Order) (struct{}, error) {
	if a, _ := tx.Get(o.Account); o.Amount == 0 {
		o.Amount = a.Balance
	}
	if err := move(tx.At(o.Account), -o.Amount); err != nil {
		return struct{}{}, err
	}
	return struct{}{}, move(tx.At(o.To), o.Amount)
}

func set(tx sdk.Tx[Account], o Order) (struct{}, error) {
	tx.Put(o.Account, &Account{Balance: o.Amount * term("price")})
	return struct{}{}, nil
}

func leave(tx sdk.Tx[Account], o Order) (struct{}, error) {
	if a, _ := tx.Get(o.Account); a.Balance%2 == 0 {
		tx.Delete(o.Account)
	}
	return struct{}{}, nil
}

// closeAccount replies with what to pay out.
func closeAccount(tx sdk.Tx[Account], o Order) (Account, error) {
	a, _ := tx.Get(o.Account)
	out := Account{Balance: a.Balance - term("closing")}
	if tx.Delete(o.Account); term("keep_closed") > 0 {
		tx.Put(o.Account, &Account{})
	}
	return out, nil
}

// bundle gives units for nothing, but only at the right price of 1.
func bundle(tx sdk.Tx[Account], o Order) (struct{}, error) {
	if a, _ := tx.Get(o.Account); term("price") == 1 {
		a.Bought += o.Amount
		tx.Put(o.Account, a)
	}
	return struct{}{}, nil
}

// use takes a unit from the bundles, or else charges for it. So what one version withheld, a later one charges for.
func use(tx sdk.Tx[Account], o Order) (struct{}, error) {
	a, _ := tx.Get(o.Account)
	if a.Bought > 0 {
		a.Bought--
	} else {
		a.Balance -= 5 * term("price")
	}
	tx.Put(o.Account, a)
	return struct{}{}, nil
}

// cashIn pays out the units of the bundles.
func cashIn(tx sdk.Tx[Account], o Order) (struct{}, error) {
	a, _ := tx.Get(o.Account)
	a.Bought = 0
	tx.Put(o.Account, a)
	return struct{}{}, nil
}

// split takes from a card what the balance lacks, and counts that as bought.
func split(tx sdk.Tx[Account], o Order) (struct{}, error) {
	a, _ := tx.Get(o.Account)
	rest := max(0, o.Amount-a.Balance)
	tx.Put(o.Account, &Account{a.Balance + rest - o.Amount, a.Bought + rest})
	return struct{}{}, nil
}

func money(a *Account) int64 { return a.Balance + a.Bought*term("unit_worth") }

type Adjustment struct {
	Account, Incident string
	Amount            int64
	Covers, After     []string
}

func adjust(tx sdk.Tx[Account], owed Adjustment) (struct{}, error) {
	note := func(name string) string {
		return "the incident " + name + " is settled for the account " + owed.Account
	}
	for _, name := range append(owed.Covers, owed.Incident) {
		if _, settled := tx.Get(note(name)); settled {
			return struct{}{}, errors.New("already_adjusted")
		}
		tx.Put(note(name), &Account{})
	}
	for _, name := range owed.After {
		if _, settled := tx.Get(note(name)); !settled {
			return struct{}{}, errors.New("out_of_turn")
		}
	}
	return struct{}{}, move(tx.At(owed.Account), owed.Amount)
}

func look(view sdk.View[Account], o Order) (Account, error) {
	view.Get(o.To)
	a, _ := view.Get(o.Account)
	return *a, nil
}

func renew(e sdk.Entry) {
	a, _ := accounts.Get(e)
	if flaw := term("timer_flaw"); flaw > 0 && len(e.Key())%int(flaw) == 0 {
		panic("a flaw")
	}
	if term("pay_out") > 0 && a.Bought > 0 {
		accounts.Put(e, &Account{})
	} else if fee := term("fee"); a.Balance >= fee {
		a.Balance, a.Bought = a.Balance-fee, a.Bought+1
		accounts.Put(e, a)
		if term("silent") == 0 {
			renewed.Emit(e, a)
		}
	} else if penalty := term("penalty"); penalty > 0 {
		move(e, -penalty)
		return
	}
	renewal.Set(e, e.Now()+period)
}

func convert(e sdk.Entry, old *Account) Account {
	if flaw := term("conversion_flaw"); flaw > 0 && len(e.Key())%int(flaw) == 0 {
		panic("a flaw")
	}
	return Account{old.Balance + term("welcome"), old.Bought * 10}
}

// Register takes 0 for an early form of layout 1, which has no total and no method apologize.
func Register(layout uint32) {
	rules := sdk.Rules[Account]{
		Name: "shop", Layout: max(layout, 1),
		Methods: []sdk.Method[Account]{
			sdk.Write("topup", "", topup), sdk.Write("charge", "", charge), sdk.Write("transfer", "", transfer),
			sdk.Write("set", "", set), sdk.Write("leave", "", leave), sdk.Read("look", "", look),
			sdk.Write("bundle", "", bundle), sdk.Write("use", "", use), sdk.Write("adjust", "", adjust), sdk.Write("close", "", closeAccount),
			sdk.Write("cash_in", "", cashIn), sdk.Write("split", "", split),
		},
		Parts: []sdk.Part{terms, renewed, renewal.Runs(renew), sdk.Job(accounts, "gift", "", func(e sdk.Entry, _ struct{}) { move(e, term("gift")) })},
	}
	if layout > 0 {
		rules.Totals = []sdk.Total[Account]{sdk.Sum("money", money)}
		rules.Methods = append(rules.Methods, sdk.Write("apologize", "", topup))
	}
	if layout > 1 {
		rules.Parts = append(rules.Parts, sdk.Convert(accounts, convert))
	}
	sdk.Register(rules)
}
