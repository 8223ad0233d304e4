// Package plans is a small rulebook with a table, a list, a timer, a job and events.
package plans

import (
	"errors"
	"strconv"

	"example.com/rulebook/sdk"
)

const month = 30 * 86400e9

// Account is the record of every layout. From layout 2 on, its bonus is in a table of its own.
type Account struct {
	Balance, Bonus int64
	Region         string
}

// Amount is a row, an event, and a job's arguments.
type Amount struct{ Amount int64 }

// Opening opens Count accounts, whose first renewal is At a time, or else In so many milliseconds.
type Opening struct {
	Account, Region string
	Count, At, In   int64
}

// Payment is of an amount, from an account.
type Payment struct {
	Account string
	Amount  int64
}

// The parts.
var (
	Accounts = sdk.Records[Account]()
	SIMs     = sdk.NewTable[struct{ Account string }]("sim", 1)
	Recent   = sdk.NewList[Amount](Accounts, "recent", 1, 3)
	Renew    = Accounts.Timer("renew")
	Renewed  = sdk.NewEvent[Amount]("renewed")
	Low      = sdk.NewEvent[Amount]("low")
	Gift     = sdk.NewEvent[Amount]("gift")
)

// Tariff is what differs between the versions.
type Tariff struct {
	Fee, LowBelow int64
	Cursed        string // the region in which a renewal panics
}

func open(tx sdk.Tx[Account], o Opening) (struct{}, error) {
	for i := range max(o.Count, 1) {
		key := o.Account
		if o.Count > 0 {
			key += "-" + strconv.FormatInt(i, 10)
		} else {
			SIMs.Put(tx.At("sim-"+key), &struct{ Account string }{key})
		}
		tx.Put(key, &Account{Balance: 100, Bonus: 7, Region: o.Region})
		Renew.Set(tx.At(key), max(o.At, tx.Now()+o.In*1e6))
	}
	return struct{}{}, nil
}

func (t Tariff) pay(tx sdk.Tx[Account], p Payment) (Amount, error) {
	a, _ := tx.Get(p.Account)
	if a.Balance -= p.Amount; a.Balance < t.LowBelow {
		Low.Emit(tx.At(p.Account), &Amount{a.Balance})
	}
	if a.Balance < 0 {
		return Amount{}, errors.New("no_funds")
	}
	tx.Put(p.Account, a)
	Recent.Append(tx.At(p.Account), &Amount{p.Amount})
	return Amount{a.Balance}, nil
}

func balance(v sdk.View[Account], p Payment) (Amount, error) {
	a, _ := v.Get(p.Account)
	return Amount{a.Balance}, nil
}

func (t Tariff) renew(e sdk.Entry) {
	a, _ := Accounts.Get(e)
	if a.Region == t.Cursed {
		panic("no tariff for " + a.Region)
	}
	a.Balance -= t.Fee
	Accounts.Put(e, a)
	Renewed.Emit(e, &Amount{t.Fee})
	if Renew.Set(e, e.Now()+month); a.Region == "mercury" {
		Renew.Set(e, e.Now()+1e9)
	}
}

func goodwill(e sdk.Entry, credit Amount) {
	switch a, _ := Accounts.Get(e); a.Region {
	case "atlantis":
		panic("nobody lives there")
	case "north":
		a.Balance += credit.Amount
		Accounts.Put(e, a)
		Gift.Emit(e, &credit)
	}
}

// Rules are those of layout 1. The timer and the table of SIMs are their last two parts.
func Rules(label string, t Tariff) sdk.Rules[Account] {
	return sdk.Rules[Account]{
		Name: "plans", Label: label, Layout: 1,
		Methods: []sdk.Method[Account]{sdk.Write("open", "", open), sdk.Write("pay", "", t.pay), sdk.Read("balance", "", balance)},
		Totals:  []sdk.Total[Account]{sdk.Sum("money", func(a *Account) int64 { return a.Balance + a.Bonus })},
		Parts:   []sdk.Part{Recent, Renewed, Low, Gift, sdk.Job(Accounts, "goodwill", "Credits the north.", goodwill), SIMs, Renew.Runs(t.renew)},
	}
}
