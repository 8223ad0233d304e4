// Rated charges the price in a sheet.
package main

import "example.com/rulebook/sdk"

type Account struct{ Balance int64 }

var rates = sdk.NewSheet[struct{ Price int64 }]("rates")

func charge(tx sdk.Tx[Account], c struct{ Account string }) (Account, error) {
	account, _ := tx.Get(c.Account)
	rate, _ := rates.Get("call")
	account.Balance -= rate.Price
	tx.Put(c.Account, account)
	return *account, nil
}

func init() {
	sdk.Register(sdk.Rules[Account]{
		Name: "rated", Layout: 1, Parts: []sdk.Part{rates},
		Methods: []sdk.Method[Account]{sdk.Write("charge", "Charges for a call.", charge)},
		Totals:  []sdk.Total[Account]{sdk.Sum("money", func(a *Account) int64 { return a.Balance })},
	})
}

func main() {}
