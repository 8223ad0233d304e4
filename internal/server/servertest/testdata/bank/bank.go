// Package bank holds what the test rules have in common.
package bank

import (
	"errors"

	"example.com/rulebook/sdk"
)

type Account struct{ Balance int64 }

type Change struct {
	Account string
	Amount  int64
}

type Padding struct{ Bytes []byte }

// Methods are in every version.
func Methods() []sdk.Method[Account] {
	return []sdk.Method[Account]{
		sdk.Write("add", "Pays money in or out.", Add),
		sdk.Read("get", "Tells the balance.", func(v sdk.View[Account], c Change) (Account, error) {
			account, _ := v.Get(c.Account)
			return *account, nil
		}),
		sdk.Read("pad", "Replies with as many bytes as the amount.", func(_ sdk.View[Account], c Change) (Padding, error) {
			return Padding{make([]byte, c.Amount)}, nil
		}),
		sdk.Read("garble", "Declines with a reason that is not UTF-8.", func(sdk.View[Account], Change) (Account, error) {
			return Account{}, errors.New("\xff")
		}),
		sdk.Write("crash", "Traps.", func(sdk.Tx[Account], Change) (Account, error) { panic("crash") }),
	}
}

func Add(tx sdk.Tx[Account], c Change) (Account, error) {
	account, _ := tx.Get(c.Account)
	if account.Balance+c.Amount < 0 {
		return *account, errors.New("overdrawn")
	}
	account.Balance += c.Amount
	tx.Put(c.Account, account)
	return *account, nil
}
