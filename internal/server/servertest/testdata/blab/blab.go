// Package blab holds rules that quote their keys and records wherever they fail.
package blab

import (
	"errors"

	"example.com/rulebook/sdk"
)

type Account struct{ Key, Note string }

var (
	accounts = sdk.Records[Account]()
	timer    = accounts.Timer("blurt")
	noted    = sdk.NewEvent[Account]("noted")
)

func note(tx sdk.Tx[Account], a Account) (Account, error) {
	tx.Put(a.Key, &a)
	timer.Set(tx.At(a.Key), 1)
	noted.Emit(tx.At(a.Key), &a)
	return a, nil
}

func blurt(e sdk.Entry) {
	a, _ := accounts.Get(e)
	panic(a.Key + a.Note)
}

func Rules(layout uint32) sdk.Rules[Account] {
	return sdk.Rules[Account]{
		Name: "bank", Layout: layout,
		Methods: []sdk.Method[Account]{
			sdk.Write("note", "Stores a record, and sets a timer that is due at once.", note),
			sdk.Write("decline", "Declines.", func(_ sdk.Tx[Account], a Account) (Account, error) { return a, errors.New(a.Key + a.Note) }),
			sdk.Write("trap", "Traps.", func(_ sdk.Tx[Account], a Account) (Account, error) { panic(a.Key + a.Note) }),
			sdk.Read("nod", "Tells nothing.", func(sdk.View[Account], Account) (Account, error) { return Account{}, nil }),
		},
		Parts: []sdk.Part{noted, timer.Runs(blurt), sdk.Job(accounts, "blurt", "Traps.", func(e sdk.Entry, _ Account) { blurt(e) })},
	}
}
