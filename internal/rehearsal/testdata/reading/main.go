// Reading follows sdk/example, and makes its one method read-only.
package main

import "example.com/rulebook/sdk"

type Account struct{ Balance int64 }

type Change struct {
	Account string
	Amount  int64
}

func add(sdk.View[Account], Change) (Account, error) { return Account{}, nil }

func init() {
	sdk.Register(sdk.Rules[Account]{
		Name: "bank", Label: "v2", Layout: 1,
		Methods: []sdk.Method[Account]{sdk.Read("add", "Does nothing.", add)},
		Totals:  []sdk.Total[Account]{sdk.Sum("money", func(a *Account) int64 { return a.Balance })},
	})
}

func main() {}
