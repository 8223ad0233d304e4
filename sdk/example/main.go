// Example is a complete rulebook: accounts that cannot be overdrawn.
package main

import (
	"errors"

	"example.com/rulebook/sdk"
)

type Account struct{ Balance int64 }

type Change struct {
	Account string `rulebook:"required"`
	Amount  int64  `rulebook:"required"`
}

var errOverdrawn = errors.New("overdrawn")

func add(tx sdk.Tx[Account], change Change) (Account, error) {
	account, _ := tx.Get(change.Account)
	if account.Balance+change.Amount < 0 {
		return *account, errOverdrawn
	}
	account.Balance += change.Amount
	tx.Put(change.Account, account)
	return *account, nil
}

func init() {
	sdk.Register(sdk.Rules[Account]{
		Name: "bank", Label: "v1", Layout: 1,
		Methods: []sdk.Method[Account]{sdk.Write("add", "Pays money in or out.", add)},
		Totals:  []sdk.Total[Account]{sdk.Sum("money", func(a *Account) int64 { return a.Balance })},
	})
}

func main() {}
