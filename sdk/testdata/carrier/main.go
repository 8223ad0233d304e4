// Carrier has a part of every kind but a conversion.
package main

import (
	"errors"

	"example.com/rulebook/sdk"
)

const month = 30 * 86400e9

type (
	Account struct{ Balance, Minutes, Region int64 }
	SIM     struct{ Account string }
	Line    struct{ At, Amount int64 }
	Rate    struct{ Price int64 }
	Credit  struct{ Region, Amount int64 }
)

var (
	Accounts = sdk.Records[Account]()
	SIMs     = sdk.NewTable[SIM]("sim", 1) // keyed by IMSI
	Recent   = sdk.NewList[Line](Accounts, "recent", 1, 100)
	Renew    = Accounts.Timer("renew")
	Renewed  = sdk.NewEvent[Account]("renewed")
	Rates    = sdk.NewSheet[Rate]("rates")
)

func open(tx sdk.Tx[Account], c struct{ Account, IMSI string }) (SIM, error) {
	_, exists := tx.Get(c.Account)
	if _, taken := SIMs.Get(tx.At(c.IMSI)); taken || exists {
		return SIM{}, errors.New("taken")
	}
	SIMs.Put(tx.At(c.IMSI), &SIM{c.Account})
	tx.Put(c.Account, &Account{})
	Renew.Set(tx.At(c.Account), tx.Now()+month)
	return SIM{c.Account}, nil
}

func charge(tx sdk.Tx[Account], c struct{ IMSI, To string }) (Account, error) {
	sim, known := SIMs.Get(tx.At(c.IMSI))
	a, _ := tx.Get(sim.Account) // already renewed, if that was due
	rate, priced := Rates.Longest(c.To)
	if !known || !priced || a.Balance < rate.Price {
		return *a, errors.New("declined") // the renewal and its event stay
	}
	a.Balance -= rate.Price
	tx.Put(sim.Account, a)
	Recent.Append(tx.At(sim.Account), &Line{tx.Now(), -rate.Price})
	return *a, nil
}

func renew(e sdk.Entry) { // e.Now() is the time at which it was due
	if a, _ := Accounts.Get(e); a.Balance >= 500 {
		a.Balance, a.Minutes = a.Balance-500, 100
		Accounts.Put(e, a)
		Renewed.Emit(e, a)
	}
	Renew.Set(e, e.Now()+month)
}

func goodwill(e sdk.Entry, c Credit) {
	if a, _ := Accounts.Get(e); a.Region == c.Region {
		a.Balance += c.Amount
		Accounts.Put(e, a)
	}
}

func init() {
	sdk.Register(sdk.Rules[Account]{
		Name: "carrier", Layout: 1,
		Methods: []sdk.Method[Account]{sdk.Write("open", "", open), sdk.Write("charge", "", charge)},
		Parts: []sdk.Part{SIMs, Recent, Renewed, Rates, Renew.Runs(renew),
			sdk.Job(Accounts, "goodwill", "Credits a region.", goodwill),
			Accounts.Total("money", func(a *Account) int64 { return a.Balance })},
	})
}

func main() {}
