// V3 doubles every balance, and cannot convert the account "poison".
package main

import (
	"example.com/rulebook/internal/server/servertest/testdata/bank"
	"example.com/rulebook/sdk"
)

func init() {
	sdk.Register(sdk.Rules[bank.Account]{
		Name: "bank", Label: "v3", Layout: 2,
		Methods: bank.Methods(),
		Convert: sdk.From(func(key string, old *bank.Account, _ int64) bank.Account {
			if key == "poison" {
				panic(key)
			}
			return bank.Account{Balance: 2 * old.Balance}
		}),
	})
}

func main() {}
